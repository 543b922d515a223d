package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** The only coordinator loses its disk, and is bootstrapped again beside three servers that have kept theirs. */
class LostCoordinatorsTest {
    private final Simulation simulation = new Simulation(
            1, new ClusterShape(1, 3, 1, 3, 16, 1, 8, true, 256, 4096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();

    /** A backup cuts the shards of the coordinator's topology. */
    @Test
    void coordinatorKnowsAShardThatTheClusterFileLacks() {
        simulation.startCluster();
        Command addShard = Command.newBuilder()
                .setId("add")
                .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                .build();
        simulation.requireOutcome(addShard, OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(20_000);
        cluster.allowRollback();
        SimulatedNode coordinator = cluster.getNode(1);

        coordinator.replaceDisk(new FakeDisk(simulation.getScheduler()));
        simulation.getScheduler().runFor(1_000);
        coordinator.startWithBootstrap();
        simulation.getScheduler().runFor(20_000);

        assertThat(cluster.findCoordinatorLeader()).isPresent();
        assertThat(cluster.getNode(2).getTopology().getShardsCount()).isEqualTo(2);
        KnownBugs.expectFailure(
                "bootstrap-1",
                () -> assertThat(coordinator.getTopology().getShardsCount()).isEqualTo(2));
    }
}
