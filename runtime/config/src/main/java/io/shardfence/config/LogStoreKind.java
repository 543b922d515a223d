package io.shardfence.config;

import java.util.Locale;

/** Where a node keeps its Raft logs. A data directory keeps the kind with which it was created. */
public enum LogStoreKind {
    /** Preallocated segment files. */
    SEGMENTED,
    /**
     * A second RocksDB instance. It is not the default because it writes on the event loop and has a longer fsync tail
     * (journal/log-store.md). Select it to compare, or to rule out a fault in the segmented log.
     */
    ROCKSDB;

    public static final LogStoreKind DEFAULT = SEGMENTED;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
