package io.shardfence.coordinator.request;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.LoadSpec;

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
        switch (job.getSpecCase()) {
            case BACKUP -> {
                validator.checkOptionalName("hold", job.getBackup().getHold());
                problems.checkRange("max_pause_ms", job.getBackup().getMaxPauseMs(), 0, Limits.MAX_CUT_PAUSE_MS);
            }
            case VERIFY -> validator.checkOptionalName("backup", job.getVerify().getBackup());
            case PRUNE -> problems.checkRange("keep", job.getPrune().getKeep(), 1, Integer.MAX_VALUE);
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
}
