package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_TOO_LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NodeRemovalScenariosTest {
    private static final int KEY_COUNT = 500;

    /** Stops and an abort meet the changes of membership at random steps. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void serverLeavesIfAndOnlyIfItsJobCommitsAndNoRowIsLost(int seed) {
        Random random = new Random(seed);
        Simulation simulation =
                new Simulation(seed, ClusterShape.createStopped(4, 4, 16, 4, 8), RuleSet.PRODUCTION, KEY_COUNT);
        simulation.startCluster();
        SimulatedCluster cluster = simulation.getCluster();
        SimulatedNode server =
                cluster.getNode(cluster.getTopology().getShards(0).getReplicas(0));
        simulation.requireOutcome(
                Commands.createNodeChange(
                        "remove",
                        ChangeNodeCommand.newBuilder()
                                .setRemove(server.getInfo().getName())),
                OUTCOME_STATUS_OK);

        for (int round = 0; round < 2; round++) {
            simulation.runOperations(OperationType.SET, simulation.getAllKeys());
            simulation.requireOutcome(Commands.createStart("start-" + round), OUTCOME_STATUS_OK);
            simulation.getScheduler().runFor(Draws.drawLogUniform(random, 20, 3_000));
            simulation.requireOutcome(Commands.createStop("stop-" + round), OUTCOME_STATUS_OK);
        }
        simulation.requireOutcome(Commands.createAbort("abort", "remove"), OUTCOME_STATUS_OK, OUTCOME_STATUS_TOO_LATE);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Optional.of("the cluster is not balanced")
                .filter(reason -> !simulation.readStatus().getBalanced()));

        boolean hasLeft =
                cluster.getTopology().getNodesList().stream().noneMatch(node -> node.getId() == server.getId());
        assertThat(simulation.readJob("remove").getState())
                .isEqualTo(hasLeft ? JobState.JOB_STATE_COMMITTED : JobState.JOB_STATE_ABORTED);
        simulation.waitWhile(() -> Quiescence.findPendingWork(simulation, List.of()));
        simulation.checkHistory();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noVoterOrReplicaChangesAfterAStopThatWaitsForTheCleanup(int seed) {
        Random random = new Random(seed);
        Simulation simulation =
                new Simulation(seed, ClusterShape.createStopped(4, 4, 16, 4, 8), RuleSet.PRODUCTION, KEY_COUNT);
        simulation.startCluster();
        SimulatedCluster cluster = simulation.getCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        String server = cluster.getNode(cluster.getTopology().getShards(0).getReplicas(0))
                .getInfo()
                .getName();
        simulation.requireOutcome(
                Commands.createNodeChange(
                        "remove", ChangeNodeCommand.newBuilder().setRemove(server)),
                OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "a replica move begins",
                () -> cluster.getTopology().getShardsList().stream().anyMatch(Topologies::isChangingReplicas));
        simulation.getScheduler().runFor(Draws.drawLogUniform(random, 1, 1_000));

        simulation.requireOutcome(Commands.createStop("stop", "default", true), OUTCOME_STATUS_OK);
        List<String> expectedMembers = describeMembers(cluster);
        simulation.getScheduler().runFor(10_000);

        assertThat(describeMembers(cluster)).isEqualTo(expectedMembers);
        assertThat(simulation.readStatus().getChangingGroupCount()).isZero();
        simulation.requireOutcome(Commands.createStart("second-start"), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "the removal commits",
                () -> cluster.getTopology().getNodesList().stream()
                        .noneMatch(node -> node.getName().equals(server)));
    }

    /** The coordinator last hears of the move when its learner has received nothing. */
    @Test
    void stopDoesNotUndoAMoveThatHasEndedSinceItsLastReport() {
        Simulation simulation =
                new Simulation(1, ClusterShape.createStopped(4, 1, 16, 1, 8), RuleSet.PRODUCTION, KEY_COUNT);
        simulation.startCluster();
        SimulatedCluster cluster = simulation.getCluster();
        SimulatedNode server =
                cluster.getNode(cluster.getTopology().getShards(0).getReplicas(2));
        simulation.getScheduler().runFor(5_000);
        simulation.requireOutcome(
                Commands.createNodeChange(
                        "remove",
                        ChangeNodeCommand.newBuilder()
                                .setRemove(server.getInfo().getName())),
                OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "the move begins",
                () -> Topologies.isChangingReplicas(cluster.getTopology().getShards(0)));
        List<Integer> expectedReplicas = cluster.getTopology().getShards(0).getTargetReplicasList();
        int learner = cluster.getTopology().getShards(0).getReplicas(3);
        FakeNetwork.MessageFilter filter =
                (sender, receiver, lane, message) -> message.getServerHeartbeat().getLedGroupsList().stream()
                        .flatMap(group -> group.getMembersList().stream())
                        .noneMatch(member -> member.getNode() == learner);
        cluster.getNetwork().addFilter(filter);
        simulation.waitUntil(
                "the learner is promoted",
                () -> cluster.findShardLeader(0).stream()
                        .flatMap(leader -> leader.getRaftHost().describeLedGroups().stream())
                        .flatMap(group -> group.getMembersList().stream())
                        .anyMatch(member -> member.getNode() == learner && member.getVoter()));

        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(200);
        cluster.getNetwork().removeFilter(filter);
        simulation.getScheduler().runFor(10_000);

        assertThat(cluster.getTopology().getShards(0).getReplicasList()).isEqualTo(expectedReplicas);
    }

    @Test
    void stopPausesAChangeOfTwoMembersAfterItsFirstPromotion() {
        Simulation simulation =
                new Simulation(1, ClusterShape.createStopped(5, 1, 16, 1, 8), RuleSet.PRODUCTION, KEY_COUNT);
        simulation.startCluster();
        SimulatedCluster cluster = simulation.getCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        List<Integer> removed =
                cluster.getTopology().getShards(0).getReplicasList().subList(1, 3);
        for (int server : removed) {
            simulation.requireOutcome(
                    Commands.createNodeChange(
                            "remove-" + server,
                            ChangeNodeCommand.newBuilder()
                                    .setRemove(cluster.getNode(server).getInfo().getName())),
                    OUTCOME_STATUS_OK);
        }
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "both moves begin", () -> cluster.getTopology().getShards(0).getReplicasCount() == 5);
        int promoted = cluster.getTopology().getShards(0).getReplicas(3);
        Runnable resumeLearner = NodeFaults.pauseNode(
                cluster.getNode(cluster.getTopology().getShards(0).getReplicas(4)));
        simulation.getScheduler().runFor(5_000);

        simulation.requireOutcome(Commands.createStop("stop", "default", true), OUTCOME_STATUS_OK);
        List<String> expectedMembers = describeMembers(cluster);
        resumeLearner.run();
        simulation.getScheduler().runFor(10_000);

        assertThat(describeMembers(cluster)).isEqualTo(expectedMembers);
        assertThat(cluster.getTopology().getShards(0).getReplicasList()).hasSize(4);
        assertThat(Topologies.getPreviousReplicas(cluster.getTopology().getShards(0)))
                .contains(promoted);
        simulation.requireOutcome(Commands.createStart("second-start"), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "both removals commit",
                () -> cluster.getTopology().getNodesList().stream().noneMatch(node -> removed.contains(node.getId())));
        simulation.checkHistory();
    }

    /** Returns each shard's replicas by the topology, and the new ones among them that its leader counts as voters. */
    private static List<String> describeMembers(SimulatedCluster cluster) {
        return cluster.getTopology().getShardsList().stream()
                .map(shard -> shard.getReplicasList() + " "
                        + cluster.getMembers().stream()
                                .filter(node -> !node.isCoordinator())
                                .flatMap(node -> node.getRaftHost().describeLedGroups().stream())
                                .filter(group -> group.getGroup() == shard.getId())
                                .flatMap(group -> group.getMembersList().stream())
                                .filter(member -> member.getVoter()
                                        && !Topologies.getPreviousReplicas(shard)
                                                .contains(member.getNode()))
                                .map(MemberHealth::getNode)
                                .toList())
                .toList();
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, 20);
    }
}
