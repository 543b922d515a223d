package io.shardfence.coordinator.placement;

import static io.shardfence.coordinator.fixture.FullClusters.FIRST_SERVER;
import static io.shardfence.coordinator.fixture.FullClusters.REPAIR_TIMEOUT_MS;
import static io.shardfence.coordinator.fixture.FullClusters.SHARD_BYTES;
import static io.shardfence.coordinator.fixture.FullClusters.createCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.coordinator.space.DiskSizes;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.ShardInfo;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaRepairTest {
    private static final long LONG_OUTAGE_MS = 3 * REPAIR_TIMEOUT_MS;

    @ParameterizedTest
    @CsvSource({"12, 1, 0.74", "12, 3, 0.74", "12, 1, 0.80", "13, 1, 0.76", "40, 3, 0.82"})
    void deadServerIsRepairedAlthoughNoServerHasRoomForAReplica(int serverCount, int zoneCount, double fullness) {
        CoordinatorCluster cluster = createCluster(serverCount, serverCount, zoneCount, fullness);

        cluster.shards.deadServers.add(FIRST_SERVER);

        waitUntilRepaired(cluster);
    }

    @Test
    void repairsDoNotQueueBehindAServerThatOnlySends() {
        CoordinatorCluster cluster = createCluster(4, 12, 1, 0.3);
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.runSuccessfully(Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(Specs.createNode(8, NodeRole.NODE_ROLE_SERVER))));
        cluster.shards.rebuildDurationMs = Integer.MAX_VALUE;
        cluster.shards.unreachableServers.add(8);

        cluster.shards.deadServers.add(FIRST_SERVER);
        cluster.scheduler.runFor(LONG_OUTAGE_MS);

        assertThat(cluster.getView().getTopology().getShardsList())
                .noneMatch(shard -> shard.getTargetReplicasList().contains(FIRST_SERVER));
    }

    @Test
    void rebuiltReplicasDoNotCountAgainstTheLimitWhileTheirChangesAwaitALostServer() {
        CoordinatorCluster cluster = createCluster(3, 12, 1, 0.3);
        cluster.shards.rebuildDurationMs = Integer.MAX_VALUE;
        for (int server : List.of(7, 8)) {
            cluster.runSuccessfully(Commands.createNodeChange(
                    "replace-" + server,
                    ChangeNodeCommand.newBuilder()
                            .setNode(Specs.createNode(server, NodeRole.NODE_ROLE_SERVER))
                            .setRemove("node-" + (server - 3))));
            cluster.waitUntil(() -> cluster.countReplicas(server) == 4);
        }
        cluster.shards.deadServers.add(7);
        cluster.scheduler.runFor(LONG_OUTAGE_MS);
        assertThat(cluster.countReplicas(8)).isEqualTo(4);

        cluster.shards.rebuiltServers.add(8);
        cluster.scheduler.runFor(LONG_OUTAGE_MS);

        assertThat(cluster.countReplicas(8)).isEqualTo(8);
    }

    @Test
    void optionalMovesThatAwaitADeadServerInMaintenanceDelayNoRepair() {
        CoordinatorCluster cluster = createCluster(3, 24, 1, 0.3);
        cluster.shards.rebuildDurationMs = Integer.MAX_VALUE;
        cluster.runSuccessfully(Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(Specs.createNode(7, NodeRole.NODE_ROLE_SERVER))));
        cluster.waitUntil(() -> cluster.countReplicas(7) == 4);
        cluster.runSuccessfully(Commands.createMaintenance("maintenance", "node-5", 100 * LONG_OUTAGE_MS));
        cluster.shards.deadServers.add(5);
        cluster.shards.rebuiltServers.add(7);

        cluster.shards.deadServers.add(FIRST_SERVER);
        cluster.scheduler.runFor(LONG_OUTAGE_MS + 20_000);

        assertThat(cluster.countReplicas(7)).isEqualTo(24);
    }

    @Test
    void pausedMoveDoesNotHideTheMajorityOfAZone() {
        CoordinatorCluster cluster = createCluster(4, 1, 3, 0.1);
        // Only servers 4 and 7 share a zone.
        cluster.shards.deadServers.add(5);
        cluster.waitUntil(() -> cluster.countReplicas(5) == 0);
        cluster.shards.rebuildDurationMs = 60_000;
        cluster.shards.deadServers.clear();
        cluster.waitUntil(() -> cluster.countReplicas(5) == 1);
        cluster.scheduler.runFor(10_000);

        cluster.runSuccessfully(Commands.createStop("stop", "default", true));

        assertThat(cluster.getView().getTopology().getShards(0).getChangePaused())
                .isTrue();
        assertThat(cluster.getStatus().getPlacementWarningsList())
                .containsExactly("shard 0 has no quorum without zone zone-1");
    }

    @Test
    void shardsSpreadOverZonesAgainAlthoughNoServerHasRoomForAReplica() {
        CoordinatorCluster cluster = createCluster(30, 30, 3, 0.7);
        long diskBytes = cluster.shards.diskBytesByServer.get(FIRST_SERVER);
        // Only the other zones have room for the dead server's replicas.
        IntStream.range(0, 10)
                .forEach(index -> cluster.shards.otherBytesByServer.put(FIRST_SERVER + 3 * index, diskBytes / 20));
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.shards.deadServers.add(FIRST_SERVER);
        waitUntilRepaired(cluster);
        assertThat(cluster.getStatus().getPlacementWarningsList()).isNotEmpty();

        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.waitUntilBalanced();

        assertThat(cluster.getStatus().getPlacementWarningsList()).isEmpty();
    }

    @Test
    void repairMakesRoomOutsideTheDailyWindowsAndAcrossTermsButNotUnderAHold() {
        CoordinatorCluster cluster = createCluster(12, 12, 1, 0.76);
        cluster.runSuccessfully(Commands.createSettingsUpdate(
                "windows",
                Settings.newBuilder().setSchedule(DailyWindows.newBuilder().addWindows("01:00-02:00"))));
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.shards.deadServers.add(FIRST_SERVER);
        cluster.scheduler.runFor(LONG_OUTAGE_MS);
        cluster.stepDown();
        cluster.scheduler.runFor(200);

        assertThat(cluster.getView().getMapVersion()).isZero();
        assertThat(cluster.getStatus().getPendingReplicaWorkList())
                .hasSize(3)
                .allMatch(text ->
                        text.matches("chunk moves must make room on node-.* they wait for the release of every hold"));

        cluster.runSuccessfully(Commands.createStart("start"));
        waitUntilRepaired(cluster);
    }

    @Test
    void replicaNeedsOnlyTheSpaceThatItTakesOnItsPeers() {
        CoordinatorCluster cluster = createCluster(4, 1, 1, 0.5);
        cluster.shards.storedRatiosByShard.put(0, 0.15);
        cluster.shards.diskBytesByServer.put(FIRST_SERVER + 3, SHARD_BYTES / 6);

        cluster.shards.deadServers.add(FIRST_SERVER);

        waitUntilRepaired(cluster);
    }

    @Test
    void garbageOnHalfOccupiedDisksMovesNoReplica() {
        CoordinatorCluster cluster = createCluster(7, 8, 1, 0.1);
        // A new capacity makes the coordinator measure each disk anew.
        long diskBytes = 2 * cluster.shards.diskBytesByServer.get(FIRST_SERVER);
        cluster.shards.diskBytesByServer.replaceAll((server, previous) -> diskBytes);
        cluster.shards
                .diskBytesByServer
                .keySet()
                .forEach(server -> cluster.shards.otherBytesByServer.put(server, diskBytes / 2));
        Random random = new Random(1);

        for (int second = 0; second < 120; second++) {
            cluster.scheduler.runFor(1_000);
            cluster.shards.otherBytesByServer.replaceAll(
                    (server, previous) -> diskBytes / 2 + random.nextLong(diskBytes / 5));
        }

        assertThat(cluster.shards.getRebuiltBytes()).isZero();
    }

    @Test
    void lastingLossOfUsableSpaceMovesReplicasAfterTheQuietPeriod() {
        CoordinatorCluster cluster = createCluster(4, 4, 1, 0.1);
        cluster.shards.otherBytesByServer.put(FIRST_SERVER, cluster.shards.diskBytesByServer.get(FIRST_SERVER) * 2 / 3);

        cluster.scheduler.runFor(DiskSizes.QUIET_PERIOD_MS - 1_000);
        assertThat(cluster.shards.getRebuiltBytes()).isZero();

        cluster.waitUntil(() -> cluster.countReplicas(FIRST_SERVER) < 3);
    }

    @Test
    void holdWithholdsOptionalMovesAndPausesThoseWithProgress() {
        CoordinatorCluster cluster = createCluster(3, 4, 1, 0.3);
        cluster.shards.rebuildDurationMs = 30_000;
        cluster.runSuccessfully(Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(Specs.createNode(7, NodeRole.NODE_ROLE_SERVER))));
        cluster.waitUntil(() -> cluster.countReplicas(7) == 3);

        cluster.runSuccessfully(Commands.createStop("stop"));

        cluster.scheduler.runFor(40_000);

        assertThat(cluster.countReplicas(7)).isZero();
        assertThat(cluster.getStatus().getPendingReplicaWorkList())
                .containsExactly("optional moves of replicas or leaders wait for the release of every hold");
        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.scheduler.runFor(20_000);
        long expectedBytes = cluster.shards.getRebuiltBytes();
        cluster.runSuccessfully(Commands.createStop("second-stop"));
        cluster.scheduler.runFor(40_000);
        assertThat(cluster.getView().getTopology().getShardsList())
                .filteredOn(ShardInfo::getChangePaused)
                .hasSize(3);

        cluster.runSuccessfully(Commands.createStart("second-start"));
        cluster.waitUntilBalanced();
        assertThat(cluster.countReplicas(7)).isEqualTo(3);
        assertThat(cluster.shards.getRebuiltBytes()).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.76})
    void returnedServerKeepsItsReplicas(double fullness) {
        CoordinatorCluster cluster = createCluster(12, 12, 1, fullness);
        cluster.shards.rebuildDurationMs = 60_000;
        cluster.runSuccessfully(Commands.createStop("stop"));
        List<Set<Integer>> expected = listPlacements(cluster);
        cluster.shards.deadServers.add(FIRST_SERVER);
        cluster.scheduler.runFor(LONG_OUTAGE_MS);
        assertThat(cluster.getStatus().getPendingReplicaWorkList()).isNotEmpty();

        cluster.shards.deadServers.clear();
        cluster.shards.laggingServers.add(FIRST_SERVER);
        cluster.scheduler.runFor(2_000);
        assertThat(cluster.getStatus().getPendingReplicaWorkList()).noneMatch(text -> text.startsWith("optional"));
        cluster.shards.laggingServers.clear();
        cluster.scheduler.runFor(5_000);

        assertThat(listPlacements(cluster)).isEqualTo(expected);
        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.waitUntilBalanced();
        assertThat(cluster.getView().getMapVersion()).isZero();
    }

    private static List<Set<Integer>> listPlacements(CoordinatorCluster cluster) {
        return cluster.getView().getTopology().getShardsList().stream()
                .map(shard -> Set.copyOf(shard.getReplicasList()))
                .toList();
    }

    private static void waitUntilRepaired(CoordinatorCluster cluster) {
        cluster.scheduler.repeat(
                250,
                () -> cluster.shards.diskBytesByServer.forEach((server, diskBytes) ->
                        assertThat(cluster.shards.getStoredBytes(server)).isLessThanOrEqualTo(diskBytes * 95 / 100)));
        cluster.waitUntil(() -> cluster.countReplicas(FIRST_SERVER) == 0);
    }
}
