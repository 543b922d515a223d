package io.shardfence.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.routing.ScriptedCluster.Sent;
import org.junit.jupiter.api.Test;

/** All chunks move from shard 1 to shard 0 after the client has fetched its route pages, and shard 1 then has no leader. */
class StaleRoutePagesTest {
    private static final int KEY_COUNT = 200;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private int chunkCount;
    private boolean hasMoved;

    @Test
    void readsOfOnePageReachTheNewOwner() {
        assertThat(countFailedReads(4_096)).isZero();
    }

    @Test
    void readsOfManyPagesReachTheNewOwner() {
        assertThat(countFailedReads(512 * 4_096)).isZero();
    }

    /** The client learns of {@code splitChunkCount} from its first route page, as after splits. */
    private long countFailedReads(int splitChunkCount) {
        chunkCount = splitChunkCount;
        cluster.operationListener = sent -> cluster.scheduler.defer(() -> answerOperation(sent));
        for (int index = 0; index < KEY_COUNT; index++) {
            cluster.executeOperation(OperationKind.OPERATION_KIND_GET, "key" + index);
            waitForResults(index + 1);
        }
        assertThat(cluster.results).noneMatch(DataResult::isFailure);

        hasMoved = true;
        for (int index = 0; index < KEY_COUNT; index++) {
            cluster.executeOperation(OperationKind.OPERATION_KIND_GET, "key" + index);
        }
        waitForResults(2 * KEY_COUNT);
        return cluster.results.stream().filter(DataResult::isFailure).count();
    }

    private void waitForResults(int resultCount) {
        long deadlineMs = cluster.scheduler.getNowMs() + 2 * ScriptedCluster.TIMEOUT_MS;
        while (cluster.results.size() < resultCount) {
            assertThat(cluster.scheduler.getNowMs()).isLessThan(deadlineMs);
            cluster.scheduler.runFor(1);
            while (!cluster.adminRequests.isEmpty()) {
                answerAdminRequest(cluster.adminRequests.remove(0));
            }
        }
    }

    private void answerOperation(Sent<Operation> sent) {
        if (sent.message().getShard() == getOwner()) {
            cluster.sendResult(sent, ResultCode.RESULT_CODE_OK);
        } else if (hasMoved) {
            cluster.sendResult(sent, ResultCode.RESULT_CODE_NOT_LEADER);
        } else {
            cluster.sendResult(
                    sent,
                    ScriptedCluster.createResult(ResultCode.RESULT_CODE_NOT_OWNER)
                            .setOwnerShard(getOwner()));
        }
    }

    private void answerAdminRequest(Sent<AdminRequest> sent) {
        AdminReply.Builder reply = AdminReply.newBuilder();
        if (sent.message().hasRoutePage()) {
            ChunkRange chunks = sent.message().getRoutePage().getChunks();
            reply.setRoutePage(RoutePage.newBuilder()
                    .setChunkCount(chunkCount)
                    .setMapVersion(hasMoved ? 2 : 1)
                    .addRunLengths(chunks.getEnd() - chunks.getStart())
                    .addOwners(getOwner()));
        }
        cluster.sendAdminReply(sent, reply);
    }

    private int getOwner() {
        return hasMoved ? 0 : 1;
    }
}
