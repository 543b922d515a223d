package io.shardfence.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mixed disks, hosts, zones and chunk sizes, with a rule, a lost server and a new one. More seeds: -Dshardfence.placement.seeds=N. */
class RandomClustersTest {
    private static final int SEED_COUNT = Integer.getInteger("shardfence.placement.seeds", 40);
    private static final int FIRST_SERVER = 4;
    private static final long QUIET_MS = 12_000;
    private static final long TIMEOUT_MS = 120_000;
    private static final double MAX_MOVE_RATIO = 1.1;

    /** Repairs, and moves that spread a shard, copy it at once even if it is about to shrink. */
    private static final double MAX_MIXED_MOVE_RATIO = 1.25;

    /** The bytes that moves wrote to servers, and the least that leads from the same initial to the same final placements. */
    private long movedBytes;

    private long requiredBytes;

    @Test
    void everyClusterSettlesWithoutAFullDiskOrAViolatedConstraint() {
        runSeeds(this::runCluster, MAX_MIXED_MOVE_RATIO);
    }

    @Test
    void everyFullClusterRepairsADeadServerAndUsesItAgainWhenItReturns() {
        runSeeds(this::runRepair, MAX_MOVE_RATIO);
    }

    @Test
    void everyGrowingClusterFillsItsDisksEqually() {
        runSeeds(this::runGrowth, MAX_MOVE_RATIO);
    }

    /** The recipients lacked a percent, blocked each other's chunk moves, or left the last shard too large to place. */
    @ParameterizedTest
    @ValueSource(ints = {25, 52, 86, 110, 125})
    void tightRepairEnds(int seed) {
        runRepair(createRandom(seed));
    }

    /** A shard was chosen as the recipient of its own chunks, on every tick. */
    @Test
    void repairMakesRoomWithOtherShards() {
        runCluster(createRandom(42));
    }

    /** Two unequal servers hosted the same shards, and each exchange only divided their deviation among more servers. */
    @Test
    void unequalServersStopSharingAllShards() {
        runGrowth(createRandom(566));
    }

    private static Random createRandom(int seed) {
        return new Random(seed * 0x9E3779B97F4A7C15L);
    }

    private void runSeeds(Consumer<Random> scenario, double maxMoveRatio) {
        List<String> failures = Collections.synchronizedList(new ArrayList<>());
        IntStream.rangeClosed(1, SEED_COUNT).parallel().forEach(seed -> {
            try {
                scenario.accept(createRandom(seed));
            } catch (AssertionError e) {
                failures.add("seed " + seed + ": " + e.getMessage());
            }
        });
        assertThat(failures).isEmpty();
        assertThat((double) movedBytes / (double) requiredBytes).isBetween(1.0, maxMoveRatio);
    }

    /** The survivors are 70 to 85% full on average. */
    private void runRepair(Random random) {
        int serverCount = random.nextInt(6, 17);
        int zoneCount = serverCount % 3 == 0 ? 3 : 1;
        double fullness = random.nextDouble(0.7, 0.85) * (serverCount - 1) / serverCount;
        CoordinatorCluster cluster =
                FullClusters.createCluster(serverCount, serverCount * random.nextInt(1, 3), zoneCount, fullness);
        cluster.shards.rebuildDurationMs = random.nextLong(5_000);
        int deadServer = FIRST_SERVER + random.nextInt(serverCount);

        Sample before = Sample.takeSample(cluster);
        cluster.shards.deadServers.add(deadServer);
        waitUntilSettled(cluster, before);

        assertThat(cluster.countReplicas(deadServer))
                .as(
                        "the replicas on the dead one of %d servers at %.2f: %s",
                        serverCount, fullness, cluster.getStatus().getPendingReplicaWorkList())
                .isZero();

        before = Sample.takeSample(cluster);
        cluster.shards.deadServers.clear();
        waitUntilSettled(cluster, before);
        assertThat(cluster.countReplicas(deadServer)).isPositive();
    }

