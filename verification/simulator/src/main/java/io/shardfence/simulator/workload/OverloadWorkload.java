package io.shardfence.simulator.workload;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.Caller;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.Violation;
import java.util.random.RandomGenerator;

/**
 * Bursts at one chunk that exceed the production limits of a client or of a server, beside the recorded workload. Their
 * keys never exist, so every operation must find no row or fail, and each must end by its timeout.
 */
public final class OverloadWorkload {
    /** More than one client may have pending. */
    private static final int DEEP_BURST_LENGTH = 68_000;
    /** Their send windows together exceed what one server accepts. */
    private static final int WIDE_BURST_CLIENT_COUNT = 18;

    private static final int WIDE_BURST_LENGTH = 2_100;
    private static final long MAX_START_DELAY_MS = 1_500;
    private static final long TIMEOUT_MS = 400;
    private static final long TIMEOUT_SLACK_MS = 500;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final ByteString recordedKey;
    private final String keyPrefix;

    private OverloadWorkload(SimulatedCluster cluster, KeySpace keys) {
        this.cluster = cluster;
        random = cluster.getScheduler().createRandom();
        // The tag puts the load on the chunk of a recorded key.
        recordedKey = KeySpace.encodeKey(random.nextInt(keys.getKeyCount()));
        keyPrefix = "{" + recordedKey.toStringUtf8() + "}";
    }

    public static void scheduleBursts(SimulatedCluster cluster, KeySpace keys) {
        OverloadWorkload workload = new OverloadWorkload(cluster, keys);
        cluster.getScheduler().schedule(workload.random.nextLong(MAX_START_DELAY_MS), workload::startBursts);
    }

    private void startBursts() {
        boolean isDeep = random.nextInt(3) == 0;
        double readShare = random.nextDouble();
        cluster.getTimeline().addLine(() -> "OVERLOAD of " + keyPrefix + (isDeep ? " by one client" : " by many"));
        for (int index = 0; index < (isDeep ? 1 : WIDE_BURST_CLIENT_COUNT); index++) {
            new Burst(cluster.startClient()).start(isDeep ? DEEP_BURST_LENGTH : WIDE_BURST_LENGTH, readShare);
        }
    }

    private final class Burst {
        private final SimulatedClient client;
        private int pendingCount;

        Burst(SimulatedClient client) {
            this.client = client;
        }

        void start(int operationCount, double readShare) {
            pendingCount = operationCount;
            for (int index = 0; index < operationCount; index++) {
                OperationKind kind = random.nextDouble() < readShare
                        ? OperationKind.OPERATION_KIND_GET
                        : OperationKind.OPERATION_KIND_SET_IF_PRESENT;
                ByteString key = ByteString.copyFromUtf8(keyPrefix + index);
                client.client().execute(kind, key, ByteString.EMPTY, TIMEOUT_MS, this::onResult);
            }
            pendingCount++;
            client.client()
                    .executeWithReplyLimit(
                            new Caller(),
                            OperationKind.OPERATION_KIND_GET,
                            recordedKey,
                            ByteString.EMPTY,
                            1,
                            TIMEOUT_MS,
                            result -> {
                                pendingCount--;
                                if (result.value().size() > 1) {
                                    throw new Violation("Overload", "a read with a limit of 1 byte got " + result);
                                }
                            });
            // After the limit of pending operations has been reached, a full queue sheds at once.
            client.process().schedule(TIMEOUT_MS / 2, () -> {
                pendingCount++;
                ByteString key = ByteString.copyFromUtf8(keyPrefix + "late");
                client.client()
                        .execute(OperationKind.OPERATION_KIND_GET, key, ByteString.EMPTY, TIMEOUT_MS, this::onResult);
            });
            client.process().schedule(2 * TIMEOUT_MS + TIMEOUT_SLACK_MS, this::finish);
        }

        private void onResult(DataResult result) {
            pendingCount--;
            if (result.status() == DataResult.Status.OK || result.status() == DataResult.Status.INVALID) {
                throw new Violation("Overload", "an operation on a key that never existed got " + result);
            }
        }

        private void finish() {
            if (pendingCount != 0 || client.client().getPendingCount() != 0) {
                throw new Violation("Overload", pendingCount + " operations have no result after their timeout");
            }
            client.process().crash();
        }
    }
}
