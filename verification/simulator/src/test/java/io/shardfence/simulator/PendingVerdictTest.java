package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.StartScrubCommand;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step of the scrub has found the wrong replica, but the verdict waits for a voter that no longer answers. */
class PendingVerdictTest extends WrongRowScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheWrongReplicaRefusesReads(boolean isLeaderWrong) {
        findWrongReplica(isLeaderWrong);

        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .extracting(DataResult::isFailure)
                .containsOnly(isLeaderWrong);
        simulation.checkHistory();
    }

    @Test
    void wrongLeaderHandsOverWhileAVoterIsDown() {
        SimulatedNode silentVoter = findWrongReplica(true);
        SimulatedNode wrongLeader = getLeader();

        silentVoter.getProcess().crash();

        simulation.waitUntil(
                "the wrong replica follows",
                () -> wrongLeader.getRaftHost().describeLedGroups().stream().noneMatch(group -> group.getGroup() == 0));
        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .allMatch(result -> result.status() == DataResult.Status.OK);
        simulation.checkHistory();
    }

    /** Returns the voter that answers no further step. */
    private SimulatedNode findWrongReplica(boolean isLeaderWrong) {
        int pageBytes = ShardRules.DEFAULT.getMaxPageBytes();
        startCluster(
                1,
                new ClusterShape(3, 3, 2, 3, 8, 1, 4, true, pageBytes, 4_096, RaftOptions.DEFAULT),
                RuleSet.PRODUCTION);
        ShardState state = getLeader().findShardState(0);
        int silentNode = getFollowers().get(0).getId();
        injectFault(isLeaderWrong ? getLeader() : getFollowers().get(1), Fault.MISSING, 17);
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> sender != silentNode
                        || !message.hasScrub()
                        || state.getScrub().getDisputesCount() == 0);
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId("scrub")
                        .setStartScrub(StartScrubCommand.getDefaultInstance())
                        .build(),
                OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "the scrub found the difference", () -> state.getScrub().getDisputesCount() > 0);
        return cluster.getNode(silentNode);
    }
}
