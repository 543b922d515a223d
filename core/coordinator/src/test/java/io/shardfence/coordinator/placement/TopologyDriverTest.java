package io.shardfence.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.ShardInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopologyDriverTest {
    private final CoordinatorCluster cluster = new CoordinatorCluster(
            Specs.createSpec(4, IntStream.range(0, 24).map(shard -> 5).toArray()));

    @Test
    void deadServerIsReplacedAfterTimeoutUnderHoldAndShortTerms() {
        cluster.runSuccessfully(
                Commands.createSettingsUpdate("timeout", Settings.newBuilder().setRepairTimeoutMs(10_000)));
        cluster.shards.deadServers.add(4);
        for (int term = 0; term < 3; term++) {
            cluster.scheduler.runFor(3_000);
            cluster.stepDown();
        }
        assertThat(cluster.countReplicas(4)).isEqualTo(18);
        cluster.scheduler.runFor(5_000);
        assertThat(cluster.countReplicas(4)).isLessThan(18);
        cluster.waitUntil(() -> cluster.countReplicas(4) == 0);
        cluster.releaseInitialHold();

        cluster.waitUntil(() -> IntStream.of(5, 6, 7).allMatch(server -> cluster.countLeaders(server) == 8));
        cluster.shards.deadServers.clear();
        cluster.waitUntil(() -> IntStream.of(4, 5, 6, 7)
                .allMatch(server -> cluster.countReplicas(server) == 18 && cluster.countLeaders(server) == 6));
        assertThat(cluster.getView().getMapVersion()).isZero();
    }

    @Test
    void isolationOfCoordinatorsFromServersReplacesNothing() {
        long version = cluster.getView().getTopology().getVersion();
        cluster.network.isolateNodes(List.of(1, 2, 3));
        cluster.scheduler.runFor(100_000);
        cluster.shards.deadServers.add(4);
        cluster.network.unblockAllLinks();
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.getView().getTopology().getVersion()).isEqualTo(version);
    }

    @Test
    void replacedServerLeavesOnceItHostsNothing() {
        cluster.releaseInitialHold();

        ChangeNodeCommand.Builder change = ChangeNodeCommand.newBuilder()
                .setRemove("node-4")
                .setNode(Specs.createNode(99, NodeRole.NODE_ROLE_SERVER));
        assertThat(cluster.runCommand(Commands.createNodeChange("replace", change))
                        .getOutcome()
                        .getNodeId())
                .isEqualTo(8);
        cluster.waitUntil(() -> !getNodeIds().contains(4));
        assertThat(cluster.countReplicas(4)).isZero();
        cluster.waitUntil(() -> cluster.countReplicas(8) == 18);
    }

    /** The model's race stale-convergence-counts. */
    @Test
    void convergenceToEarlierTargetsReleasesNoReplica() {
        cluster.releaseInitialHold();

        cluster.shards.maxConvergedVersion = cluster.getView().getTopology().getVersion();

        cluster.runSuccessfully(Commands.createNodeChange(
                "remove", ChangeNodeCommand.newBuilder().setRemove("node-4")));
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.getView().getTopology().getShardsList())
                .filteredOn(shard -> shard.getReplicasList().contains(4))
                .hasSize(18)
                .anyMatch(Topologies::isChangingReplicas);
        cluster.shards.maxConvergedVersion = Long.MAX_VALUE;
        cluster.waitUntil(() -> !getNodeIds().contains(4));
    }

    @Test
    void leadingCoordinatorCanBeReplaced() {
        int previous = cluster.findLeader();
        cluster.runSuccessfully(Commands.createNodeChange(
                "replace",
                ChangeNodeCommand.newBuilder()
                        .setRemove("node-" + previous)
                        .setNode(Specs.createNode(8, NodeRole.NODE_ROLE_COORDINATOR))));
        cluster.startCoordinator(8, false);
        cluster.waitUntil(() -> !getNodeIds().contains(previous));
        cluster.crashCoordinator(previous);
        cluster.crashCoordinator(previous % 3 + 1);
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> cluster.getView(8).getHolds().isEmpty());
    }

    @Test
    void addedShardsFormAndReceiveChunks() {
        Outcome outcome = cluster.runCommand(Command.newBuilder()
                        .setId("add")
                        .setAddShards(AddShardsCommand.newBuilder().setCount(6))
                        .build())
                .getOutcome();
        assertThat(outcome.getShardsList()).containsExactly(24, 25, 26, 27, 28, 29);
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        assertThat(cluster.getChunkCounts()).containsOnly(4);
    }

    @Test
    void addedShardsAvoidSilentServers() {
        Command add = Command.newBuilder()
                .setId("add")
                .setAddShards(AddShardsCommand.newBuilder().setCount(4))
                .build();
        cluster.shards.deadServers.addAll(List.of(4, 5));
        cluster.scheduler.runFor(3_000);
        assertThat(cluster.runCommand(add).getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
        cluster.shards.deadServers.remove(5);
        cluster.scheduler.runFor(1_000);
        cluster.runSuccessfully(add);
        assertThat(getShards().subList(24, 28))
                .noneMatch(shard -> shard.getReplicasList().contains(4));
    }

    @Test
    void unsafeNodeChangesAreRejected() {
        cluster.runSuccessfully(Commands.createNodeChange(
                "remove", ChangeNodeCommand.newBuilder().setRemove("node-4")));
        NodeInfo server = Specs.createNode(5, NodeRole.NODE_ROLE_SERVER);
        assertThat(getRefusal("too-few", ChangeNodeCommand.newBuilder().setRemove("node-5")))
                .contains("only 2 servers");
        assertThat(getRefusal("unknown", ChangeNodeCommand.newBuilder().setRemove("absent")))
                .contains("does not exist");
        assertThat(getRefusal("name", ChangeNodeCommand.newBuilder().setNode(server)))
                .contains("is in use");
        assertThat(getRefusal(
                        "address",
                        ChangeNodeCommand.newBuilder()
                                .setNode(server.toBuilder().setName("new"))))
                .contains("overlap");
        assertThat(getRefusal(
                        "role",
                        ChangeNodeCommand.newBuilder().setRemove("node-1").setNode(server)))
                .contains("another role");
    }

    private String getRefusal(String id, ChangeNodeCommand.Builder change) {
        return cluster.runCommand(Commands.createNodeChange(id, change))
                .getOutcome()
                .getReason();
    }

    private List<Integer> getNodeIds() {
        return cluster.getView().getTopology().getNodesList().stream()
                .map(NodeInfo::getId)
                .toList();
    }

    private List<ShardInfo> getShards() {
        return cluster.getView().getTopology().getShardsList();
    }
}
