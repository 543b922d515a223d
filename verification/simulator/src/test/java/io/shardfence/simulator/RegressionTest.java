package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_NOT_FOUND;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import io.shardfence.simulator.workload.NodeProvisioner;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** One script for each bug that a seed found. journal/decisions/simulation-bugs.md describes them. */
class RegressionTest {
    private static final int FIRST_SERVER = 4;
    private static final long STEP_DOWN_TIMEOUT_MS = 1_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(4, 4, 16, 4, 8), RuleSet.PRODUCTION, 32);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final FakeNetwork network = cluster.getNetwork();

    RegressionTest() {

        simulation.startCluster();
    }

    @Test
    void restoredCoordinatorAbortsMovesInTheSameOrder() {
        network.addFilter(
                (sender, receiver, lane, message) -> !message.getCopyRequest().hasPrepare()
                        && message.getCopyRequest().getDonor() != 1);
        simulation.requireOutcome(Commands.createReshard("job", "0%..75%", List.of(3)), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(1_000);
        SimulatedNode follower = findFollower();
        follower.getRaftHost().requestFlush();
        simulation.getScheduler().runFor(100);
        NodeFaults.crashNode(follower).run();
        simulation.startCluster();

        Outcome outcome = simulation
                .requireOutcome(Commands.createStop("stop", "default", true), OUTCOME_STATUS_OK)
                .getOutcome();
        simulation.waitUntil(
                "the restored coordinator has applied the stop",
                () -> !follower.getCoordinator().getView().getHolds().isEmpty());

        assertThat(outcome.getMovesAborted()).isGreaterThan(2);
    }

    @Test
    void reshardOfAnEmptyRangeKeepsItsOutcomeAfterItsAbort() {
        Command reshard = Commands.createReshard("job", "98%..100%", List.of(0));
        Outcome outcome =
                simulation.requireOutcome(reshard, OUTCOME_STATUS_REJECTED).getOutcome();

        simulation.requireOutcome(Commands.createAbort("abort", "job", false), OUTCOME_STATUS_NOT_FOUND);

        assertThat(simulation.runCommand(reshard).getOutcome()).isEqualTo(outcome);
    }

    @Test
    void serverLearnsOfALeaderThatJoinedWhileItWasDown() {
        cluster.addObserver(new NodeProvisioner(cluster));
        SimulatedNode server = cluster.getNode(FIRST_SERVER);
        server.getRaftHost().requestFlush();
        simulation.getScheduler().runFor(100);
        server.getProcess().crash();
        NodeInfo added = ClusterShape.createNode(100, NodeRole.NODE_ROLE_COORDINATOR).toBuilder()
                .clearId()
                .build();
        Command addition = Command.newBuilder()
                .setId("add")
                .setChangeNode(ChangeNodeCommand.newBuilder().setNode(added))
                .build();
        int addedId = simulation
                .requireOutcome(addition, OUTCOME_STATUS_OK)
                .getOutcome()
                .getNodeId();
        simulation.waitWhile(() -> {
            simulation.getOperator().requestStepDown(STEP_DOWN_TIMEOUT_MS);
            simulation.getScheduler().runFor(STEP_DOWN_TIMEOUT_MS);
            return cluster.findCoordinatorLeader()
                            .filter(leader -> leader.getId() == addedId)
                            .isPresent()
                    ? Optional.empty()
                    : Optional.of("the added coordinator does not lead");
        });

        server.start();

        simulation.waitUntil(
                "the server has the topology", () -> server.getTopology().equals(cluster.getTopology()));
        assertThat(cluster.findCoordinatorLeader().orElseThrow().getId()).isEqualTo(addedId);
    }

    @Test
    void leaderWithAStaleTopologyDoesNotRevertAReplicaChange() {
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        List<Integer> replicas = cluster.getTopology().getShards(0).getTargetReplicasList();
        SimulatedNode stale = cluster.getNode(replicas.get(0));
        SimulatedNode removed = cluster.getNode(replicas.get(2));
        stale.getRaftHost().requestFlush();
        simulation.getScheduler().runFor(100);
        stale.getProcess().crash();
        network.addFilter((sender, receiver, lane, message) -> !(message.hasCoordinatorHeartbeat()
                        || message.getRelay().getMessage().hasCoordinatorHeartbeat())
                || (receiver != stale.getId() && receiver != removed.getId()));
        removed.getRaftHost().handOverAll();
        Command removal = Command.newBuilder()
                .setId("remove")
                .setChangeNode(ChangeNodeCommand.newBuilder()
                        .setRemove(removed.getInfo().getName()))
                .build();
        simulation.requireOutcome(removal, OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "shard 0 has left the removed server",
                () -> !cluster.getTopology().getShards(0).getReplicasList().contains(removed.getId()));
        List<RaftMessage> appendsToRemoved = new ArrayList<>();
        network.addFilter((sender, receiver, lane, message) -> {
            message.getRaft().getMessagesList().stream()
                    .filter(sent -> receiver == removed.getId()
                            && sent.getGroup() == 0
                            && sent.getAppend().getPayloadsCount() > 0)
                    .forEach(appendsToRemoved::add);
            return true;
        });

        stale.start();
        simulation.waitUntil(
                "the stale server leads shard 0",
                () -> cluster.findShardLeader(0).equals(Optional.of(stale)));
        simulation.getScheduler().runFor(5_000);

        assertThat(stale.getTopology().getShards(0).getTargetReplicasList()).contains(removed.getId());
        assertThat(appendsToRemoved).isEmpty();
    }

    @Test
    void startWhoseFirstCallNeverReturnsStillEndsTheStopInTheHistory() {
        Command stop = Commands.createStop("stop", "backup", true);
        Command start = Commands.createStartByHold("start", "backup");
        simulation.requireOutcome(stop, OUTCOME_STATUS_OK);
        OperatorClient crashing = simulation.startOperator();
        network.addFilter((sender, receiver, lane, message) ->
                receiver != crashing.getClient().address());
        crashing.sendCommand(start, OperatorClient.MAX_TIMEOUT_MS, reply -> {});
        simulation.waitUntil(
                "the start has released the stop",
                () -> simulation.getCommittedState().getReleasedStops().contains("stop"));
        crashing.getClient().process().crash();

        assertThat(simulation.runCommand(stop).getSafeToSnapshot()).isFalse();
        assertThat(simulation.runCommand(start).getOutcome().getReleasedList()).containsExactly("stop");
        simulation.checkHistory();
    }

    private SimulatedNode findFollower() {
        return cluster.getMembers().stream()
                .filter(node -> node.isCoordinator() && !node.getCoordinator().isLeader())
                .findFirst()
                .orElseThrow();
    }
}
