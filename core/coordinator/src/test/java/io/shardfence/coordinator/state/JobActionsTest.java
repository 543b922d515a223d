package io.shardfence.coordinator.state;

import static io.shardfence.fakes.Commands.createAbort;
import static io.shardfence.fakes.Commands.createDrain;
import static io.shardfence.fakes.Commands.createReshard;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_NOT_FOUND;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_TOO_LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommitMove;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.MarkCaughtUp;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.RemoveRuleCommand;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.UpdateJobCommand;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JobActionsTest {
    private static final Command RESHARD = createReshard("job", "25%..75%", 2, 3);

    private final StateScript script = new StateScript(4, 4, 0, 0);

    @Test
    void reshardCommitsEqualSlicesAsOneVersionAndLeavesRule() {
        script.runCommand(RESHARD);
        assertThat(script.commitJob("job", script.openJobMoves("job"))).isTrue();
        assertThat(script.getOwners()).containsExactly(0, 0, 2, 2, 3, 3, 1, 1);
        assertThat(script.state.getMapVersion()).isEqualTo(1);
        assertThat(script.state.placementRules.getRules())
                .containsExactly(new PlacementRules.Rule("job", 2, 6, List.of(2, 3)));
        assertThat(script.runForStatus(createAbort("abort", "job"))).isEqualTo(OUTCOME_STATUS_TOO_LATE);
    }

    @Test
    void reshardCommitChangesNothingUnlessEveryMoveIsReceipted() {
        script.runCommand(RESHARD);
        List<CommitMove> commits = script.openJobMoves("job");
        CommitMove first = commits.get(0);
        assertThat(script.commitJob("job", List.of(first))).isFalse();
        assertThat(script.commitJob("job", List.of(first, first))).isFalse();
        assertThat(script.commitJob(
                        "job",
                        List.of(
                                first,
                                commits.get(1).toBuilder().clearDonorReceipt().build())))
                .isFalse();
        assertThat(script.commitMove(first.toBuilder())).isFalse();
        assertThat(script.state.getMapVersion()).isZero();
    }

    @Test
    void reshardReservesItsRange() {
        long inside = script.openMove(2, 3, "");
        long outside = script.openMove(1, 3, "");
        assertThat(script.runCommand(RESHARD).getOutcome().getMovesAborted()).isEqualTo(1);
        assertThat(script.commitMove(inside)).isFalse();
        assertThat(script.commitMove(outside)).isTrue();
        assertThat(script.tryOpenMove(5, 1, 3, "")).isFalse();
        assertThat(script.runForStatus(createReshard("overlapping", "60%..100%", 0)))
                .isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.runForStatus(createDrain("drain-donor", 1))).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.runForStatus(createDrain("drain-target", 2))).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.runForStatus(createReshard("adjacent", "75%..100%", 0)))
                .isEqualTo(OUTCOME_STATUS_OK);
    }

    @Test
    void reshardCopyWaitsForCommittedMoveOfItsChunk() {
        long move = script.openMove(0, 1, "");
        script.commitMove(move);
        script.runCommand(createReshard("job", "0%..10%", 2));
        Copy copy = script.state.copies.getJobCopies("job").iterator().next();
        assertThat(script.tryOpenMove(copy)).isFalse();
        script.closeMove(move);
        assertThat(script.tryOpenMove(copy)).isTrue();
    }

    @Test
    void committedReshardHoldsItsChunksUntilClosed() {
        script.runCommand(RESHARD);
        List<CommitMove> commits = script.openJobMoves("job");
        script.commitJob("job", commits);
        assertThat(script.tryOpenMove(2, 2, 3, "")).isFalse();
        assertThat(script.runForStatus(Commands.createStop("stop"))).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        commits.forEach(commit -> script.closeMove(commit.getMoveId()));
        assertThat(script.getOutcome("stop").getMovesDrained()).isEqualTo(2);
    }

    @Test
    void stopAbortsReshardMovesButKeepsCopies() {
        script.runCommand(RESHARD);
        List<CommitMove> beforeStop = script.openJobMoves("job");
        List<Long> copyIds =
                script.state.getCopies().stream().map(CopyRecord::getCopyId).toList();
        assertThat(script.runCommand(Commands.createStop("stop")).getOutcome().getMovesAborted())
                .isEqualTo(2);
        assertThat(script.commitJob("job", beforeStop)).isFalse();
        script.runCommand(Commands.createStart("start"));
        List<CommitMove> afterStart = script.openJobMoves("job");
        assertThat(script.state.getCopies()).extracting(CopyRecord::getCopyId).isEqualTo(copyIds);
        assertThat(script.commitJob("job", beforeStop)).isFalse();
        assertThat(script.commitJob("job", afterStart)).isTrue();
    }

    @Test
    void caughtUpCopyHoldsNoSlot() {
        script.runCommand(RESHARD);
        long move = script.openJobMoves("job").get(0).getMoveId();
        script.applyAction(CoordinatorAction.newBuilder()
                .setMarkCaughtUp(MarkCaughtUp.newBuilder().setMoveId(move)));
        assertThat(script.state.getMovesInFlight()).isEqualTo(1);
    }

    @Test
    void abortUnderHoldAtStartOfTermLeavesMapUnchanged() {
        List<Integer> owners = script.getOwners();
        script.runCommand(RESHARD);
        List<CommitMove> commits = script.openJobMoves("job");
        script.runCommand(Commands.createStop("stop"));
        script.beginTerm();
        assertThat(script.runForStatus(createAbort("abort", "job"))).isEqualTo(OUTCOME_STATUS_OK);
        script.runCommand(Commands.createStart("start"));
        assertThat(script.commitJob("job", commits)).isFalse();
        assertThat(script.commitJob("job", List.of())).isFalse();
        assertThat(script.getOwners()).isEqualTo(owners);
        assertThat(script.state.getCopies()).isEmpty();
        assertThat(script.state.findJob("job").getState()).isEqualTo(JobState.JOB_STATE_ABORTED);
        assertThat(script.runForStatus(RESHARD.toBuilder().setId("again").build()))
                .isEqualTo(OUTCOME_STATUS_OK);
    }

    @Test
    void abortOfUnknownJobBarsItsId() {
        assertThat(script.runForStatus(createAbort("abort", "job"))).isEqualTo(OUTCOME_STATUS_NOT_FOUND);
        assertThat(script.runForStatus(RESHARD)).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.state.getActiveJobs()).isEmpty();
    }

    @Test
    void jobForAnAbsentShardOrChunkIsRejectedAndUsesItsId() {
        assertThat(script.runForStatus(createReshard("job", "0%..50%", 4))).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.runForStatus(createReshard("range", "1%..2%", 2))).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.runForStatus(createDrain("drain", 4))).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.runForStatus(RESHARD)).isEqualTo(OUTCOME_STATUS_ID_CONFLICT);
    }

    @Test
    void drainAbortsIncomingMovesAndCommitsWithItsLastMove() {
        long incoming = script.openMove(4, 0, "");
        script.runCommand(createDrain("job", 0));
        assertThat(script.commitMove(incoming)).isFalse();
        assertThat(script.tryOpenMove(4, 1, 0, "")).isFalse();
        IntStream.range(0, 3).forEach(chunk -> script.commitMove(script.openMove(chunk, 2, "job")));
        assertThat(script.commitJob("job", List.of())).isFalse();
        script.commitMove(script.openMove(3, 2, "job"));
        assertThat(script.state.findJob("job").getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        assertThat(script.state.membership.getStatus(0)).isEqualTo(ShardStatus.SHARD_STATUS_RETIRED);
        assertThat(script.runForStatus(createReshard("to-retired", "50%..100%", 0)))
                .isEqualTo(OUTCOME_STATUS_REJECTED);
    }

    @Test
    void drainAbortKeepsCommittedMovesAndAwaitsOnlyItsOwn() {
        script.commitMove(script.openMove(4, 3, ""));
        script.runCommand(createDrain("job", 0));
        long committed = script.openMove(0, 2, "job");
        long open = script.openMove(1, 2, "job");
        script.commitMove(committed);
        assertThat(script.runForStatus(createAbort("abort", "job"))).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(script.runForStatus(createAbort("second-abort", "job"))).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(script.commitMove(open)).isFalse();
        assertThat(script.tryOpenMove(1, 0, 2, "job")).isFalse();
        script.closeMove(committed);
        assertThat(script.getOutcome("abort"))
                .extracting(Outcome::getStatus, Outcome::getMovesCommitted, Outcome::getMovesAborted)
                .containsExactly(OUTCOME_STATUS_OK, 1L, 1);
        assertThat(script.getOutcome("second-abort").getStatus()).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(script.state.membership.getStatus(0)).isEqualTo(ShardStatus.SHARD_STATUS_ACTIVE);
    }

    @Test
    void lastActiveShardCannotBeDrained() {
        IntStream.range(0, 3).forEach(shard -> script.runCommand(createDrain("job-" + shard, shard)));
        assertThat(script.runForStatus(createDrain("last", 3))).isEqualTo(OUTCOME_STATUS_REJECTED);
    }

    @Test
    void pausedJobNeitherOpensNorCommits() {
        script.runCommand(RESHARD);
        List<CommitMove> commits = script.openJobMoves("job");
        script.runCommand(Commands.createJobUpdate(
                "pause", UpdateJobCommand.newBuilder().setJob("job").setPaused(true)));
        assertThat(script.commitJob("job", commits)).isFalse();
        assertThat(script.tryOpenMove(
                        script.state.copies.getJobCopies("job").iterator().next()))
                .isFalse();
        script.runCommand(Commands.createJobUpdate(
                "resume", UpdateJobCommand.newBuilder().setJob("job").setPaused(false)));
        assertThat(script.commitJob("job", script.openJobMoves("job"))).isTrue();
    }

    @Test
    void newerRuleSplitsOlderRule() {
        script.runCommand(createReshard("older", "0%..50%", 0));
        script.commitJob("older", List.of());
        script.runCommand(createReshard("newer", "10%..30%", 2));
        script.commitJob("newer", script.openJobMoves("newer"));
        assertThat(script.state.placementRules.getRules())
                .containsExactly(
                        new PlacementRules.Rule("older", 0, 1, List.of(0)),
                        new PlacementRules.Rule("newer", 1, 3, List.of(2)),
                        new PlacementRules.Rule("older", 3, 4, List.of(0)));
        script.runCommand(Command.newBuilder()
                .setId("remove")
                .setRemoveRule(RemoveRuleCommand.newBuilder().setRule("older"))
                .build());
        assertThat(script.state.placementRules.getRules())
                .extracting(PlacementRules.Rule::id)
                .containsExactly("newer");
    }

    @Test
    void reshardCommitThatListsAMoveTwiceIsRefused() {
        script.runCommand(RESHARD);
        List<CommitMove> commits = script.openJobMoves("job");

        assertThat(script.commitJob("job", List.of(commits.get(0), commits.get(0), commits.get(1))))
                .isFalse();
        assertThat(script.commitJob("job", commits)).isTrue();
    }

    @Test
    void jobWithoutMovesDoesNotCommitUnderAHold() {
        script.runCommand(createReshard("job", "0%..20%", 0));
        script.runCommand(Commands.createStop("stop"));
        assertThat(script.commitJob("job", List.of())).isFalse();

        script.runCommand(Commands.createStart("start"));
        assertThat(script.commitJob("job", List.of())).isTrue();
    }

    @Test
    void reshardCommitThatListsAnotherMoveInPlaceOfItsOwnIsRefused() {
        long balancerMove = script.openMove(1, 3, "");
        script.runCommand(RESHARD);
        CommitMove ownCommit = script.openJobMoves("job").get(0);

        assertThat(script.commitJob(
                        "job",
                        List.of(ownCommit, script.createCommit(balancerMove).build())))
                .isFalse();
        assertThat(script.state.getMapVersion()).isZero();
    }

    @Test
    void abortRemovesCopiesThatNeverStarted() {
        script.runCommand(RESHARD);

        script.runCommand(createAbort("abort", "job"));

        assertThat(script.state.getCopies()).isEmpty();
    }

    @Test
    void noOpenMoveOrJobCommitsAfterARollback() {
        long balancerMove = script.openMove(1, 3, "");
        script.runCommand(RESHARD);
        List<CommitMove> commits = script.openJobMoves("job");
        CoordinatorAction.Builder rollback = CoordinatorAction.newBuilder();
        rollback.getMarkRollbackBuilder();

        script.applyAction(rollback);

        assertThat(script.commitMove(balancerMove)).isFalse();
        assertThat(script.commitJob("job", commits)).isFalse();
    }

    @Test
    void concurrentReshardsStayWithinTheRuleLimit() {
        StateScript large = new StateScript(10_000);
        large.runCommand(Commands.createReshard("all", "0%..100%", 0));
        large.commitJob("all", List.of());
        for (int index = 0; index < 530; index++) {
            // Each range splits the first rule once more.
            String range = String.format(Locale.ROOT, "%.2f%%..%.2f%%", index * 0.1 + 0.05, (index + 1) * 0.1);
            large.runCommand(Commands.createReshard("job-" + index, range, 0));
            if (index < 500) {
                large.commitJob("job-" + index, List.of());
            }
        }

        large.state.getActiveJobs().forEach(job -> large.commitJob(job.getId(), List.of()));

        assertThat(large.state.placementRules.getRules()).hasSize(1_023);
    }
}
