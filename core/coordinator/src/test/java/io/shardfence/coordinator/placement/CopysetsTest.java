package io.shardfence.coordinator.placement;

import static io.shardfence.coordinator.fixture.FullClusters.FIRST_SERVER;
import static io.shardfence.coordinator.fixture.FullClusters.SHARD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Copysets;
import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Repair, removal and growth with ten shards for each server, in three zones. Other sizes: -Dshardfence.copysets.servers=N. */
class CopysetsTest {
    private static final int SERVER_COUNT = Integer.getInteger("shardfence.copysets.servers", 30);
    private static final int CHANGED_SERVER_COUNT = SERVER_COUNT / 10;
    private static final double MAX_MEAN_COPYSET_COUNT = 13;
    private static final long TIMEOUT_MS = 600_000;

    /** Bytes count on each replica. {@code sourceCount} counts the preferred leaders of the moved shards. */
    private record Result(
            int sourceCount,
            int recipientCount,
            double copiedReplicas,
            double replicasOfMovedChunks,
            double meanCopysetCount,
            int maxCopysetCount,
            int minReplicaCount,
            int maxReplicaCount) {
        double getMovedReplicas() {
            return copiedReplicas + replicasOfMovedChunks;
        }
    }

    @Test
    void deadServerIsRebuiltOnManyRecipientsFromManySources() {
        CoordinatorCluster cluster = createCluster(Defaults.SHARDS_PER_SERVER);
        long lostCount = cluster.countReplicas(FIRST_SERVER);

        Result result = measureChange("repair", cluster, changed -> killServer(changed, FIRST_SERVER));

        assertThat(result.recipientCount()).isGreaterThanOrEqualTo(Math.min(30, SERVER_COUNT / 3 - 1));
        assertThat(result.sourceCount()).isGreaterThanOrEqualTo(10);
        assertThat(result.copiedReplicas()).isEqualTo((double) lostCount);
        assertThat(result.meanCopysetCount()).isLessThanOrEqualTo(11);
    }

    @Test
    void addedServersAreFilledByReplicaMoves() {
        CoordinatorCluster cluster = createCluster(Defaults.SHARDS_PER_SERVER);

        Result result = measureChange("growth", cluster, changed -> addServers(changed, 0, CHANGED_SERVER_COUNT));

        double requiredCount = 30.0 * SERVER_COUNT * CHANGED_SERVER_COUNT / (SERVER_COUNT + CHANGED_SERVER_COUNT);
        assertThat(result.getMovedReplicas()).isLessThanOrEqualTo(1.1 * requiredCount);
        assertThat(result.maxReplicaCount() - result.minReplicaCount()).isLessThanOrEqualTo(1);
        assertThat(result.meanCopysetCount()).isLessThanOrEqualTo(MAX_MEAN_COPYSET_COUNT);
    }

    @Test
    void removedServersAreCopiedOnce() {
        CoordinatorCluster cluster = createCluster(Defaults.SHARDS_PER_SERVER);
        List<Integer> servers = IntStream.range(FIRST_SERVER, FIRST_SERVER + CHANGED_SERVER_COUNT)
                .map(server -> FIRST_SERVER + (server - FIRST_SERVER) * 7)
                .boxed()
                .toList();
        List<String> names = servers.stream().map(server -> "node-" + server).toList();
        long leavingCount = servers.stream().mapToLong(cluster::countReplicas).sum();

        Result result = measureChange(
                "removal",
                cluster,
                changed -> changed.runSuccessfully(Commands.createNodeChange(
                        "remove",
                        ChangeNodeCommand.newBuilder()
                                .setRemove(names.get(0))
                                .addAllMoreRemoved(names.subList(1, names.size())))));

        assertThat(result.getMovedReplicas()).isLessThanOrEqualTo(1.1 * leavingCount);
        assertThat(result.meanCopysetCount()).isLessThanOrEqualTo(MAX_MEAN_COPYSET_COUNT);
    }

    @Test
    void copysetsStayBoundedWhileServersFailAndAreAdded() {
        CoordinatorCluster cluster = createCluster(Defaults.SHARDS_PER_SERVER);
        for (int round = 0; round < 4; round++) {
            int index = round;
            measureChange("repair " + round, cluster, changed -> killServer(changed, FIRST_SERVER + 4 * index));
            Result result = measureChange("growth " + round, cluster, changed -> addServers(changed, index, 1));

            assertThat(result.meanCopysetCount()).isLessThanOrEqualTo(MAX_MEAN_COPYSET_COUNT + 1);
        }
    }

