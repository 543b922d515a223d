package io.shardfence.coordinator.state;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.BackupScheduleState;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BackupSummary;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.MergeSpec;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.VerifySpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the schedule concludes from the ends of jobs that have found damage. */
class ScheduleDamageTest {
    private final StateScript script = new StateScript(4, 4, 0);

    @BeforeEach
    void setSchedule() {
        setClusterVersion(VersionRange.VERSION_9);
        Command.Builder command = Command.newBuilder().setId("schedule");
        command.getSetBackupScheduleBuilder().setEveryMs(1_000);
        assertThat(script.runForStatus(command.build())).isEqualTo(OUTCOME_STATUS_OK);
        publishBackup(BackupSummary.newBuilder().setBackup("2").setIncremental(true));
    }

    @Test
    void scheduledPruneNeitherBeginsNorCommitsAfterAMergeHasFoundDamage() {
        assertThat(beginPrune("running")).isEqualTo(OUTCOME_STATUS_OK);
        failMerge();

        assertThat(commitJob("running")).isFalse();
        assertThat(script.state.jobs.findJob("running").getState()).isEqualTo(JobState.JOB_STATE_FAILED);
        assertThat(beginPrune("proposed")).isEqualTo(OUTCOME_STATUS_REJECTED);

        publishBackup(BackupSummary.newBuilder().setBackup("3"));
        assertThat(beginPrune("later")).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(commitJob("later")).isTrue();
    }

    @Test
    void belowVersion9APruneIsAppliedAsByTheEarlierRelease() {
        setClusterVersion(8);
        failMerge();

        assertThat(beginPrune("prune")).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(commitJob("prune")).isTrue();
    }

    @Test
    void manualVerificationCountsOnlyIfItReadsTheNewestBackup() {
        for (String backupId : new String[] {"1", "2"}) {
            String job = "verify-" + backupId;
            beginJob(job, false, BeginRepositoryJobCommand.newBuilder().setVerify(VerifySpec.getDefaultInstance()));
            JobStep.Builder plan = JobStep.newBuilder().setJob(job);
            plan.getStateBuilder().getVerifyBuilder().getBackupBuilder().setBackup(backupId);
            applyStep(plan);
            failJob(job, "a file is corrupt");

            assertThat(getSchedule().getNeedsFullBackup()).isEqualTo(backupId.equals("2"));
        }
    }

    @Test
    void pruneThatFindsNoIntactBackupRequiresAFullOne() {
        beginPrune("prune");
        failJob("prune", Repositories.NO_INTACT_BACKUP + ", so nothing was deleted");

        assertThat(getSchedule().getNeedsFullBackup()).isTrue();
    }

    @Test
    void pruneThatFindsNoIntactBackupRequiresAFullOneAfterALaterIncrement() {
        beginPrune("prune");
        publishBackup(BackupSummary.newBuilder().setBackup("3").setIncremental(true));
        failJob("prune", Repositories.NO_INTACT_BACKUP + ", and " + Repositories.formatNewestDamage("2"));

        assertThat(getSchedule().getNeedsFullBackup()).isTrue();
    }

    @Test
    void failureThatNamesTheLastBackupWithdrawsItFromVersion9() {
        Command.Builder finish = Command.newBuilder().setId("finish");
        finish.getRecordBackupBuilder().setBackup("2").setEvent(BackupEvent.BACKUP_EVENT_FINISH);
        assertThat(script.runForStatus(finish.build())).isEqualTo(OUTCOME_STATUS_OK);

        failPruneAtNewest("other", "1");
        setClusterVersion(8);
        failPruneAtNewest("early", "2");
        assertThat(script.state.backups.findLastBackup()).isPresent();
        assertThat(getSchedule().getNeedsFullBackup()).isFalse();

        setClusterVersion(VersionRange.VERSION_9);
        failPruneAtNewest("last", "2");
        assertThat(script.state.backups.findLastBackup()).isEmpty();
        assertThat(getSchedule().getNeedsFullBackup()).isTrue();
    }

    @Test
    void damageOfReplacedBackupsRequiresNoSecondFullOne() {
        beginJob("merge", true, BeginRepositoryJobCommand.newBuilder().setMerge(MergeSpec.getDefaultInstance()));
        publishBackup(BackupSummary.newBuilder().setBackup("3"));
        failJob("merge", "a file is corrupt");

        assertThat(getSchedule().getNeedsFullBackup()).isFalse();
    }

    @Test
    void unconfirmedBackupIsNoRecoveryPoint() {
        long cutTimeUs = getSchedule().getCutTimeUs();

        publishBackup(BackupSummary.newBuilder().setBackup("3").addUnconfirmedShards(1));

        assertThat(getSchedule().getCutTimeUs()).isEqualTo(cutTimeUs).isPositive();
        assertThat(getSchedule().getBackupFailure()).contains("no second replica");
    }

    private void setClusterVersion(int version) {
        script.state.membership.publishTopology(
                script.state.getTopology().toBuilder().setClusterVersion(version));
    }

    private BackupScheduleState getSchedule() {
        return script.state.schedule.findSchedule().orElseThrow();
    }

    private void publishBackup(BackupSummary.Builder backup) {
        String job = "backup-" + backup.getBackup();
        beginJob(job, true, BeginRepositoryJobCommand.newBuilder().setBackup(BackupSpec.getDefaultInstance()));
        JobStep.Builder step = JobStep.newBuilder().setJob(job);
        step.getStateBuilder().getBackupBuilder().setTimeUs(script.state.getTimeUs());
        step.getResultBuilder().setBackup(backup);
        assertThat(applyStep(step)).isTrue();
    }

    private void failMerge() {
        beginJob("merge", true, BeginRepositoryJobCommand.newBuilder().setMerge(MergeSpec.getDefaultInstance()));
        failJob("merge", "a file is corrupt");
    }

    private void failPruneAtNewest(String job, String backupId) {
        beginPrune(job);
        failJob(job, Repositories.formatNewestDamage(backupId) + ", so nothing was deleted");
    }

    private OutcomeStatus beginPrune(String job) {
        return beginJob(job, true, BeginRepositoryJobCommand.newBuilder().setPrune(PruneSpec.getDefaultInstance()));
    }

    private OutcomeStatus beginJob(String job, boolean scheduled, BeginRepositoryJobCommand.Builder begin) {
        begin.getSubmissionBuilder().setScheduled(scheduled);
        return script.runForStatus(
                Command.newBuilder().setId(job).setBeginRepositoryJob(begin).build());
    }

    private boolean commitJob(String job) {
        return applyStep(JobStep.newBuilder().setJob(job).setCommits(true));
    }

    private void failJob(String job, String reason) {
        assertThat(applyStep(JobStep.newBuilder().setJob(job).setFailure(Outcomes.createRejected(reason))))
                .isTrue();
    }

    private boolean applyStep(JobStep.Builder step) {
        return script.applyAction(CoordinatorAction.newBuilder().setJobStep(step))
                .accepted();
    }
}
