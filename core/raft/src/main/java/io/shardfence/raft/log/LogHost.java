package io.shardfence.raft.log;

import io.shardfence.protocol.env.LogStore;
import io.shardfence.raft.RaftProbe;

/** What a {@link RaftLog} needs from its process. */
public interface LogHost {
    LogStore getLogStore();

    EntryCache.Budget getCacheBudget();

    /** Counts an appended entry, whose {@link Payloads#getCostBytes cost} is {@code costBytes}. */
    void recordAppend(long costBytes);

    /** Reports that the set of nodes in the log's memberships may have changed. */
    void invalidateMembers();

    void hitProbe(RaftProbe probe);
}