    @Test
    void oneCommandGivesAClusterTenShardsForEachServer() {
        CoordinatorCluster cluster = createCluster(1);

        Result result = measureChange(
                "shard add",
                cluster,
                changed -> changed.runSuccessfully(Command.newBuilder()
                        .setId("add")
                        .setAddShards(AddShardsCommand.newBuilder().setCount(9 * SERVER_COUNT))
                        .build()));

        assertThat(result.copiedReplicas()).isZero();
        assertThat(result.replicasOfMovedChunks()).isLessThanOrEqualTo(1.01 * 0.9 * 3 * SERVER_COUNT);
        assertThat(result.meanCopysetCount()).isLessThanOrEqualTo(MAX_MEAN_COPYSET_COUNT);
    }

    private static CoordinatorCluster createCluster(int shardsPerServer) {
        CoordinatorCluster cluster = FullClusters.createCluster(SERVER_COUNT, shardsPerServer * SERVER_COUNT, 3, 0.6);
        cluster.shards.rebuildDurationMs = 500;
        return cluster;
    }

    private static void killServer(CoordinatorCluster cluster, int server) {
        cluster.shards.deadServers.add(server);
        cluster.scheduler.runFor(FullClusters.REPAIR_TIMEOUT_MS);
    }

    private static void addServers(CoordinatorCluster cluster, int firstIndex, int count) {
        List<NodeInfo> nodes = new ArrayList<>();
        for (int index = firstIndex; index < firstIndex + count; index++) {
            int id = FIRST_SERVER + SERVER_COUNT + index;
            cluster.shards.diskBytesByServer.put(id, cluster.shards.diskBytesByServer.get(FIRST_SERVER));
            nodes.add(Specs.createNode(id, NodeRole.NODE_ROLE_SERVER).toBuilder()
                    .setZone("zone-" + id % 3)
                    .build());
        }
        cluster.runSuccessfully(Commands.createNodeChange(
                "add-" + firstIndex,
                ChangeNodeCommand.newBuilder().setNode(nodes.get(0)).addAllMoreNodes(nodes.subList(1, count))));
    }

    private static Result measureChange(String name, CoordinatorCluster cluster, Consumer<CoordinatorCluster> change) {
        Topology before = cluster.getView().getTopology();
        long rebuiltBytes = cluster.shards.getRebuiltBytes();
        long chunkBytes = cluster.getStatus().getBytesMoved();
        change.accept(cluster);
        long deadlineMs = cluster.scheduler.getNowMs() + TIMEOUT_MS;
        do {
            assertThat(cluster.scheduler.getNowMs()).isLessThan(deadlineMs);
            cluster.scheduler.runFor(4_000);
        } while (!cluster.getStatus().getBalanced());

        Topology after = cluster.getView().getTopology();
        assertThat(after.getShardsList()).noneMatch(Topologies::isChangingReplicas);
        Set<Integer> sources = new TreeSet<>();
        Set<Integer> recipients = new TreeSet<>();
        for (ShardInfo shard : before.getShardsList()) {
            List<Integer> added = new ArrayList<>(after.getShards(shard.getId()).getReplicasList());
            added.removeAll(shard.getReplicasList());
            recipients.addAll(added);
            shard.getTargetReplicasList().stream()
                    .filter(server -> !added.isEmpty() && !cluster.shards.deadServers.contains(server))
                    .findFirst()
                    .ifPresent(sources::add);
        }
        List<Integer> servers = new ArrayList<>(Membership.getMembers(after, NodeRole.NODE_ROLE_SERVER));
        servers.removeAll(cluster.shards.deadServers);
        List<List<Integer>> copysets = after.getShardsList().stream()
                .map(shard -> Copysets.toCopyset(shard.getReplicasList()))
                .distinct()
                .toList();
        assertThat(copysets).allMatch(servers::containsAll);
        IntSummaryStatistics copysetCounts = servers.stream()
                .mapToInt(server -> (int) copysets.stream()
                        .filter(copyset -> copyset.contains(server))
                        .count())
                .summaryStatistics();
        IntSummaryStatistics replicaCounts = servers.stream()
                .mapToInt(server -> (int) cluster.countReplicas(server))
                .summaryStatistics();
        Result result = new Result(
                sources.size(),
                recipients.size(),
                (double) (cluster.shards.getRebuiltBytes() - rebuiltBytes) / SHARD_BYTES,
                3.0 * (double) (cluster.getStatus().getBytesMoved() - chunkBytes) / SHARD_BYTES,
                copysetCounts.getAverage(),
                copysetCounts.getMax(),
                replicaCounts.getMin(),
                replicaCounts.getMax());
        System.out.println(name + ": " + result);
        return result;
    }
}
