package io.shardfence.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.GroupProblem;
import io.shardfence.protocol.wire.NodePlanReply;
import io.shardfence.protocol.wire.PlacementRule;
import io.shardfence.protocol.wire.Settings;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HealingTest {
    @Test
    void replicasSpreadOverHostsAgainAfterAHostReturns() {
        ClusterSpec.Builder spec =
                Specs.createSpec(6, IntStream.range(0, 12).map(shard -> 1).toArray());
        spec.getTopologyBuilder()
                .getNodesBuilderList()
                .forEach(node -> node.setHost("host-" + node.getId() % 3).setZone(""));
        CoordinatorCluster cluster = new CoordinatorCluster(spec);
        cluster.runSuccessfully(
                Commands.createSettingsUpdate("timeout", Settings.newBuilder().setRepairTimeoutMs(1_000)));
        cluster.shards.deadServers.addAll(List.of(6, 9));
        cluster.waitUntil(() -> countHosts(cluster).allMatch(count -> count == 2));

        cluster.shards.deadServers.clear();
        cluster.releaseInitialHold();

        cluster.scheduler.runFor(600);
        cluster.waitUntilBalanced();

        assertThat(countHosts(cluster)).containsOnly(3L);
    }

    @Test
    void clusterIsNotBalancedWhileReplicasMove() {
        CoordinatorCluster cluster = new CoordinatorCluster(Specs.createSpec(4, 1, 1, 1, 1));
        cluster.releaseInitialHold();

        cluster.waitUntilBalanced();
        cluster.shards.maxConvergedVersion = cluster.getView().getTopology().getVersion();

        cluster.runSuccessfully(Commands.createNodeChange(
                "remove", ChangeNodeCommand.newBuilder().setRemove("node-4")));

        assertThat(cluster.getStatus().getBalanced()).isFalse();
        cluster.scheduler.runFor(2_000);
        assertThat(cluster.getStatus().getPendingReplicaWorkList())
                .containsExactly("3 shards are moving a replica or a leader");
    }

    @Test
    void dryRunOfARemovalPredictsEachServersReplicas() {
        CoordinatorCluster cluster = new CoordinatorCluster(
                Specs.createSpec(6, IntStream.range(0, 70).map(shard -> 1).toArray()));
        cluster.releaseInitialHold();

        cluster.waitUntilBalanced();
        ChangeNodeCommand.Builder removal = ChangeNodeCommand.newBuilder().setRemove("node-4");

        NodePlanReply plan = cluster.runRequest(AdminRequest.newBuilder().setNodePlan(removal))
                .getNodePlan();
        cluster.runSuccessfully(Commands.createNodeChange("remove", removal));
        cluster.waitUntilBalanced();

        assertThat(plan.getReplicaMoveCount()).isGreaterThanOrEqualTo(35);
        assertThat(plan.getServersList())
                .isNotEmpty()
                .allSatisfy(server -> assertThat(cluster.getView().getTopology().getShardsList())
                        .filteredOn(shard -> shard.getReplicasList().stream()
                                .anyMatch(node -> server.getName().equals("node-" + node)))
                        .hasSize(server.getPlannedReplicaCount()));
    }

    @Test
    void chunksReturnToTheirRuleAfterAnAbortedDrain() {
        CoordinatorCluster cluster =
                new CoordinatorCluster(Specs.createSpec(3, 20, 20, 20, 20).setMaxConcurrentMoves(1));
        cluster.runSuccessfully(Commands.createReshard("pin", "0%..50%", 0));
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        cluster.runSuccessfully(Commands.createDrain("drain", 0));
        cluster.waitUntil(() -> cluster.getView().getChunkCount(0) <= 20);
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.runSuccessfully(Commands.createAbort("abort", "drain"));
        assertThat(cluster.getStatus().getPendingChunkWorkList())
                .singleElement()
                .asString()
                .startsWith("rule pin has chunks on shard");

        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.waitUntilBalanced();

        assertThat(IntStream.range(0, 40).map(cluster.getView()::getOwner)).containsOnly(0);
    }

    @Test
    void chunkReturnsToItsRuleAfterAMoveThatOutlastedTheDrain() {
        CoordinatorCluster cluster =
                new CoordinatorCluster(Specs.createSpec(3, 20, 20, 20, 20).setMaxConcurrentMoves(1));
        cluster.runSuccessfully(Commands.createReshard("pin", "0%..50%", 0));
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        cluster.runSuccessfully(Commands.createDrain("drain", 0));
        cluster.waitUntil(() -> cluster.getView().getChunkCount(0) < 40);
        cluster.shards.catchesUp = false;
        cluster.shards.awaitsCredit = true;
        cluster.runSuccessfully(
                Commands.createSettingsUpdate("moves", Settings.newBuilder().setMaxConcurrentMoves(250)));
        int chunk = IntStream.range(0, 40)
                .filter(index -> cluster.getView().getOwner(index) != 0)
                .findFirst()
                .orElseThrow();
        int owner = cluster.getView().getOwner(chunk);
        int hottestChunk = IntStream.range(40, 80)
                .filter(index -> cluster.getView().getOwner(index) == owner)
                .findFirst()
                .orElseThrow();
        cluster.shards.operationRatesByChunk.put(hottestChunk, 20_000L);
        cluster.shards.operationRatesByChunk.put(chunk, 15_000L);
        cluster.waitUntil(() -> cluster.shards.getOutgoingCopies(owner).stream()
                .anyMatch(copy -> copy.getRangesList().stream().anyMatch(range -> range.getStart() == chunk)));
        cluster.runSuccessfully(Commands.createAbort("abort", "drain"));
        cluster.getStatus();

        cluster.shards.operationRatesByChunk.clear();
        cluster.shards.catchesUp = true;
        cluster.waitUntilBalanced();

        assertThat(IntStream.range(0, 40).map(cluster.getView()::getOwner)).containsOnly(0);
    }

    @Test
    void dryRunOfADrainNamesItsRuleAndTheRetiredShardIsNoProblem() {
        ClusterSpec.Builder spec = Specs.createSpec(3, 20, 20, 20);
        spec.getTopologyBuilder().addWitnessShards(0);
        CoordinatorCluster cluster = new CoordinatorCluster(spec);
        cluster.runSuccessfully(Commands.createReshard("pin", "0%..75%", 1, 2));
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        Command drain = Commands.createDrain("drain", 2);

        PlacementRule rule = cluster.runRequest(AdminRequest.newBuilder().setPlan(drain))
                .getPlan()
                .getRules(0);
        cluster.runSuccessfully(drain);
        cluster.waitUntilCommitted("drain");

        assertThat(rule.getId()).isEqualTo("pin");
        assertThat(rule.getShardsList()).containsExactly(1);
        cluster.shards.deadServers.add(4);
        cluster.scheduler.runFor(5_000);
        assertThat(cluster.getStatus().getProblemsList())
                .extracting(GroupProblem::getGroup)
                .containsExactly("shard 0", "shard 1");
    }

    @Test
    void statusNamesARuleThatADrainHasLeftWithTooFewShards() {
        CoordinatorCluster cluster = new CoordinatorCluster(20, 20, 20, 20, 20);
        cluster.runSuccessfully(Commands.createReshard("pin", "0%..100%", 3, 4));
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        assertThat(cluster.getStatus().getPlacementWarningsList()).isEmpty();

        cluster.runSuccessfully(Commands.createDrain("drain", 4));
        cluster.waitUntilCommitted("drain");

        assertThat(cluster.getStatus().getPlacementWarningsList())
                .singleElement()
                .asString()
                .startsWith("rule pin keeps 4.0 times the mean");
    }

    /** Each shard's report is up to a second old, and each chunk's size is an estimate with an error of 6%. */
    @Test
    void importOfEvenlyHashedKeysMovesNothing() {
        CoordinatorCluster cluster =
                new CoordinatorCluster(IntStream.range(0, 9).map(shard -> 128).toArray());
        cluster.releaseInitialHold();
        Random random = new Random(1);
        double[] errors = IntStream.range(0, 9 * 128)
                .mapToDouble(chunk -> 1 + 0.06 * random.nextGaussian())
                .toArray();

        for (int step = 1; step <= 309; step++) {
            long chunkBytes = 20_000L * Math.min(step, 300);
            int firstChunk = 128 * (step % 9);
            IntStream.range(firstChunk, firstChunk + 128)
                    .forEach(chunk ->
                            cluster.shards.bytesByChunk.put(chunk, (long) (errors[chunk] * (double) chunkBytes)));
            cluster.scheduler.runFor(100);
        }
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.getView().getMovesCommitted()).isZero();
        assertThat(cluster.getStatus().getBalanced()).isTrue();
    }

    /** Node n is on host n % 3. */
    private static LongStream countHosts(CoordinatorCluster cluster) {
        return cluster.getView().getTopology().getShardsList().stream()
                .mapToLong(shard -> shard.getReplicasList().stream()
                        .map(node -> node % 3)
                        .distinct()
                        .count());
    }
}
