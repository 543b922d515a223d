package io.shardfence.routing;

import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_NOT_LEADER;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_NOT_OWNER;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_OK;
import static io.shardfence.routing.ScriptedCluster.REPLICAS;
import static io.shardfence.routing.ScriptedCluster.createResult;
import static io.shardfence.routing.ScriptedCluster.createTopology;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.DataReply;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.routing.ScriptedCluster.Sent;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The client has topology 5 and map version 9, at which its key belongs to shard 1. Then it loses a connection. */
class RollbackCheckTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    RollbackCheckTest() {
        cluster.client.setTopology(createTopology(5, REPLICAS));
        cluster.writeKey("key");
        cluster.sendResult(
                cluster.takeOperation(), createResult(RESULT_CODE_NOT_OWNER).setOwnerShard(1));
        cluster.sendResult(cluster.takeOperation(), createResult(RESULT_CODE_OK).setMapVersion(9));
        cluster.client.onDisconnect(9);
    }

    @Test
    void routeToAShardThatWasAddedAfterTheSnapshotsIsForgotten() {
        answerCheck(createTopology(3, REPLICAS.subList(0, 1)), 2);

        assertThat(cluster.client.getTopology().getShardsCount()).isOne();
        assertThat(takeNextWrite().getShard()).isZero();
    }

    /** A version from the lost history would pass the checks that keep a retry from being applied twice. */
    @Test
    void writeCarriesNoMapVersionOfTheLostHistory() {
        answerCheck(createTopology(5, REPLICAS), 2);

        Operation write = takeNextWrite();
        assertThat(List.of(write.getMapVersion(), write.getFirstMapVersion())).containsOnly(2L);
    }

    @Test
    void otherTopologyOfTheSameVersionIsAdopted() {
        Topology restored = createTopology(5, List.of(REPLICAS.get(0), List.of(10, 11, 12)));

        answerCheck(restored, 9);

        assertThat(cluster.client.getTopology()).isEqualTo(restored);
    }

    @Test
    void restartWithoutARollbackKeepsTheRoutes() {
        answerCheck(createTopology(5, REPLICAS), 9);

        assertThat(takeNextWrite().getShard()).isOne();
    }

    @Test
    void routeToAnAbsentShardIsFetchedAgainAlthoughTheVersionsHaveCaughtUp() {
        answerCheck(createTopology(6, REPLICAS.subList(0, 1)), 9);
        cluster.scheduler.runFor(5_000);
        cluster.adminRequests.clear();

        cluster.writeKey("key");
        cluster.scheduler.runFor(1);

        assertThat(cluster.adminRequests).anyMatch(sent -> sent.message().hasRoutePage());
    }

    @Test
    void lostTopologyFromALateCoordinatorIsGivenUpAfterAnOlderReply() {
        Topology current = createTopology(5, REPLICAS);
        answerCheck(current, 9);
        cluster.client.setTopology(createTopology(24, List.of(REPLICAS.get(0), List.of(10, 11, 12))));
        cluster.operationListener =
                sent -> cluster.scheduler.schedule(1, () -> cluster.sendResult(sent, RESULT_CODE_NOT_LEADER));

        cluster.writeKey("key");
        cluster.scheduler.repeat(10, () -> {
            List<Sent<AdminRequest>> requests = List.copyOf(cluster.adminRequests);
            cluster.adminRequests.clear();
            requests.stream()
                    .filter(sent -> sent.message().hasTopology())
                    .forEach(sent -> cluster.sendAdminReply(
                            sent, AdminReply.newBuilder().setTopology(current).setMapVersion(9)));
        });
        cluster.scheduler.runFor(5_000);

        assertThat(cluster.client.getTopology()).isEqualTo(current);
    }

    @Test
    void chunkCountOfARecreatedClusterIsAdoptedAlthoughTheVersionsHaveCaughtUp() {
        answerCheck(createTopology(6, REPLICAS).toBuilder().setChunkCount(24).build(), 9);
        cluster.scheduler.runFor(5_000);
        cluster.writeKey("key");
        cluster.adminRequests.clear();

        cluster.sendResult(cluster.takeOperation(), RESULT_CODE_NOT_OWNER);

        assertThat(cluster.adminRequests)
                .anyMatch(sent -> sent.message().getRoutePage().getChunkCount() == 24);
    }

    private void answerCheck(Topology topology, long mapVersion) {
        cluster.adminRequests.clear();
        cluster.client.onMessage(
                4,
                Envelope.newBuilder()
                        .setDataReply(DataReply.getDefaultInstance())
                        .build());
        Sent<AdminRequest> query = cluster.takeNext(cluster.adminRequests);
        assertThat(query.message().getTopology().getLinearizable()).isTrue();
        cluster.sendAdminReply(
                query, AdminReply.newBuilder().setTopology(topology).setMapVersion(mapVersion));
    }

    private Operation takeNextWrite() {
        cluster.writeKey("key");
        return cluster.takeOperation().message();
    }
}
