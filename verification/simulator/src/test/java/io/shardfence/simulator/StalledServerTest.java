package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that still sends heartbeats, but can act on nothing. */
class StalledServerTest {
    private static final int KEY_COUNT = 100;
    private static final long FAULT_DURATION_MS = 100 * Simulation.PROGRESS_TIMEOUT_MS;

    private Simulation simulation = createSimulation(5);
    private SimulatedCluster cluster = simulation.getCluster();

    private enum Fault {
        DISK_HANG,
        INPUT_LOSS
    }

    @ParameterizedTest
    @EnumSource
    void replicasAreRebuiltElsewhereAfterTheRepairTimeout(Fault fault) {
        SimulatedNode server = beginFault(fault, 30_000);

        simulation.getScheduler().runFor(20_000);
        assertThat(cluster.getTopology().getShardsList()).allMatch(shard -> shard.getReplicasCount() == 3);
        assertThat(hasReplica(server)).isTrue();

        simulation.waitUntil("the server has no replica", () -> !hasReplica(server));
        simulation.waitWhile(() -> Quiescence.findPendingWork(simulation, List.of(server.getId())));
        simulation.checkHistory();
    }

    @ParameterizedTest
    @EnumSource
    void removalOfAnotherServerEndsBeforeTheRepairTimeout(Fault fault) {
        SimulatedNode stalled = beginFault(fault, FAULT_DURATION_MS);
        SimulatedNode leaving =
                cluster.getNode(cluster.getTopology().getShards(0).getReplicas(1));
        simulation.getScheduler().runFor(5_000);

        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.requireOutcome(
                Commands.createNodeChange(
                        "remove",
                        ChangeNodeCommand.newBuilder()
                                .setRemove(leaving.getInfo().getName())),
                OUTCOME_STATUS_OK);

        simulation.waitUntil("the leaving server has no replica", () -> !hasReplica(leaving));
        assertThat(hasReplica(stalled)).isTrue();
    }

    @Test
    void diskThatHangsWhileNobodyWritesIsRepaired() {
        SimulatedNode server = startCluster(30_000);
        simulation.getScheduler().runFor(60_000);

        NodeFaults.stallDisk(server, FAULT_DURATION_MS);

        simulation.waitUntil("the server has no replica", () -> !hasReplica(server));
    }

