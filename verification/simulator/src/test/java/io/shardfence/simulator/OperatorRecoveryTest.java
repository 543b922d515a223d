package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Failures beyond the promised limits, from which only an operator can recover. */
class OperatorRecoveryTest {
    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(4, 4, 16, 1, 8), RuleSet.PRODUCTION, 32);
    private final SimulatedCluster cluster = simulation.getCluster();

    @Test
    void shardWhoseFounderIsLostIsNamedAndFormsAfterTrustingDisks() {
        simulation.startCluster();
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> message.getRaft().getMessagesList().stream()
                        .noneMatch(raft -> raft.getGroup() == 4
                                && cluster.getMembers().stream().allMatch(SimulatedNode::isRunning)));
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId("add")
                        .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                        .build(),
                OUTCOME_STATUS_OK);
        SimulatedNode founder =
                cluster.getNode(cluster.getTopology().getShards(4).getReplicas(0));
        founder.retire();
        String name = founder.getInfo().getName();
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId("remove")
                        .setChangeNode(ChangeNodeCommand.newBuilder().setRemove(name))
                        .build(),
                OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(10_000);

        assertThat(simulation.readStatus().getIdleReason())
                .contains("shard 4 cannot form without " + name, "recover --trust-disks");

        cluster.getMembers().stream()
                .filter(SimulatedNode::isRunning)
                .forEach(node -> node.getRaftHost().trustDisks());
        simulation.waitUntil("the founder has left", () -> !cluster.getMembers().contains(founder));
        assertThat(simulation.readStatus().getServingShardCount()).isEqualTo(5);
    }
}
