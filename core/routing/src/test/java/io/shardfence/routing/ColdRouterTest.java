package io.shardfence.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult.Status;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.DataReply;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One connection offers a steady rate of writes to a router without connections. Each server leads one shard. The handshakes share one
 * processor, which stands for the busy cores of all routers and servers.
 */
class ColdRouterTest implements Network {
    private static final int WRITES_PER_SECOND = 150;
    private static final long DURATION_MS = 60_000;
    private static final long WRITE_TIMEOUT_MS = 1_800;
    private static final long REPLY_DELAY_MS = 10;

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final Map<Integer, Long> connectionTimesMs = new HashMap<>();
    private final List<Status> statuses = new ArrayList<>();
    private IntPredicate isSilent = node -> false;
    private ClusterClient client;
    private long handshakeMs;
    private long lastHandshakeEndMs;
    private int startedCount;

    @ParameterizedTest
    @CsvSource({"400, 5", "400, 20", "400, 50", "1000, 20"})
    void noWriteFailsWhileTheRouterConnects(int serverCount, long handshakeDurationMs) {
        handshakeMs = handshakeDurationMs;

        offerWrites(serverCount);

        assertThat(statuses.stream().filter(status -> status != Status.OK).count())
                .isZero();
        assertThat(startedCount).isEqualTo(WRITES_PER_SECOND * DURATION_MS / 1_000);
    }

    @Test
    void silentServersSlowTheRouterOnlyOnce() {
        handshakeMs = 5;
        isSilent = node -> node % 3 == 0;

        offerWrites(400);

        assertThat(startedCount).isEqualTo(WRITES_PER_SECOND * DURATION_MS / 1_000);
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {
        if (!message.hasDataRequest() || isSilent.test(peer)) {
            return;
        }
        long nowMs = scheduler.getNowMs();
        long connectionTimeMs = connectionTimesMs.computeIfAbsent(peer, unused -> {
            lastHandshakeEndMs = Math.max(lastHandshakeEndMs, nowMs) + handshakeMs;
            return lastHandshakeEndMs;
        });
        DataReply.Builder reply = DataReply.newBuilder();
        for (Operation operation : message.getDataRequest().getOperationsList()) {
            int leader = operation.getShard() + 1;
            reply.addResultsBuilder()
                    .setSession(operation.getSession())
                    .setSequence(operation.getSequence())
                    .setAttempt(operation.getAttempt())
                    .setCode(peer == leader ? ResultCode.RESULT_CODE_OK : ResultCode.RESULT_CODE_NOT_LEADER)
                    .setLeaderNode(leader);
        }
        if (reply.getResultsCount() > 0) {
            scheduler.schedule(
                    Math.max(0, connectionTimeMs - nowMs) + REPLY_DELAY_MS,
                    () -> client.onMessage(
                            peer, Envelope.newBuilder().setDataReply(reply).build()));
        }
    }

    @Override
    public void setNodes(List<NodeInfo> nodes) {}

    /** The writes that are not admitted wait, as in a socket. */
    private void offerWrites(int serverCount) {
        client = new ClusterClient(
                new Environment(0, scheduler, this, scheduler.createRandom(), Tracer.NONE),
                createTopology(serverCount));
        for (long elapsedMs = 1; elapsedMs <= DURATION_MS; elapsedMs++) {
            while (startedCount < WRITES_PER_SECOND * elapsedMs / 1_000
                    && client.admitsOperation(startedCount - statuses.size(), 1)) {
                client.execute(
                        OperationKind.OPERATION_KIND_SET,
                        ByteString.copyFromUtf8("key" + startedCount++),
                        ByteString.EMPTY,
                        WRITE_TIMEOUT_MS,
                        result -> statuses.add(result.status()));
            }
            scheduler.runFor(1);
        }
        scheduler.waitUntil(() -> statuses.size() == startedCount, 2 * WRITE_TIMEOUT_MS);
    }

    private static Topology createTopology(int serverCount) {
        Topology.Builder topology = Topology.newBuilder().setVersion(1).setChunkCount(serverCount);
        topology.addNodesBuilder().setId(serverCount + 1).setRole(NodeRole.NODE_ROLE_COORDINATOR);
        for (int shard = 0; shard < serverCount; shard++) {
            List<Integer> replicas = List.of(shard + 1, (shard + 1) % serverCount + 1, (shard + 2) % serverCount + 1);
            topology.addNodesBuilder().setId(shard + 1).setRole(NodeRole.NODE_ROLE_SERVER);
            topology.addShardsBuilder()
                    .setId(shard)
                    .addAllReplicas(replicas)
                    .addAllTargetReplicas(replicas)
                    .setInitialChunks(ChunkSpace.createRange(shard, shard + 1));
        }
        return topology.build();
    }
}
