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

/** The only coordinator loses its disk, and is bootstrapped again beside three servers. */
class LostCoordinatorsTest {
    /** A backup cuts the shards of the coordinator's topology. */
    @Test
    void coordinatorKnowsAShardThatTheClusterFileLacks() {
        Simulation simulation = startSimulation(1, 3);
        SimulatedCluster cluster = simulation.getCluster();
        Command addShard = Command.newBuilder()
                .setId("add")
                .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                .build();
        simulation.requireOutcome(addShard, OUTCOME_STATUS_OK);

        SimulatedNode coordinator = bootstrapAgain(simulation);

        assertThat(cluster.getNode(2).getTopology().getShardsCount()).isEqualTo(2);
        KnownBugs.expectFailure(
                "bootstrap-1",
                () -> assertThat(coordinator.getTopology().getShardsCount()).isEqualTo(2));
    }

    @Test
    void serverThatIsEmptiedAfterTheBootstrapCatchesUp() {
        Simulation simulation = startSimulation(1, 3);
        bootstrapAgain(simulation);
        SimulatedNode server = simulation.getCluster().getNode(4);

        emptyDisk(simulation, server);
        server.start();
        simulation.getScheduler().runFor(20_000);

        assertThat(simulation.getCluster().findShardLeader(0)).isPresent();
        KnownBugs.expectFailure(
                "bootstrap-2",
                () -> assertThat(server.isRecovered(
                                simulation.getCluster().getNode(2).getTopology()))
                        .isTrue());
    }

    private static Simulation startSimulation(int shardCount, int replicaCount) {
        ClusterShape shape = new ClusterShape(
                1, 3, shardCount, replicaCount, 16, shardCount, 8, true, 256, 4096, RaftOptions.DEFAULT);
        Simulation simulation = new Simulation(1, shape, RuleSet.PRODUCTION, 1);
        simulation.startCluster();
        return simulation;
    }

    /** Returns the coordinator. */
    private static SimulatedNode bootstrapAgain(Simulation simulation) {
        SimulatedCluster cluster = simulation.getCluster();
        simulation.getScheduler().runFor(20_000);
        cluster.allowRollback();
        emptyDisk(simulation, cluster.getNode(1));
        cluster.getNode(1).startWithBootstrap();
        simulation.getScheduler().runFor(20_000);
        return cluster.getNode(1);
    }

    private static void emptyDisk(Simulation simulation, SimulatedNode node) {
        node.replaceDisk(new FakeDisk(simulation.getScheduler()));
        // In the simulator a message outlives its sender's connection.
        simulation.getScheduler().runFor(1_000);
    }
}
