package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operations and faults that involve the commit witnesses of a cluster's only shard. */
class CommitWitnessFaultTest {
    private Simulation simulation;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void removedWitnessesMayBeShutDownBesideADeadReplica(long seed) {
        startCluster(seed, 7);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        List<SimulatedNode> witnesses = listWitnesses();
        getFollower().getProcess().powerOff();
        simulation.getScheduler().runFor(3_000 + 250 * seed);

        simulation.requireOutcome(
                Commands.createNodeChange(
                        "remove",
                        ChangeNodeCommand.newBuilder()
                                .setRemove(witnesses.get(0).getInfo().getName())
                                .addMoreRemoved(witnesses.get(1).getInfo().getName())),
                OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "both witnesses have left", () -> cluster.getMembers().stream().noneMatch(witnesses::contains));
        NodeFaults.powerOff(witnesses);

        requireService();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 7})
    void shardOutlivesAReplicaAndEveryWitnessThatFailOneAfterAnother(int serverCount) {
        startCluster(1, serverCount);
        getFollower().getProcess().powerOff();

        for (int failureCount = 0; failureCount < serverCount - 4; failureCount++) {
            listWitnesses().get(0).getProcess().powerOff();
            simulation.getScheduler().runFor(5_000);
        }
        assertThat(listWitnesses()).isEmpty();
        List<Integer> replicas = cluster.getTopology().getShards(0).getReplicasList();
        NodeFaults.powerOff(cluster.getMembers().stream()
                .filter(node -> node.isRunning() && !node.isCoordinator() && !replicas.contains(node.getId()))
                .toList());

        requireService();
    }

    private void startCluster(long seed, int serverCount) {
        simulation = new Simulation(seed, ClusterShape.createStopped(serverCount, 1, 4, 1, 4), RuleSet.PRODUCTION, 8);
        cluster = simulation.getCluster();
        simulation.startCluster();
        simulation.waitUntil(
                "the shard has commit witnesses", () -> listWitnesses().size() == 2);
        requireService();
    }

    private void requireService() {
        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
        assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
    }

    private List<SimulatedNode> listWitnesses() {
        return cluster.findShardLeader(0).stream()
                .flatMap(leader -> leader.getRaftHost().getCommitWitnesses(0).stream())
                .map(cluster::getNode)
                .toList();
    }

    private SimulatedNode getFollower() {
        SimulatedNode leader = cluster.findShardLeader(0).orElseThrow();
        return cluster.getTopology().getShards(0).getReplicasList().stream()
                .map(cluster::getNode)
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow();
    }
}
