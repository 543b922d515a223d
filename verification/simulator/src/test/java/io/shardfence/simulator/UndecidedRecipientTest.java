package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.StartScrubCommand;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.WrongRows;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shard 0 has an undecided range that spans the positions of shard 1, whose chunks then move to it. */
class UndecidedRecipientTest extends WrongRowScenario {
    private static final String HEALTHY_RANGE = "50%..100%";

    private List<Integer> unreadableKeys;

    @BeforeEach
    void moveChunksIntoUndecidedRange() {
        int pageBytes = ShardRules.DEFAULT.getMaxPageBytes();
        startCluster(
                1,
                new ClusterShape(3, 3, 2, 3, 8, 1, 4, true, pageBytes, 4_096, RaftOptions.DEFAULT),
                RuleSet.PRODUCTION);
        moveHealthyRange("away", 1, "default");
        simulation.startCluster();
        for (int index = 0; index < 2; index++) {
            SimulatedNode node = getServers().get(index);
            node.markWrongRows();
            WrongRows.replaceValue(node, WrongRows.listRowKeys(node, 0).get(0), (byte) index);
        }
        runScrub("first");
        unreadableKeys = listUnreadableKeys();
        assertThat(unreadableKeys).isNotEmpty().hasSizeLessThan(KEY_COUNT);

        moveHealthyRange("back", 0, "away");
    }

    @Test
    void arrivedChunksAreReadableAndCanLeaveAgain() {
        assertThat(listUnreadableKeys()).isEqualTo(unreadableKeys);

        moveHealthyRange("again", 1, "back");

        assertThat(listUnreadableKeys()).isEqualTo(unreadableKeys);
    }

    @Test
    void laterPassDoesNotAddTheArrivedChunksToTheRange() {
        runScrub("second");

        assertThat(listUnreadableKeys()).isEqualTo(unreadableKeys);
    }

    /** Releases {@code hold}, and leaves one with the name {@code job}. */
    private void moveHealthyRange(String job, int recipient, String hold) {
        simulation.requireOutcome(Commands.createReshard(job, HEALTHY_RANGE, recipient), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStartByHold("start-" + job, hold), OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Optional.of(simulation.readJob(job))
                .filter(current -> current.getState() != JobState.JOB_STATE_COMMITTED)
                .map(String::valueOf));
        simulation.requireOutcome(Commands.createStop("stop-" + job, job), OUTCOME_STATUS_OK);
    }

    private void runScrub(String commandId) {
        long requestCount = getProgress().getRequestCount();
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId(commandId)
                        .setStartScrub(StartScrubCommand.getDefaultInstance())
                        .build(),
                OUTCOME_STATUS_OK);
        simulation.waitUntil("the pass has left an undecided range", () -> {
            ScrubProgress progress = getProgress();
            return progress.getRequestCount() > requestCount
                    && !progress.hasCursor()
                    && progress.getDisputesCount() > 0
                    && progress.getDisputesList().stream().allMatch(Disputes::isUndecided);
        });
    }

    private ScrubProgress getProgress() {
        return getLeader().findShardState(0).getScrub();
    }

    private List<Integer> listUnreadableKeys() {
        return simulation.getAllKeys().stream()
                .filter(key -> simulation.runOperations(OperationType.GET, List.of(key)).stream()
                        .anyMatch(DataResult::isFailure))
                .toList();
    }
}
