package io.shardfence.coordinator.state;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_NOT_FOUND;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_TOO_LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.BackupOperationIds;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RestoreStage;
import io.shardfence.protocol.wire.UpdateJobCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An abort answers for the work that runs under the id which the user has chosen. */
class OperationIdsTest {
    private static final String PRUNE_PATH = "/v1/backups/prune";

    private final StateScript script = new StateScript(4, 4, 0);
    private int abortCount;

    @BeforeEach
    void finalizeUpgrade() {
        setClusterVersion(VersionRange.VERSION_9);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nightly", "an id with spaces"})
    void abortOfAnHttpPruneEndsItsJob(String id) {
        String job = BackupOperationIds.getJobId(id);
        beginOperation(id, PRUNE_PATH);
        beginPrune(job);

        assertThat(abortJob(id)).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(commitJob(job)).isFalse();
    }

    @Test
    void httpPruneIsPausedByItsIdAndCannotBeAbortedAfterItsCommit() {
        beginOperation("nightly", PRUNE_PATH);
        beginPrune("http-nightly");
        script.runCommand(Commands.createJobUpdate(
                "pause", UpdateJobCommand.newBuilder().setJob("nightly").setPaused(true)));
        assertThat(commitJob("http-nightly")).isFalse();

        script.runCommand(Commands.createResume("resume", "nightly"));
        assertThat(commitJob("http-nightly")).isTrue();
        assertThat(abortJob("nightly")).isEqualTo(OUTCOME_STATUS_TOO_LATE);
    }

    @Test
    void notFoundBarsALaterRequestAndTheJobOfAnEarlierOne() {
        beginOperation("earlier", PRUNE_PATH);
        assertThat(abortJob("earlier")).isEqualTo(OUTCOME_STATUS_NOT_FOUND);
        assertThat(abortJob("later")).isEqualTo(OUTCOME_STATUS_NOT_FOUND);

        assertThat(beginPrune("http-earlier")).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(beginOperation("later", "/v1/import")).isEqualTo(OUTCOME_STATUS_REJECTED);
    }

    @Test
    void endedJobWithTheSameIdDoesNotHideAnHttpPrune() {
        beginPrune("nightly");
        abortJob("nightly");
        beginOperation("nightly", PRUNE_PATH);
        beginPrune("http-nightly");

        assertThat(abortJob("nightly")).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(commitJob("http-nightly")).isFalse();
    }

    @Test
    void abortOfAnHttpImportIsRejected() {
        beginOperation("rows", "/v1/import");

        assertThat(abortJob("rows")).isEqualTo(OUTCOME_STATUS_REJECTED);
    }

    @Test
    void abortOfARestoreEndsItsJobAndRefusesItsRepetition() {
        beginRestore();
        beginLoad("load");

        assertThat(abortJob("drill")).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(script.state.jobs.findJob("load").getState()).isEqualTo(JobState.JOB_STATE_ABORTED);
        assertThat(script.getOutcome("drill").getStatus()).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(beginLoad("second-load")).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.state.restores.isUnfinished()).isTrue();
    }

    @Test
    void idOfARestoreNamesItsJobAfterTheCommit() {
        beginRestore();
        beginLoad("load");
        commitJob("load");

        assertThat(script.state.operationIds.resolveJobId("drill")).isEqualTo("load");
    }

    @Test
    void idOfARestoreNamesItsJobAfterAnAbort() {
        beginRestore();
        beginLoad("load");
        abortJob("drill");

        assertThat(script.state.operationIds.resolveJobId("drill")).isEqualTo("load");
        assertThat(abortJob("drill")).isEqualTo(OUTCOME_STATUS_OK);
    }

    @Test
    void abortBarsTheRepetitionOfARestoreWhoseJobHasEnded() {
        beginRestore();
        beginLoad("load");
        abortJob("load");

        assertThat(abortJob("drill")).isEqualTo(OUTCOME_STATUS_NOT_FOUND);
        assertThat(beginLoad("second-load")).isEqualTo(OUTCOME_STATUS_REJECTED);
    }

