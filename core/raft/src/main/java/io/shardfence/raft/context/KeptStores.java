package io.shardfence.raft.context;

import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.raft.log.LogPosition;

/** The damaged stores that this process has moved aside, and keeps until its replicas are rebuilt. */
public interface KeptStores {
    boolean hasKeptStores();

    /** Returns the last entry of {@code group} that the kept stores record as committed. Its index is 0 if there is none. */
    RaftAppliedState getKeptCommit(int group);

    /** Returns an upper bound of the entries after {@link #getKeptCommit} in the kept log. No log reaches it if the damage hides that log's end. */
    LogPosition getKeptEnd(int group);

    /** An override or a restore of volumes has made {@code group} go on without this node, so its log may never reach the kept commit. */
    void abandonCommit(int group);

    /** The rows of a replica that is being rebuilt have joined the discarded stores. */
    void onRowsRetained();

    /** Leaves the deletion of the discarded stores, if there are any, to an operator. */
    void archiveDiscardedStores();
}
