package io.shardfence.coordinator.request;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.BackupSchedule;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.PruneSpec;

/** Checks the arguments of a repository job. */
record RepositoryJobValidator(CommandValidator validator, Problems problems) {
    private static final int MAX_LOCATION_LENGTH = 4_096;
    private static final int MAX_MANIFEST_BYTES = 1_024;

    void checkJob(BeginRepositoryJobCommand job) {
        problems.checkRange(
                "the length of repository.location",
                job.getRepository().getLocation().length(),
                0,
                MAX_LOCATION_LENGTH);
        validator.checkText("repository.repository_id", job.getRepository().getRepositoryId());
        problems.checkRange("submission.timeout_ms", job.getSubmission().getTimeoutMs(), 1, Long.MAX_VALUE / 16);
        // The marker also proves that the caller can write to the repository that the servers are to change.
        problems.checkCondition(
                !(job.hasBackup() || job.hasVerify() || job.hasPrune() || job.hasMerge())
                        || !job.getSubmission().getMarker().isEmpty(),
                "submission.marker is required");
        switch (job.getSpecCase()) {
            case BACKUP -> {
                validator.checkOptionalName("hold", job.getBackup().getHold());
                problems.checkRange("max_pause_ms", job.getBackup().getMaxPauseMs(), 0, Limits.MAX_CUT_PAUSE_MS);
            }
            case VERIFY -> validator.checkOptionalName("backup", job.getVerify().getBackup());
            case MERGE -> {}
            case PRUNE -> checkRetention(job.getPrune());
            case RESTORE -> {
                checkLoad(job.getRestore());
                problems.checkRange("restore_version", job.getRestore().getRestoreVersion(), 1, Long.MAX_VALUE);
                problems.checkCondition(!job.getRestore().getFinishId().isEmpty(), "finish_id is required");
                validator.checkOptionalName("finish_id", job.getRestore().getFinishId());
            }
            case IMPORT -> checkLoad(job.getImport());
            case SPEC_NOT_SET -> problems.checkCondition(false, "the job has no kind that this version knows");
        }
    }

    private void checkLoad(LoadSpec load) {
        problems.checkCondition(load.getLoadId() != 0, "load_id must not be 0");
        problems.checkCondition(
                load.getBackup().isEmpty() != load.getServedManifest().isEmpty(),
                "give one of backup and served_manifest");
        validator.checkOptionalName("backup", load.getBackup());
        problems.checkRange(
                "the length of served_manifest", load.getServedManifest().size(), 0, MAX_MANIFEST_BYTES);
        problems.checkRange("table_byte_count", load.getTableByteCount(), 0, Long.MAX_VALUE);
    }

    void checkSchedule(BackupSchedule schedule) {
        if (schedule.getEveryMs() == 0) {
            return;
        }
        problems.checkRange(
                "every_ms", schedule.getEveryMs(), Limits.MIN_BACKUP_INTERVAL_MS, Limits.MAX_BACKUP_INTERVAL_MS);
        checkJob(BeginRepositoryJobCommand.newBuilder()
                .setRepository(schedule.getRepository())
                .setSubmission(schedule.getSubmission())
                .setBackup(schedule.getBackup())
                .build());
        problems.checkCondition(!schedule.getSubmission().getHasSecrets(), "a schedule has no secrets");
        if (schedule.hasRetention()) {
            checkRetention(schedule.getRetention());
        }
    }

    private void checkRetention(PruneSpec spec) {
        problems.checkRange("keep", spec.getKeep(), 1, Integer.MAX_VALUE);
        problems.checkRange("keep_within_ms", spec.getKeepWithinMs(), 0, Long.MAX_VALUE);
        problems.checkRange("keep_daily", spec.getKeepDaily(), 0, Integer.MAX_VALUE);
        problems.checkRange("keep_monthly", spec.getKeepMonthly(), 0, Integer.MAX_VALUE);
        problems.checkRange("keep_yearly", spec.getKeepYearly(), 0, Integer.MAX_VALUE);
    }
}
