package io.shardfence.coordinator.placement;

import static io.shardfence.coordinator.fixture.FullClusters.CHUNKS_PER_SHARD;
import static io.shardfence.coordinator.fixture.FullClusters.CHUNK_BYTES;
import static io.shardfence.coordinator.fixture.FullClusters.FIRST_SERVER;
import static io.shardfence.coordinator.fixture.FullClusters.SHARD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Settings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The waits of optional replica moves and of shedding outlast a leadership. */
class PlacementTimersTest {
    private static final long LEADERSHIP_MS = 3_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveThatGetsNoRoomIsGivenUpForOneThatFits(boolean changesLeaders) {
        CoordinatorCluster cluster = FullClusters.createCluster(3, 4, 1, 0.4);
        // The rules keep every chunk on its shard.
        for (int shard = 0; shard < 4; shard++) {
            cluster.runSuccessfully(
                    Commands.createReshard("pin-" + shard, 25 * shard + "%.." + 25 * (shard + 1) + "%", shard));
            cluster.waitUntilCommitted("pin-" + shard);
        }
        IntStream.range(0, CHUNKS_PER_SHARD).forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, 4 * CHUNK_BYTES));
        int addedServer = FIRST_SERVER + 3;
        // Shard 0 would fit there once it had shrunk to its share.
        cluster.shards.diskBytesByServer.put(addedServer, 9 * SHARD_BYTES / 2);
        addServer(cluster, addedServer);

        runFor(cluster, 9_000, changesLeaders);
        assertThat(cluster.getStatus().getPendingReplicaWorkList())
                .containsExactly("further replica moves wait for earlier moves of chunks or replicas");
        runFor(cluster, 21_000, changesLeaders);

        assertThat(cluster.countReplicas(addedServer)).isPositive();
        for (int count = 0; count < 5; count++) {
            runFor(cluster, LEADERSHIP_MS, changesLeaders);
            assertThat(cluster.getStatus().getPendingReplicaWorkList()).isEmpty();
        }
    }

    @Test
    void successiveRestartsPostponeOptionalMovesForALimitedTime() {
        CoordinatorCluster cluster = FullClusters.createCluster(9, 4, 1, 0.1);
        int addedServer = FIRST_SERVER + 9;
        cluster.runSuccessfully(Commands.createSettingsUpdate(
                "long-timeout", Settings.newBuilder().setRepairTimeoutMs(600_000)));
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.shards.diskBytesByServer.put(addedServer, 100 * SHARD_BYTES);
        addServer(cluster, addedServer);
        cluster.shards.deadServers.add(FIRST_SERVER);
        cluster.scheduler.runFor(5_000);
        cluster.runSuccessfully(Commands.createStart("start"));

        for (int index = 0; index < 4; index++) {
            runFor(cluster, 30_000, true);
            if (index == 0) {
                assertThat(cluster.countReplicas(addedServer)).isZero();
            }
            cluster.shards.deadServers.clear();
            cluster.shards.deadServers.add(FIRST_SERVER + 1 + index);
        }

        assertThat(cluster.countReplicas(addedServer)).isPositive();
    }

    @Test
    void nextLeaderWaitsUntilTheSpaceOfShedChunksIsFree() {
        CoordinatorCluster cluster = FullClusters.createCluster(6, 2, 1, 0.3);
        closeDailyWindows(cluster);
        int server = cluster.getView().getTopology().getShards(0).getReplicas(0);
        cluster.shards.otherBytesByServer.put(
                server, cluster.shards.diskBytesByServer.get(server) - SHARD_BYTES * 100 / 95);
        cluster.scheduler.runFor(2_000);
        int chunkCount = cluster.getView().getChunkCount(0);
        assertThat(chunkCount).isLessThan(CHUNKS_PER_SHARD);

        // The disk still holds the rows of the shed chunks.
        cluster.shards.storedRatiosByShard.put(0, (double) CHUNKS_PER_SHARD / chunkCount);
        runFor(cluster, 2 * LEADERSHIP_MS, true);
        assertThat(cluster.getView().getChunkCount(0)).isEqualTo(chunkCount);

        runFor(cluster, 2 * LEADERSHIP_MS, true);
        assertThat(cluster.getView().getChunkCount(0)).isLessThan(chunkCount);
    }

    @Test
    void limitOnRepairsOfUnreachableReplicasOutlastsTheLeader() {
        CoordinatorCluster cluster = FullClusters.createCluster(12, 24, 1, 0.1);
        cluster.shards.rebuildDurationMs = 600_000;
        // A repair is cancelled if the replaced member is usable.
        IntStream.range(FIRST_SERVER, FIRST_SERVER + 12).forEach(cluster.shards.laggingServers::add);
        cluster.shards.heartbeatEditor = (topology, heartbeat) -> topology.getShardsList().stream()
                .filter(shard -> !Topologies.isChangingReplicas(shard))
                .forEach(shard -> heartbeat
                        .addLedGroupsBuilder()
                        .setGroup(shard.getId())
                        .addMembersBuilder()
                        .setNode(shard.getReplicas(1))
                        .setUnlinkedS(100));

        runFor(cluster, 4 * LEADERSHIP_MS, true);

        assertThat(cluster.getView().getTopology().getShardsList())
                .filteredOn(Topologies::isChangingReplicas)
                .hasSize(8);
    }

    private static void closeDailyWindows(CoordinatorCluster cluster) {
        cluster.runSuccessfully(Commands.createSettingsUpdate(
                "windows",
                Settings.newBuilder().setSchedule(DailyWindows.newBuilder().addWindows("01:00-02:00"))));
    }

    private static void addServer(CoordinatorCluster cluster, int server) {
        cluster.runSuccessfully(Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(Specs.createNode(server, NodeRole.NODE_ROLE_SERVER))));
    }

    private static void runFor(CoordinatorCluster cluster, long durationMs, boolean changesLeaders) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += LEADERSHIP_MS) {
            if (changesLeaders) {
                cluster.stepDown();
            }
            cluster.scheduler.runFor(LEADERSHIP_MS);
        }
    }
}
