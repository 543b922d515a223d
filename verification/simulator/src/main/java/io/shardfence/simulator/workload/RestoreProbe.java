package io.shardfence.simulator.workload;

/** The situations of a restore that a campaign must reach. */
public enum RestoreProbe {
    RESTORER_KILLED,
    RESTORE_RESUMED,
    RESTORE_ABANDONED,
    BATCH_LOADED,
    BATCH_SENT_ROW_BY_ROW,
    FORMER_RESTORER_REFUSED,
    USER_REFUSED,
    CHUNK_MOVED_DURING_RESTORE
}
