package io.shardfence.routing;

import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_INVALID;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_NOT_LEADER;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_NOT_OWNER;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_OK;
import static io.shardfence.routing.ScriptedCluster.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.routing.ScriptedCluster.Sent;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times here are simulated, so the assertions on them are exact properties of the retry policy. */
class RoutingTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void operationsOfOneTurnShareOneRequest() {
        for (int index = 0; index < 100; index++) {
            cluster.writeKey("key" + index);
        }
        cluster.scheduler.runFor(1);

        assertThat(cluster.operations).hasSize(100);
        assertThat(cluster.dataRequestCount).isEqualTo(1);
    }

    @Test
    void hintsAreFollowedAndRememberedWithoutACoordinator() {
        cluster.writeKey("key");
        cluster.sendResult(
                cluster.takeOperation(), createResult(RESULT_CODE_NOT_OWNER).setOwnerShard(1));
        Sent<Operation> atPreferredLeader = cluster.takeOperation();
        assertThat(atPreferredLeader.node()).isEqualTo(7);
        cluster.sendResult(
                atPreferredLeader, createResult(RESULT_CODE_NOT_LEADER).setLeaderNode(9));
        cluster.sendResult(cluster.takeOperation(), RESULT_CODE_OK);

        cluster.writeKey("key");
        Sent<Operation> next = cluster.takeOperation();
        assertThat(next.node()).isEqualTo(9);
        assertThat(next.message().getShard()).isEqualTo(1);
    }

    @Test
    void manyMissesFetchOneRoutePage() {
        for (int index = 0; index < 50; index++) {
            cluster.writeKey("key" + index);
            cluster.sendResult(
                    cluster.takeOperation(), createResult(RESULT_CODE_NOT_OWNER).setOwnerShard(0));
            cluster.sendResult(cluster.takeOperation(), RESULT_CODE_OK);
        }
        assertThat(cluster.adminRequests).hasSize(1);
        RoutePage.Builder page = RoutePage.newBuilder()
                .setChunkCount(ScriptedCluster.CHUNK_COUNT)
                .setMapVersion(7)
                .addRunLengths(ScriptedCluster.CHUNK_COUNT)
                .addOwners(1);
        cluster.sendAdminReply(
                cluster.takeNext(cluster.adminRequests), AdminReply.newBuilder().setRoutePage(page));

        cluster.writeKey("other");
        Operation routed = cluster.takeOperation().message();
        assertThat(routed.getShard()).isEqualTo(1);
        assertThat(routed.getMapVersion()).isEqualTo(7);
    }

    @ParameterizedTest
    @EnumSource(names = {"RESULT_CODE_UNAVAILABLE", "RESULT_CODE_NOT_LEADER"})
    void donorThatCannotRedirectIsBypassedByTheMap(ResultCode refusal) {
        cluster.operationListener = sent -> cluster.scheduler.defer(
                () -> cluster.sendResult(sent, sent.message().getShard() == 0 ? refusal : RESULT_CODE_OK));
        cluster.writeKey("key");
        Sent<AdminRequest> request = cluster.takeNext(cluster.adminRequests);
        while (!request.message().hasRoutePage()) {
            request = cluster.takeNext(cluster.adminRequests);
        }
        RoutePage.Builder page = RoutePage.newBuilder()
                .setChunkCount(ScriptedCluster.CHUNK_COUNT)
                .addRunLengths(ScriptedCluster.CHUNK_COUNT)
                .addOwners(1);
        cluster.sendAdminReply(request, AdminReply.newBuilder().setRoutePage(page));

        assertThat(cluster.waitForResult().status()).isEqualTo(Status.OK);
    }

    @Test
    void frozenChunkIsNotSubjectToTheRefetchLimitThatHintsUseUp() {
        AdminReply.Builder page = AdminReply.newBuilder()
                .setRoutePage(RoutePage.newBuilder()
                        .setChunkCount(ScriptedCluster.CHUNK_COUNT)
                        .addRunLengths(ScriptedCluster.CHUNK_COUNT)
                        .addOwners(0));
        for (int fetch = 0; fetch < 2; fetch++) {
            cluster.writeKey("hinted");
            cluster.sendResult(
                    cluster.takeOperation(), createResult(RESULT_CODE_NOT_OWNER).setOwnerShard(0));
            cluster.sendResult(cluster.takeOperation(), RESULT_CODE_OK);
            cluster.sendAdminReply(cluster.takeNext(cluster.adminRequests), page);
            cluster.scheduler.runFor(250);
        }
        cluster.writeKey("frozen");
        cluster.sendResult(cluster.takeOperation(), ResultCode.RESULT_CODE_UNAVAILABLE);
        cluster.scheduler.runFor(1);
        assertThat(cluster.adminRequests)
                .singleElement()
                .matches(sent -> sent.message().hasRoutePage());
    }

    @Test
    void hintToAnUnknownShardRefreshesTheTopology() {
        cluster.writeKey("key");
        cluster.sendResult(
                cluster.takeOperation(), createResult(RESULT_CODE_NOT_OWNER).setOwnerShard(2));
        Sent<AdminRequest> request = cluster.adminRequests.stream()
                .filter(sent -> sent.message().hasTopology())
                .findFirst()
                .orElseThrow();
        Topology grown = ScriptedCluster.createTopology(2, List.of(List.of(4), List.of(7), List.of(10)));
        cluster.sendAdminReply(request, AdminReply.newBuilder().setTopology(grown));

        assertThat(cluster.takeOperation().node()).isEqualTo(10);
    }

    /** A cluster file lists no replica of a shard once all of its first servers have been replaced. */
    @Test
    void shardWithoutAKnownReplicaRefreshesTheTopology() {
        cluster.client.setTopology(ScriptedCluster.createTopology(2, List.of(List.of(), List.of(7))));
        cluster.writeKey("key");
        cluster.scheduler.runFor(1);
        Sent<AdminRequest> request = cluster.adminRequests.stream()
                .filter(sent -> sent.message().hasTopology())
                .findFirst()
                .orElseThrow();
        Topology replaced = ScriptedCluster.createTopology(3, List.of(List.of(10), List.of(7)));
        cluster.sendAdminReply(request, AdminReply.newBuilder().setTopology(replaced));

        assertThat(cluster.takeOperation().node()).isEqualTo(10);
    }

    @Test
    void disconnectRetriesAtOnceAndHintsToTheDeadLeaderAreIgnored() {
        cluster.writeKey("key");
        cluster.client.onDisconnect(cluster.takeOperation().node());
        cluster.sendResult(
                cluster.takeOperation(), createResult(RESULT_CODE_NOT_LEADER).setLeaderNode(4));

        assertThat(cluster.takeOperation().node()).isEqualTo(6);
        assertThat(cluster.scheduler.getNowMs()).isZero();
    }

    @Test
    void silentLeaderIsAbandonedWithinAQuarterSecond() {
        cluster.writeKey("key");
        cluster.takeOperation();

        assertThat(cluster.takeOperation().node()).isEqualTo(5);
        assertThat(cluster.scheduler.getNowMs()).isLessThan(250);
    }

    @Test
    void lateRefusalOfTheClientsVersionIsADefiniteError() {
        cluster.operationListener = sent -> cluster.scheduler.schedule(
                sent.node() == 4 ? 500 : 2,
                () -> cluster.sendResult(
                        sent, createResult(RESULT_CODE_INVALID).setReason("another protocol version")));
        cluster.writeKey("key");

        DataResult result = cluster.waitForResult();
        assertThat(result.status()).isEqualTo(DataResult.Status.INVALID);
        assertThat(result.reason()).contains("another protocol version");
    }

    @Test
    void writeToAnOverloadedLeaderCausesFewRequests() {
        cluster.operationListener = sent -> {
            if (sent.node() == 4) {
                cluster.scheduler.schedule(2_900, () -> cluster.sendResult(sent, RESULT_CODE_OK));
            } else {
                cluster.scheduler.schedule(
                        2,
                        () -> cluster.sendResult(
                                sent, createResult(RESULT_CODE_NOT_LEADER).setLeaderNode(4)));
            }
        };
        cluster.writeKey("key");

        assertThat(cluster.waitForResult().status()).isEqualTo(DataResult.Status.OK);
        assertThat(cluster.operations).extracting(Sent::node).containsExactly(4, 5, 4, 5, 4, 5, 4);
    }

    @Test
    void operationQueuedOnAResponsiveServerIsNotRepeatedForOneSecond() {
        cluster.writeKey("frozen");
        cluster.takeOperation();
        while (cluster.scheduler.getNowMs() < 1_000) {
            cluster.writeKey("other");
            cluster.sendResult(cluster.takeOperation(), RESULT_CODE_OK);
            cluster.scheduler.runFor(50);
            assertThat(cluster.operations).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 600, 2_000})
    void slowRoundTripsCauseNoRetriesOnceMeasured(int roundTripMs) {
        cluster.operationListener = sent -> cluster.scheduler.schedule(
                roundTripMs,
                () -> cluster.sendResult(
                        sent,
                        createResult(sent.node() == 4 ? RESULT_CODE_OK : RESULT_CODE_NOT_LEADER)
                                .setLeaderNode(4)));
        for (int index = 0; index < 20; index++) {
            cluster.operations.clear();
            cluster.writeKey("key");
            assertThat(cluster.waitForResult().status()).isEqualTo(Status.OK);
            if (index >= 2) {
                assertThat(cluster.operations).hasSize(1);
            }
        }
    }

    @Test
    void scanFollowsTheOwnerHint() {
        cluster.client.scanKeys(RowCursor.getDefaultInstance(), 10, ScriptedCluster.TIMEOUT_MS, result -> {});
        cluster.sendQueryReply(
                cluster.takeNext(cluster.queries),
                ShardQueryReply.newBuilder().setCode(RESULT_CODE_NOT_OWNER).setOwnerShard(1));

        assertThat(cluster.takeNext(cluster.queries).message().getShard()).isEqualTo(1);
    }
}