    @Test
    void serverThatReachesOnlyTheCoordinatorsIsRepaired() {
        long repairTimeoutMs = 30_000;
        SimulatedNode server = startCluster(repairTimeoutMs);
        for (SimulatedNode peer : cluster.getMembers()) {
            if (!peer.isCoordinator() && peer != server) {
                cluster.getNetwork()
                        .addFilter((sender, receiver, lane, message) ->
                                !(sender == server.getId() && receiver == peer.getId())
                                        && !(sender == peer.getId() && receiver == server.getId()));
            }
        }
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.getScheduler().runFor(repairTimeoutMs / 2);
        assertThat(simulation.readStatus().getProblemsList()).isNotEmpty();

        simulation.getScheduler().runFor(10 * repairTimeoutMs);

        assertThat(hasReplica(server)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serverWithOneWayLinksGetsNoReplicaUntilTheyHeal(boolean canSend) {
        SimulatedNode server = startCluster(10_000);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        for (SimulatedNode peer : listServers()) {
            if (peer != server) {
                cluster.getNetwork().blockLink((canSend ? peer : server).getId(), (canSend ? server : peer).getId());
            }
        }

        simulation.waitUntil("the server has no replica", () -> !hasReplica(server));
        for (int second = 0; second < 120; second++) {
            simulation.getScheduler().runFor(1_000);
            assertThat(hasReplica(server)).isFalse();
        }

        cluster.getNetwork().unblockAllLinks();
        simulation.waitUntil("the server has a replica", () -> hasReplica(server));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatReachesNoPeerIsRepairedWhileItsServerKeepsTheOthers(boolean isOneWay) {
        startCluster(30_000);
        List<Integer> replicas = cluster.getTopology().getShards(0).getReplicasList();
        SimulatedNode server = cluster.getNode(replicas.get(2));
        for (int peer : replicas.subList(0, 2)) {
            cluster.getNetwork().blockLink(peer, server.getId());
            if (!isOneWay) {
                cluster.getNetwork().blockLink(server.getId(), peer);
            }
        }
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.getScheduler().runFor(15_000);
        assertThat(cluster.getTopology().getShards(0).getReplicasList()).isEqualTo(replicas);

        simulation.waitUntil(
                "shard 0 has another replica",
                () -> !cluster.getTopology().getShards(0).getReplicasList().contains(server.getId()));

        assertThat(cluster.getTopology().getShards(0).getReplicasList()).hasSize(3);
        assertThat(hasReplica(server)).isTrue();
        simulation.checkHistory();
    }

    /** With five servers the leader also loses its commit witnesses, and so its leadership. See journal/bugs/partition-1.md. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void shardWhoseLeaderReachesOnlyOneFollowerGetsASpare(int serverCount) {
        List<Integer> replicas = startClusterOfSize(serverCount);
        cutLinks(replicas.subList(0, 1), replicas.subList(0, 2));

        simulation.getScheduler().runFor(120_000);

        List<Integer> laterReplicas = cluster.getTopology().getShards(0).getReplicasList();
        assertThat(laterReplicas).contains(replicas.get(1)).hasSize(3).doesNotContain(replicas.get(0));
    }

    @Test
    void repairTriesEachSuccessorInTurn() {
        List<Integer> replicas = startClusterOfSize(8);
        simulation.getScheduler().runFor(5_000);
        List<Integer> reachableServers = new ArrayList<>(replicas.subList(0, 2));
        reachableServers.addAll(cluster.getNode(replicas.get(0)).getRaftHost().getCommitWitnesses(0));
        cutLinks(replicas.subList(0, 2), reachableServers);

        simulation.getScheduler().runFor(120_000);

        assertThat(cluster.getTopology().getShards(0).getReplicasList())
                .hasSize(3)
                .isSubsetOf(reachableServers);
    }

    /** Returns the replicas of shard 0. */
    private List<Integer> startClusterOfSize(int serverCount) {
        simulation = createSimulation(serverCount);
        cluster = simulation.getCluster();
        startCluster(10_000);
        return cluster.getTopology().getShards(0).getReplicasList();
    }

    private static Simulation createSimulation(int serverCount) {
        return new Simulation(1, ClusterShape.createStopped(serverCount, 10, 20, 10, 8), RuleSet.PRODUCTION, KEY_COUNT);
    }

    private void cutLinks(List<Integer> servers, List<Integer> reachableServers) {
        for (SimulatedNode peer : listServers()) {
            for (int server : servers) {
                if (!reachableServers.contains(peer.getId())) {
                    cluster.getNetwork().blockLink(server, peer.getId());
                    cluster.getNetwork().blockLink(peer.getId(), server);
                }
            }
        }
    }

    @Test
    void noServerIsRepairedIfAllLinksBetweenServersAreCut() {
        startCluster(10_000);
        Topology topology = cluster.getTopology();
        for (SimulatedNode server : listServers()) {
            listServers().stream()
                    .filter(peer -> peer != server)
                    .forEach(peer -> cluster.getNetwork().blockLink(server.getId(), peer.getId()));
        }

        simulation.getScheduler().runFor(30_000);
        cluster.getNetwork().unblockAllLinks();
        simulation.getScheduler().runFor(10_000);

        assertThat(cluster.getTopology().getShardsList()).isEqualTo(topology.getShardsList());
    }

    private List<SimulatedNode> listServers() {
        return cluster.getMembers().stream()
                .filter(node -> !node.isCoordinator())
                .toList();
    }

    /** Returns a server that has a replica. */
    private SimulatedNode startCluster(long repairTimeoutMs) {
        simulation.startCluster();
        simulation.requireOutcome(
                Commands.createSettingsUpdate("timeout", Settings.newBuilder().setRepairTimeoutMs(repairTimeoutMs)),
                OUTCOME_STATUS_OK);
        return cluster.getNode(cluster.getTopology().getShards(0).getReplicas(0));
    }

    private SimulatedNode beginFault(Fault fault, long repairTimeoutMs) {
        SimulatedNode server = startCluster(repairTimeoutMs);
        if (fault == Fault.DISK_HANG) {
            NodeFaults.stallDisk(server, FAULT_DURATION_MS);
        } else {
            cluster.getNetwork().addFilter((sender, receiver, lane, message) -> receiver != server.getId());
        }
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        return server;
    }

    private boolean hasReplica(SimulatedNode server) {
        return cluster.getTopology().getShardsList().stream()
                .anyMatch(shard -> shard.getReplicasList().contains(server.getId()));
    }
}
