package io.shardfence.checker;

import static io.shardfence.checker.HistoryScript.HIGH;
import static io.shardfence.checker.HistoryScript.LOW;
import static io.shardfence.checker.HistoryScript.LOW_A;
import static io.shardfence.checker.HistoryScript.LOW_B;
import static io.shardfence.checker.HistoryScript.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.CommandOutcome.Status;
import io.shardfence.checker.JobObservation.State;
import io.shardfence.checker.OperatorCommand.Kind;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ControlHistoryTest {
    private final HistoryScript script = new HistoryScript();

    @Test
    void acceptsCorrectHistoryWithEvidenceForEveryPromise() {
        script.history.expectLiveness(0);
        script.executeOperation(OperationType.SET, 5, 1, OperationResult.OK);
        script.commitMove(LOW_B, 0, 1, "");
        CommandAttempt stop = script.sendStop("s");
        script.readShard(1, LOW_B, HIGH);
        script.takeSnapshot(0, List.of(LOW_A), IntList.of(5), LongList.of(1));
        script.takeSnapshot(1, List.of(LOW_B, HIGH), IntList.of(), LongList.of());
        script.readShard(1, new PositionRange(100, -1));
        script.sendStart("s");
        script.commitMove(LOW_B, 1, 0, "");
        script.readShard(1, HIGH);
        script.sendCommand(stop.command(), stop.outcome(), false);
        script.beginJob("j", Kind.RESHARD);
        script.sendAbort("j", Status.OK);
        script.readJob("j", State.ABORTED);
        script.history.recordMap(new MapObservation(2, List.of(new OwnedRange(LOW, 0))));
        script.executeOperation(OperationType.FINAL_GET, 5, 1, OperationResult.OK);
        script.history.recordBackup(new BackupObservation(0, script.nowNs, Map.of(5, 1L)));
        script.assertBroken();
        assertThat(HistoryChecker.checkHistory(script.history).promises())
                .noneMatch(report -> report.evidence().isEmpty());
    }

    @Test
    void rejectsCommitAfterStop() {
        script.sendStop("s");
        script.commitMove(LOW_A, 0, 1, "");
        script.assertBroken(Promise.STOP);
    }

    @Test
    void rejectsCommitWhileSecondHoldRemains() {
        script.sendStop("s1");
        script.sendStop("s2");
        script.sendStart("s1");
        script.commitMove(LOW_A, 0, 1, "");
        script.sendStart("s2");
        script.assertBroken(Promise.STOP);
    }

    @Test
    void rejectsCommitWithBackdatedTime() {
        script.sendStop("s");
        script.history.recordChange(new CommittedChange(1, 1, LOW_A, 0, 1, ""));
        script.sendStart("s");
        script.assertBroken(Promise.STOP);
    }

    @Test
    void acceptsCommitAfterStartWithUnknownOutcome() {
        script.sendStop("s");
        script.sendCommand(createCommand("t", Kind.START, ""), CommandOutcome.RETRYABLE, false);
        script.commitMove(LOW_A, 0, 1, "");
        script.readShard(0, LOW_B);
        script.assertBroken();
    }

    @Test
    void rejectsStartThatReleasesAnotherStop() {
        script.sendStop("s");
        script.sendCommand(createCommand("t", Kind.START, "other"), script.createOutcome(Status.OK, "s"), false);
        script.assertBroken(Promise.STOP);
    }

    @Test
    void rejectsShardOwnershipThatChangesDuringStop() {
        script.sendStop("s");
        script.readShard(0, LOW);
        script.readShard(0, LOW_A);
        script.assertBroken(Promise.STOP);
    }

    @Test
    void rejectsOkBeforeShardsApplied() {
        script.commitMove(LOW_B, 0, 1, "");
        script.sendStop("s");
        script.readShard(1, HIGH);
        script.assertBroken(Promise.NO_FALSE_OK);
    }

    @Test
    void rejectsOkOfStopThatWasReleasedWhileDraining() {
        script.sendStart("s");
        script.sendCommand(createCommand("s", Kind.STOP, ""), script.createOutcome(Status.OK), false);
        script.assertBroken(Promise.NO_FALSE_OK);
    }

    @Test
    void rejectsSafeToSnapshotAfterStart() {
        CommandAttempt stop = script.sendStop("s");
        script.sendStart("s");
        script.sendCommand(stop.command(), stop.outcome(), true);
        script.assertBroken(Promise.NO_FALSE_OK);
    }

    @Test
    void rejectsReplyAfterMoreThan30Seconds() {
        script.history.recordCommand(new CommandAttempt(
                createCommand("s", Kind.STOP, ""), 0, TimeUnit.SECONDS.toNanos(32), CommandOutcome.RETRYABLE, false));
        script.assertBroken(Promise.NO_FALSE_OK);
    }

    @Test
    void rejectsReshardCommitAfterAbort() {
        script.beginJob("j", Kind.RESHARD);
        script.sendAbort("j", Status.OK);
        script.commitMove(LOW_A, 0, 1, "j");
        script.assertBroken(Promise.ABORT);
    }

    @Test
    void acceptsDrainCommitOnlyBeforeAbort() {
        script.beginJob("j", Kind.DRAIN);
        script.commitMove(LOW_A, 0, 1, "j");
        script.sendAbort("j", Status.OK);
        script.assertBroken();
        script.commitMove(LOW_B, 0, 1, "j");
        script.assertBroken(Promise.ABORT);
    }

    @Test
    void rejectsJobRunningAfterAbort() {
        script.beginJob("j", Kind.RESHARD);
        script.sendAbort("j", Status.OK);
        script.readJob("j", State.RUNNING);
        script.assertBroken(Promise.ABORT);
    }

    @Test
    void rejectsTooLateForAbortedJob() {
        script.beginJob("j", Kind.RESHARD);
        script.sendAbort("j", Status.TOO_LATE);
        script.readJob("j", State.ABORTED);
        script.assertBroken(Promise.ABORT);
    }

    @Test
    void rejectsBeginAfterAbortOfUnknownJob() {
        script.sendAbort("j", Status.NOT_FOUND);
        script.beginJob("j", Kind.RESHARD);
        script.assertBroken(Promise.ABORT);
    }

    @Test
    void rejectsReshardCommittedInTwoSteps() {
        script.beginJob("j", Kind.RESHARD);
        script.commitMove(LOW_A, 0, 1, "j");
        script.commitMove(LOW_B, 0, 1, "j");
        script.assertBroken(Promise.OWNERSHIP);
    }

    @Test
    void rejectsMoveFromShardThatIsNotSoleOwner() {
        script.commitMove(LOW_B, 0, 1, "");
        script.commitMove(LOW, 0, 2, "");
        script.assertBroken(Promise.OWNERSHIP);
    }

    @Test
    void rejectsGapInMapVersions() {
        script.mapVersion++;
        script.commitMove(LOW_A, 0, 1, "");
        script.assertBroken(Promise.OWNERSHIP);
    }

    @Test
    void rejectsMapThatDiffersFromHistory() {
        script.commitMove(LOW_B, 0, 1, "");
        script.history.recordMap(new MapObservation(1, List.of(new OwnedRange(LOW, 0))));
        script.assertBroken(Promise.OWNERSHIP);
    }

    @Test
    void rejectsInitialMapWithGap() {
        script.history.recordInitialMap(
                new MapObservation(0, List.of(new OwnedRange(LOW_A, 0), new OwnedRange(HIGH, 1))));
        script.sendStop("s");
        script.assertBroken(Promise.OWNERSHIP);
    }

    @Test
    void rejectsRetryWithDifferentOutcome() {
        script.sendStop("s");
        script.sendStop("s");
        script.assertBroken(Promise.RETRY);
    }

    @Test
    void rejectsAnotherOutcomeAfterInvalid() {
        OperatorCommand command = createCommand("j", Kind.RESHARD, "");
        CommandOutcome invalid = script.createOutcome(Status.INVALID);
        script.sendCommand(command, invalid, false);
        script.sendCommand(command, invalid, false);
        script.assertBroken();
        script.sendCommand(command, script.createOutcome(Status.REJECTED), false);
        script.assertBroken(Promise.RETRY);
    }

    @Test
    void acceptsReusedIdOnlyAsConflict() {
        script.sendStop("x");
        script.sendCommand(createCommand("x", Kind.DRAIN, ""), script.createOutcome(Status.ID_CONFLICT), false);
        script.assertBroken();
        script.beginJob("x", Kind.RESHARD);
        script.assertBroken(Promise.RETRY);
    }

    @Test
    void rejectsConflictOfUnusedId() {
        script.sendCommand(createCommand("x", Kind.STOP, ""), script.createOutcome(Status.ID_CONFLICT), false);
        script.assertBroken(Promise.RETRY);
    }

    @Test
    void rejectsRefusedStopOnlyIfQuorumsWereReachable() {
        script.sendCommand(createCommand("s", Kind.STOP, ""), CommandOutcome.RETRYABLE, false);
        script.assertBroken();
        script.history.expectLiveness(0);
        script.assertBroken(Promise.LIVENESS);
    }

    @Test
    void rejectsJobThatNeverEnds() {
        script.history.expectLiveness(0);
        script.beginJob("j", Kind.RESHARD);
        script.readJob("j", State.RUNNING);
        script.assertBroken(Promise.LIVENESS);
    }

    @Test
    void rejectsMoveThatNeverEnds() {
        script.history.expectLiveness(0);
        script.history.recordMoves(1, List.of(7L, 8L));
        script.history.recordMoves(TimeUnit.MINUTES.toNanos(4), List.of(7L, 9L));
        script.assertBroken(Promise.LIVENESS);
    }
}