    @Test
    void notFoundBarsTheJobOfARestore() {
        beginRestore();
        assertThat(abortJob("drill")).isEqualTo(OUTCOME_STATUS_NOT_FOUND);

        assertThat(beginLoad("load")).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.getOutcome("drill").getStatus()).isEqualTo(OUTCOME_STATUS_REJECTED);
    }

    @Test
    void abortOfAFinishedRestoreIsTooLate() {
        beginRestore();
        beginLoad("load");
        commitJob("load");

        assertThat(abortJob("drill")).isEqualTo(OUTCOME_STATUS_TOO_LATE);
    }

    @Test
    void onlyItsJobEndsARestoreUnderTheIdOfAnHttpOperation() {
        beginRestore();
        beginLoad("load");
        beginOperation("drill", "/v1/restore");

        assertThat(script.runForStatus(Commands.createRestoreFinish("drill", 1)))
                .isEqualTo(OUTCOME_STATUS_ID_CONFLICT);
        assertThat(script.runForStatus(Commands.createRestoreAbandon("drill", 1)))
                .isEqualTo(OUTCOME_STATUS_ID_CONFLICT);
        assertThat(script.state.restores.isUnfinished()).isTrue();

        assertThat(commitJob("load")).isTrue();
        assertThat(script.state.restores.isUnfinished()).isFalse();
    }

    @Test
    void belowVersion9AnAbortIsAppliedAsByTheEarlierRelease() {
        setClusterVersion(8);
        beginOperation("nightly", PRUNE_PATH);
        beginPrune("http-nightly");

        assertThat(abortJob("nightly")).isEqualTo(OUTCOME_STATUS_NOT_FOUND);
        assertThat(abortJob("later")).isEqualTo(OUTCOME_STATUS_NOT_FOUND);
        assertThat(commitJob("http-nightly")).isTrue();
        assertThat(beginOperation("later", PRUNE_PATH)).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(script.state.operationIds.findReply("later")).isEmpty();
    }

    private void setClusterVersion(int version) {
        script.state.membership.publishTopology(
                script.state.getTopology().toBuilder().setClusterVersion(version));
    }

    private OutcomeStatus beginOperation(String id, String path) {
        Command.Builder begin = Command.newBuilder().setId(BackupOperationIds.getBeginId(id));
        begin.getBeginBackupOperationBuilder().setId(id).setPath(path);
        return script.runForStatus(begin.build());
    }

    private OutcomeStatus beginPrune(String job) {
        Command.Builder begin = Command.newBuilder().setId(job);
        begin.getBeginRepositoryJobBuilder().getPruneBuilder().setKeep(1);
        return script.runForStatus(begin.build());
    }

    private void beginRestore() {
        Command.Builder restore = Commands.createRestoreBegin("begin", "backup", 0).toBuilder();
        restore.getBeginRestoreBuilder()
                .setStage(RestoreStage.RESTORE_STAGE_LOADING)
                .setRestoreId(7);
        assertThat(script.runForStatus(restore.build())).isEqualTo(OUTCOME_STATUS_OK);
    }

    /** Begins a job of {@code restore --id drill}. */
    private OutcomeStatus beginLoad(String job) {
        Command.Builder begin = Command.newBuilder().setId(job);
        begin.getBeginRepositoryJobBuilder()
                .getRestoreBuilder()
                .setRestoreVersion(1)
                .setLoadId(7)
                .setFinishId("drill");
        return script.runForStatus(begin.build());
    }

    private OutcomeStatus abortJob(String job) {
        return script.runForStatus(Commands.createAbort("abort-" + abortCount++, job));
    }

    private boolean commitJob(String job) {
        return script.applyAction(CoordinatorAction.newBuilder()
                        .setJobStep(JobStep.newBuilder().setJob(job).setCommits(true)))
                .accepted();
    }
}
