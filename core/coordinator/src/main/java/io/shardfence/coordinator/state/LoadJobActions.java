package io.shardfence.coordinator.state;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.LoadDirective;
import io.shardfence.protocol.wire.LoadMode;
import io.shardfence.protocol.wire.LoadSource;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreStage;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rules of load.pml for the jobs that restore or import. At most one is active, and no chunk moves until it has committed or ended. */
public final class LoadJobActions {
    public static final String IMPORT_KIND = "import";

    private final ClusterState state;
    private final StateContext context;

    LoadJobActions(ClusterState state, StateContext context) {
        this.state = state;
        this.context = context;
    }

    /** Returns the default instance unless {@code job} restores or imports. */
    public static LoadSpec getSpec(BeginRepositoryJobCommand job) {
        return job.hasImport() ? job.getImport() : job.getRestore();
    }

    static boolean isLoad(BeginRepositoryJobCommand job) {
        return job.hasRestore() || job.hasImport();
    }

    /** Returns the active job whose rows the shards are to load. */
    public @Nullable ActiveJob findLoadingJob() {
        for (ActiveJob job : state.jobs.getAllActive()) {
            if (isLoad(job.repositoryJob.getCommand()) && job.repositoryJob.getCommitTimeUs() == 0) {
                return job;
            }
        }
        return null;
    }

    /** A copy would miss the rows that a shard loads or discards, because those are not recorded as changes. */
    public boolean barsMoves() {
        return findLoadingJob() != null || state.restores.isDiscarding();
    }

    public Optional<LoadDirective> findDirective() {
        ActiveJob active = findLoadingJob();
        if (active == null) {
            return Optional.empty();
        }
        BeginRepositoryJobCommand job = active.repositoryJob.getCommand();
        LoadSpec spec = getSpec(job);
        LoadMode importMode = spec.getOverwrite() ? LoadMode.LOAD_MODE_OVERWRITE_ROWS : LoadMode.LOAD_MODE_KEEP_ROWS;
        return Optional.of(LoadDirective.newBuilder()
                .setLoadId(spec.getLoadId())
                .setMode(job.hasImport() ? importMode : LoadMode.LOAD_MODE_RESTORE)
                .setSource(LoadSource.newBuilder()
                        .setJob(active.getId())
                        .setRepository(job.getRepository())
                        .setHasSecrets(job.getSubmission().getHasSecrets())
                        .setBackupId(spec.getBackup())
                        .setServedManifest(spec.getServedManifest())
                        .setTableByteCount(spec.getTableByteCount()))
                .build());
    }

    /** Returns why {@code job}, which restores or imports, cannot begin. */
    Optional<String> findRefusal(BeginRepositoryJobCommand job, String capacityRefusal) {
        ActiveJob loading = findLoadingJob();
        RestoreRecord restore = state.restores.getRecord();
        if (loading != null) {
            return Optional.of("job " + loading.getId() + " is loading rows");
        } else if (job.hasRestore()) {
            return Restores.getToken(restore) == job.getRestore().getRestoreVersion()
                            && restore.getStage() == RestoreStage.RESTORE_STAGE_LOADING
                            && restore.getRestoreId() == job.getRestore().getLoadId()
                    ? Optional.empty()
                    : Optional.of("another command has begun, resumed or ended a restore: the restore version is "
                            + restore.getVersion() + ", not " + job.getRestore().getRestoreVersion());
        } else if (state.restores.isUnfinished()) {
            return Optional.of(Restores.UNFINISHED_REASON);
        }
        return state.jobs.getActive().stream()
                .findFirst()
                .map(moving -> "job " + moving.getId() + " is moving chunks")
                .or(() -> Optional.of(capacityRefusal).filter(refusal -> !refusal.isEmpty()));
    }

    /** Ends every undecided move, and makes every copy start again after the load. */
    void dropCopies() {
        state.moves.abortMoves(copy -> true);
        state.moves.restartCopies();
        context.listener.onSettingsChanged();
    }

    /** The step that commits a restore also lifts its fence, so no abort, discard or takeover can come in between. */
    void onJobCommitted(ActiveJob active) {
        BeginRepositoryJobCommand job = active.repositoryJob.getCommand();
        if (job.hasRestore()) {
            Command finish = createFinishCommand(job, "job " + active.getId());
            if (state.commands.findRecord(finish.getId()) == null && !state.operationIds.isConflicting(finish)) {
                state.commands.executeCommand(finish, CommandActions.createAction(finish));
            } else {
                state.restores.finishRestore(finish);
            }
        } else if (job.hasImport()) {
            context.listener.onSettingsChanged();
        }
    }

    /** Records the outcome of the restore that {@code job} loads, so that a repetition with its id is refused before it sets a fence. */
    void recordAbortedRestore(BeginRepositoryJobCommand job, Command cause) {
        Command finish = createFinishCommand(job, cause.getCaller());
        if (state.commands.findRecord(finish.getId()) == null && !finish.getId().equals(cause.getId())) {
            state.commands.recordCommand(
                    finish,
                    Outcomes.createRejected("restore " + finish.getId()
                            + " was aborted; resume it with another id, or run `shardfence restore --discard`"));
        }
    }

    private Command createFinishCommand(BeginRepositoryJobCommand job, String caller) {
        Command.Builder finish =
                Command.newBuilder().setId(job.getRestore().getFinishId()).setCaller(caller);
        finish.getFinishRestoreBuilder()
                .setVersion(job.getRestore().getRestoreVersion())
                .setBackup(state.restores.getRecord().getBackup());
        return finish.build();
    }

    /** Ends the job of a restore whose token a command has replaced. */
    void onRestoreChanged() {
        failLoadingJob(Outcomes.createRetryable("another command has resumed, abandoned or discarded the restore"));
    }

    void failLoadingJob(Outcome failure) {
        ActiveJob active = findLoadingJob();
        if (active != null) {
            active.job = active.job.toBuilder().setFailure(failure).build();
            state.jobs.endJob(active, JobState.JOB_STATE_FAILED);
        }
    }
}
