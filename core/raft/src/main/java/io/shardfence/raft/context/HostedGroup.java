package io.shardfence.raft.context;

import io.shardfence.raft.Replica;
import io.shardfence.raft.log.RaftLog;

/** A replica, as the services of its process drive it. */
public interface HostedGroup extends Replica {
    int getId();

    RaftLog getLog();

    boolean isClosed();

    /** Writes the hard state, and requests a sync of the log store and a {@link #flush}. */
    void saveState();

    /** Returns the task to run when a sync of the log store that starts now has completed. */
    Runnable prepareSync();

    /** Applies up to {@code maxCount} committed entries until {@code deadlineMs}, and returns their number. */
    int applyEntries(int maxCount, long deadlineMs);

    /** Makes the state store's open batch hold the complete state at the applied index. */
    void saveAppliedState();

    /** Returns the task to run when a flush of the state store that starts now is durable. */
    Runnable prepareStateFlush();

    /** Has {@link #flush} run at the end of this turn. */
    void requestFlush();

    /** Sends what the changes of this turn require. */
    void flush();

    /** Returns whether the group needs the next tick even if nothing happens until then. */
    boolean onTick();

    /** Reports that the failure detector has changed its verdict on {@code node}. */
    void onPeerChange(int node, boolean alive);
}
