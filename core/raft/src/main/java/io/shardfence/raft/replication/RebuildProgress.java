package io.shardfence.raft.replication;

import io.shardfence.protocol.wire.RebuildStatus;

/** The rebuild of a replica from a peer's snapshot. */
public interface RebuildProgress {
    boolean needsSnapshot();

    /** Returns whether the log was emptied in memory only, so that it must not be written. */
    boolean isReplacingLog();

    RebuildStatus describeRebuild();

    /** Reports that the leader no longer has the entries that this replica lacks, up to {@code index}. */
    void onLogGap(long index);

    /** Reports that the leader's entries continue this replica's log. */
    void onLogMatch();
}