    /** No zone, host or rule restricts the placement, and the disks differ by up to a factor of 3. */
    private void runGrowth(Random random) {
        int serverCount = random.nextInt(6, 13);
        int shardCount = serverCount * random.nextInt(1, 4);
        CoordinatorCluster cluster = FullClusters.createCluster(serverCount, shardCount, 1, 0.6);
        cluster.shards.rebuildDurationMs = random.nextLong(5_000);
        List<Runnable> events = List.of(
                () -> cluster.shards.diskBytesByServer.replaceAll(
                        (server, byteCount) -> (long) (random.nextDouble(1.15, 3.45) * (double) byteCount)),
                () -> cluster.shards.bytesByChunk.replaceAll(
                        (chunk, byteCount) -> byteCount * (chunk < 2 * FullClusters.CHUNKS_PER_SHARD ? 3 : 2) / 2),
                () -> cluster.runSuccessfully(Commands.createNodeChange(
                        "add",
                        ChangeNodeCommand.newBuilder().setNode(Specs.createNode(99, NodeRole.NODE_ROLE_SERVER)))),
                () -> cluster.shards.deadServers.add(FIRST_SERVER + random.nextInt(serverCount)));
        for (Runnable event : events) {
            event.run();
            waitUntilSettled(cluster, Sample.takeSample(cluster));
            assertEquallyFull(cluster);
        }
    }

    private static void assertEquallyFull(CoordinatorCluster cluster) {
        List<Integer> servers =
                new ArrayList<>(Membership.getMembers(cluster.getView().getTopology(), NodeRole.NODE_ROLE_SERVER));
        servers.removeAll(cluster.shards.deadServers);
        double meanFullness =
                servers.stream().mapToDouble(cluster.shards::getStoredBytes).sum()
                        / servers.stream()
                                .mapToDouble(cluster.shards.diskBytesByServer::get)
                                .sum();
        double maxDeviation = servers.stream()
                .mapToDouble(server -> Math.abs(cluster.shards.getStoredBytes(server)
                                / meanFullness
                                / cluster.shards.diskBytesByServer.get(server)
                        - 1))
                .max()
                .orElseThrow();
        assertThat(maxDeviation)
                .as(
                        "the largest deviation among %d servers with %d shards at %.2f",
                        servers.size(), cluster.getView().getTopology().getShardsCount(), meanFullness)
                .isLessThanOrEqualTo(0.05);
    }

    private synchronized void countMovedBytes(CoordinatorCluster cluster, Sample before) {
        Sample after = Sample.takeSample(cluster);
        if (cluster.getView().findJob("pin") != null) {
            // A reshard moves what the operator chose, however the shards' sizes change.
            return;
        }
        movedBytes += after.writtenBytes() - before.writtenBytes();
        for (ShardInfo shard : after.topology().getShardsList()) {
            long initialBytes = before.shardBytes().get(shard.getId());
            long finalBytes = after.shardBytes().get(shard.getId());
            for (int server : shard.getReplicasList()) {
                boolean isNew = !before.topology()
                        .getShards(shard.getId())
                        .getReplicasList()
                        .contains(server);
                requiredBytes += isNew ? finalBytes : Math.max(0, finalBytes - initialBytes);
            }
        }
    }

    private record Sample(Topology topology, List<Long> shardBytes, long writtenBytes) {
        static Sample takeSample(CoordinatorCluster cluster) {
            Topology topology = cluster.getView().getTopology();
            return new Sample(
                    topology,
                    IntStream.range(0, topology.getShardsCount())
                            .mapToObj(cluster.shards::getRowBytes)
                            .toList(),
                    3 * cluster.getStatus().getBytesMoved() + cluster.shards.getRebuiltBytes());
        }
    }

