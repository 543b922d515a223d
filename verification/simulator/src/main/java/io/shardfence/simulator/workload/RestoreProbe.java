package io.shardfence.simulator.workload;

/** The situations of a restore or an import that a campaign must reach. */
public enum RestoreProbe {
    RESTORER_KILLED,
    RESTORE_RESUMED,
    RESTORE_ABANDONED,
    RESTORE_DISCARDED,
    RESTORE_JOB_ABORTED,
    IMPORT_COMMITTED,
    IMPORT_ABORTED,
    FORMER_RESTORER_REFUSED,
    USER_REFUSED,
    CHUNK_MOVED_DURING_RESTORE
}
