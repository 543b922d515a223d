package io.shardfence.coordinator.state;

import static io.shardfence.fakes.Commands.createStart;
import static io.shardfence.fakes.Commands.createStartByStopId;
import static io.shardfence.fakes.Commands.createStop;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.protocol.ObservedHolds;
import io.shardfence.protocol.wire.Blocker;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.protocol.wire.StopIds;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HoldActionsTest {
    private final StateScript script = new StateScript(4, 4, 0);

    @Test
    void stopAbortsUndecidedMovesOfEveryTermInOneStep() {
        long inherited = script.openMove(0, 2, "");
        script.beginTerm();
        long own = script.openMove(1, 2, "");
        CommandReply reply = script.runCommand(createStop("stop"));
        assertThat(reply.getSafeToSnapshot()).isTrue();
        assertThat(reply.getOutcome().getMovesAborted()).isEqualTo(2);
        assertThat(script.commitMove(inherited)).isFalse();
        assertThat(script.commitMove(own)).isFalse();
        script.beginTerm();
        assertThat(script.tryOpenMove(2, 0, 2, "")).isFalse();
    }

    @Test
    void stopIsAcknowledgedWhenItsLastCommittedMoveCloses() {
        long first = script.openMove(0, 2, "");
        long second = script.openMove(4, 2, "");
        script.commitMove(first);
        script.commitMove(second);
        script.beginTerm();
        CommandReply draining = script.runCommand(createStop("stop"));
        assertThat(draining.getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(draining.getSafeToSnapshot()).isFalse();
        assertThat(draining.getOutcome().getBlockersList())
                .extracting(Blocker::getMove)
                .containsExactly(first, second);
        script.closeMove(first);
        script.restoreFromCheckpoint();
        assertThat(script.runForStatus(createStop("stop"))).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(script.state.getHolds().get(0).getAcknowledged()).isFalse();
        script.closeMove(second);
        Outcome outcome = script.getOutcome("stop");
        assertThat(outcome.getStatus()).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(outcome.getMovesDrained()).isEqualTo(2);
        assertThat(outcome.getTimeUs()).isEqualTo(script.state.getTimeUs());
        assertThat(script.state.getHolds().get(0).getAcknowledged()).isTrue();
    }

    @Test
    void startRejectsDrainingStopForGood() {
        long move = script.openMove(0, 2, "");
        script.commitMove(move);
        script.runCommand(createStop("stop"));
        script.runCommand(createStart("start"));
        script.closeMove(move);
        assertThat(script.runForStatus(createStop("stop"))).isEqualTo(OUTCOME_STATUS_REJECTED);
    }

    @Test
    void startReleasesOnlyHoldsOfItsName() {
        script.runCommand(createStop("first"));
        script.runCommand(createStop("second", "backup"));
        Outcome outcome = script.runCommand(createStart("start")).getOutcome();
        assertThat(outcome.getReleasedList()).containsExactly("first");
        assertThat(outcome.getRemainingHoldsList()).extracting(Hold::getName).containsExactly("backup");
        assertThat(script.tryOpenMove(0, 0, 2, "")).isFalse();
    }

    @Test
    void plainStartReleasesOnlyTheOnlyDefaultHoldOfItsCaller() {
        placeStops("a1", "a2", "b1");
        script.runCommand(
                createStop("named", "backup").toBuilder().setCaller("b").build());

        Outcome ambiguous = runPlainStart("first", "a");
        assertThat(runPlainStart("second", "b").getReleasedList()).containsExactly("b1");
        script.runCommand(createStartByStopId("third", "a2"));
        Outcome foreign = runPlainStart("fourth", "b");

        assertThat(List.of(ambiguous, foreign)).extracting(Outcome::getStatus).containsOnly(OUTCOME_STATUS_REJECTED);
        assertThat(foreign.getRemainingHoldsList()).extracting(Hold::getStopId).containsExactly("a1", "named");
    }

    @Test
    void plainStartReleasesTheInitialStopOnlyIfThereIsNoOtherDefaultHold() {
        script.runCommand(createStop(ObservedHolds.INITIAL_STOP_ID));
        placeStops("a1");

        assertThat(runPlainStart("first", "b").getStatus()).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(runPlainStart("second", "a").getReleasedList()).containsExactly("a1");
        assertThat(runPlainStart("third", "b").getReleasedList()).containsExactly(ObservedHolds.INITIAL_STOP_ID);
    }

    @Test
    void plainStartInTheLogOfVersion062ReleasesTheNewestStopOfItsCallerOrElseTheNewest() {
        placeStops("a1", "a2", "b1", "b2");

        List<Outcome> outcomes = Stream.of("a", "c")
                .map(caller -> script.applyAction(CoordinatorAction.newBuilder()
                                .setStart(createStart("start-" + caller).toBuilder()
                                        .setCaller(caller)))
                        .reply()
                        .getOutcome())
                .toList();

        assertThat(outcomes).flatExtracting(Outcome::getReleasedList).containsExactly("a2", "b2");
        assertThat(outcomes).noneMatch(Outcome::hasMembersUnchanged);
    }

    @Test
    void startReportsWhetherMembersChangedDuringItsHold() {
        script.runCommand(createStop("before"));
        script.runCommand(createStop("spanning"));
        assertThat(releaseStop("before").getMembersUnchanged()).isTrue();

        Command.Builder addShard = Command.newBuilder().setId("add");
        addShard.getAddShardsBuilder().setCount(1);
        script.runCommand(addShard.build());
        script.runCommand(createStop("during"));
        script.restoreFromCheckpoint();

        assertThat(List.of(releaseStop("spanning"), releaseStop("during")))
                .allMatch(outcome -> outcome.hasMembersUnchanged() && !outcome.getMembersUnchanged());
    }

    @Test
    void startOfAllReleasesEveryDefaultHold() {
        script.runCommand(createStop("first"));
        script.runCommand(createStop("named", "backup"));
        script.runCommand(createStop("second"));
        StartCommand.Builder all = StartCommand.newBuilder().setAll(true);

        assertThat(script.runCommand(createStart("start", all)).getOutcome().getReleasedList())
                .containsExactly("first", "second");
        assertThat(script.runForStatus(createStart("start"))).isEqualTo(OUTCOME_STATUS_ID_CONFLICT);
        assertThat(script.runForStatus(createStart("again", all))).isEqualTo(OUTCOME_STATUS_OK);
    }

    @Test
    void plainStartInTheLogOfVersion020KeepsItsEffectAndItsOutcome() {
        script.runCommand(createStop("first"));
        script.runCommand(createStop("second"));
        Command logged = createStart("start", StartCommand.newBuilder().setHold("default"));

        Outcome outcome = script.applyAction(CoordinatorAction.newBuilder().setStart(logged))
                .reply()
                .getOutcome();

        assertThat(outcome.getReleasedList()).containsExactly("first", "second");
        assertThat(script.runCommand(createStart("start")).getOutcome()).isEqualTo(outcome);
        assertThat(script.runCommand(logged).getOutcome()).isEqualTo(outcome);
    }

    @Test
    void delayedStartDoesNotReleaseNewerStop() {
        script.runCommand(createStop("older"));
        script.runCommand(createStop("newer"));
        script.runCommand(createStart(
                "start",
                StartCommand.newBuilder().setObservedHolds(StopIds.newBuilder().addStopIds("older"))));
        assertThat(script.state.getHolds()).extracting(Hold::getStopId).containsExactly("newer");
        assertThat(script.runForStatus(createStart("start"))).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(script.state.getHolds()).hasSize(1);
    }

    @Test
    void startByStopIdShowsWhetherHoldWasUnbroken() {
        script.runCommand(createStop("stop", "backup"));
        StartCommand.Builder start = StartCommand.newBuilder().setStopId("stop");
        assertThat(script.runForStatus(createStart("first", start))).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(script.runForStatus(createStart("second", start))).isEqualTo(OUTCOME_STATUS_REJECTED);
    }

    @Test
    void releasedStopReplaysItsOutcomeButIsNotSafe() {
        CommandReply original = script.runCommand(createStop("stop"));
        script.runCommand(createStart("start"));
        CommandReply replay = script.runCommand(createStop("stop", "default"));
        assertThat(replay.getOutcome()).isEqualTo(original.getOutcome());
        assertThat(replay.getReplayed()).isTrue();
        assertThat(replay.getSafeToSnapshot()).isFalse();
        assertThat(script.state.getHolds()).isEmpty();
    }

    @Test
    void hedgeOfSameInvocationIsNotReplay() {
        Command stop = createStop("stop").toBuilder().setInvocation(7).build();
        script.runCommand(stop);
        assertThat(script.runCommand(stop).getReplayed()).isFalse();
        assertThat(script.runCommand(stop.toBuilder()
                                .setInvocation(8)
                                .setCaller("other")
                                .build())
                        .getReplayed())
                .isTrue();
    }

    @Test
    void reusedIdWithOtherArgumentsConflicts() {
        script.runCommand(createStop("id"));
        CommandReply conflict = script.runCommand(createStop("id", "backup"));
        assertThat(conflict.getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_ID_CONFLICT);
        assertThat(conflict.getSafeToSnapshot()).isFalse();
        assertThat(script.runForStatus(createStart("id"))).isEqualTo(OUTCOME_STATUS_ID_CONFLICT);
        assertThat(script.state.commands.getCount()).isEqualTo(1);
    }

    @Test
    void stopTimeFollowsCommitTimeOfLeaderWithFastClock() {
        script.wallTimeUs = 9_000_000;
        long move = script.openMove(0, 2, "");
        script.commitMove(move);
        script.closeMove(move);
        script.wallTimeUs = 2_000_000;
        script.beginTerm();
        long stopTimeUs = script.runCommand(createStop("stop")).getOutcome().getTimeUs();
        assertThat(script.state.history.listChanges(0, "", 1).getChanges(0).getTimeUs())
                .isBetween(9_000_000L, stopTimeUs - 1);
    }

    @Test
    void releasedStopIsNotSafeToSnapshotUnderAnotherHold() {
        script.runCommand(createStop("released"));
        script.runCommand(createStart("start"));
        script.runCommand(createStop("other"));

        assertThat(script.runCommand(createStop("released")).getSafeToSnapshot())
                .isFalse();
    }

    /** The first letter of each id is its caller. */
    private void placeStops(String... ids) {
        for (String id : ids) {
            script.runCommand(
                    createStop(id).toBuilder().setCaller(id.substring(0, 1)).build());
        }
    }

    private Outcome releaseStop(String stopId) {
        return script.runCommand(createStartByStopId("release-" + stopId, stopId))
                .getOutcome();
    }

    private Outcome runPlainStart(String id, String caller) {
        Command start = createStart(id, StartCommand.newBuilder().setOnlyOwn(true));
        return script.runCommand(start.toBuilder().setCaller(caller).build()).getOutcome();
    }
}