    private void runCluster(Random random) {
        int serverCount = random.nextInt(4, 11);
        int[] chunkCounts = IntStream.range(0, random.nextInt(2, 13))
                .map(shard -> shard > 0 && random.nextInt(4) == 0 ? 0 : random.nextInt(20, 80))
                .toArray();
        ClusterSpec.Builder spec =
                Specs.createSpec(serverCount, chunkCounts).setMaxConcurrentMoves(random.nextInt(4, 64));
        int hostCount = random.nextInt(2, serverCount + 1);
        int zoneCount = random.nextInt(1, Math.min(4, hostCount) + 1);
        spec.getTopologyBuilder()
                .getNodesBuilderList()
                .forEach(node -> node.setHost("host-" + node.getId() % hostCount)
                        .setZone("zone-" + node.getId() % hostCount % zoneCount));
        CoordinatorCluster cluster = new CoordinatorCluster(spec);
        for (int chunk = 0; chunk < IntStream.of(chunkCounts).sum(); chunk++) {
            cluster.shards.bytesByChunk.put(
                    chunk, random.nextLong(8 << 20, random.nextInt(20) == 0 ? 64 << 20 : 16 << 20));
        }
        cluster.scheduler.runFor(2_000);
        Sample before = Sample.takeSample(cluster);
        long meanBytes = IntStream.range(0, serverCount)
                        .mapToLong(index -> cluster.shards.getStoredBytes(FIRST_SERVER + index))
                        .sum()
                / serverCount;
        for (int server = FIRST_SERVER; server <= FIRST_SERVER + serverCount; server++) {
            long diskBytes = (long) ((double) meanBytes * random.nextDouble(0.3, 4));
            cluster.shards.diskBytesByServer.put(
                    server, Math.max(diskBytes, cluster.shards.getStoredBytes(server) * 100 / 94));
        }
        cluster.scheduler.runFor(1_000);
        cluster.runSuccessfully(
                Commands.createSettingsUpdate("timeout", Settings.newBuilder().setRepairTimeoutMs(1_000)));
        cluster.releaseInitialHold();

        if (random.nextInt(3) == 0) {
            cluster.runCommand(Commands.createReshard("pin", "10%..30%", 0, chunkCounts.length - 1));
        }
        waitUntilSettled(cluster, before);
        before = Sample.takeSample(cluster);
        if (random.nextBoolean()) {
            cluster.shards.deadServers.add(FIRST_SERVER + random.nextInt(serverCount));
        }
        if (random.nextBoolean()) {
            cluster.runSuccessfully(Commands.createNodeChange(
                    "add",
                    ChangeNodeCommand.newBuilder()
                            .setNode(Specs.createNode(99, NodeRole.NODE_ROLE_SERVER).toBuilder()
                                    .setHost("new")
                                    .setZone("zone-0"))));
        }
        cluster.stepDown();

        waitUntilSettled(cluster, before);
    }

    /** The cluster must stop changing, and then be balanced or name what blocks it. */
    private void waitUntilSettled(CoordinatorCluster cluster, Sample before) {
        long deadlineMs = cluster.scheduler.getNowMs() + TIMEOUT_MS;
        long version = -1;
        for (long changedMs = cluster.scheduler.getNowMs(); cluster.scheduler.getNowMs() - changedMs < QUIET_MS; ) {
            cluster.scheduler.runFor(100);
            long latestVersion = cluster.getView().getMapVersion()
                    + cluster.getView().getTopology().getVersion();
            changedMs = latestVersion == version ? changedMs : cluster.scheduler.getNowMs();
            version = latestVersion;
            assertThat(changedMs).as("the time of the latest change").isLessThan(deadlineMs);
            // A dead server writes nothing, although the fake counts its shards' rows on it.
            cluster.shards.diskBytesByServer.forEach((server, diskBytes) -> assertThat(
                            cluster.shards.deadServers.contains(server) ? 0 : cluster.shards.getStoredBytes(server))
                    .as("the bytes on server %d", server)
                    .isLessThan(diskBytes));
        }
        countMovedBytes(cluster, before);
        StatusReply status = cluster.getStatus();
        List<String> work = Stream.concat(
                        status.getPendingReplicaWorkList().stream(), status.getPendingChunkWorkList().stream())
                .toList();
        assertThat(work).allMatch(text -> text.contains("room") || text.contains("is free for"));
        assertThat(status.getBalanced() || !work.isEmpty() || status.getUnavailableShardCount() > 0)
                .as("%s", status)
                .isTrue();
        assertThat(status.getActiveJobsList()).isEmpty();
        if (status.getBalanced()) {
            assertSpreadOverZones(cluster);
        }
    }

    private static void assertSpreadOverZones(CoordinatorCluster cluster) {
        Topology topology = cluster.getView().getTopology();
        Map<Integer, String> zones = topology.getNodesList().stream()
                .filter(node -> node.getId() >= FIRST_SERVER && !cluster.shards.deadServers.contains(node.getId()))
                .collect(Collectors.toMap(NodeInfo::getId, NodeInfo::getZone));
        long expectedCount = Math.min(3, zones.values().stream().distinct().count());
        assertThat(topology.getShardsList())
                .allMatch(shard -> shard.getReplicasList().stream()
                                .map(zones::get)
                                .distinct()
                                .count()
                        == expectedCount);
    }
}
