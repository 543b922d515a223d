package io.shardfence.raft.replication;

import io.shardfence.protocol.wire.RaftRetention;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;

/** Discards the flushed entries of one group when no member needs them, or when the {@code DiskBudget} is exceeded. */
public final class LogRetention {
    private final ReplicationGroup group;
    private final HostContext host;
    private RaftRetention needs = RaftRetention.getDefaultInstance();
    private long flushedIndex;
    private int resetCount;

    public LogRetention(ReplicationGroup group, HostContext host, long flushedIndex) {
        this.group = group;
        this.host = host;
        this.flushedIndex = flushedIndex;
    }

    /** Returns the index after which a restart needs the log. A replica without state has one too. */
    public long getFlushedIndex() {
        return flushedIndex;
    }

    /** Returns the flushed index as far as it counts toward discarding entries. */
    long getCountedIndex() {
        return Math.min(flushedIndex, group.getApplier().getCompleteIndex());
    }

    RaftRetention getNeeds() {
        return needs;
    }

    /** Returns the task to run when the flush that starts now is durable. */
    public Runnable prepareFlush() {
        long index = group.getApplier().getAppliedIndex();
        int resetCountAtStart = resetCount;
        return () -> {
            if (index > flushedIndex && resetCount == resetCountAtStart && !group.isClosed()) {
                flushedIndex = index;
                group.getFollower().requestReply();
                compactLog();
            }
        };
    }

    /** Resets the flushed index, and ignores the flush in progress, whose index refers to the replaced log. */
    public void resetFlushedIndex() {
        flushedIndex = 0;
        resetCount++;
    }

    void setNeeds(RaftRetention newNeeds) {
        needs = newNeeds;
        compactLog();
    }

    /** Computes which entries the members still need, from the indexes that they have reported to {@code leader}. */
    void updateNeeds(Leader leader) {
        long allIndex = Math.min(flushedIndex, leader.getMinimum(Replicator::getUnneededIndex));
        long liveIndex = Math.min(flushedIndex, leader.getMinimum(Replicator::getUnneededIndexIfLive));
        long quorumIndex = leader.getQuorumValue(
                group.getApplier().hasState() ? getCountedIndex() : 0, Replicator::getDurableStateIndex);
        if (allIndex != needs.getAllIndex()
                || liveIndex != needs.getLiveIndex()
                || quorumIndex != needs.getQuorumIndex()) {
            setNeeds(RaftRetention.newBuilder()
                    .setAllIndex(allIndex)
                    .setLiveIndex(liveIndex)
                    .setQuorumIndex(quorumIndex)
                    .build());
        }
    }

    /**
     * Discards flushed entries. Those that a quorum has not flushed stay, whatever the budget. Otherwise a majority
     * could fall behind the log, and discard its states for snapshots at the same time.
     */
    public void compactLog() {
        long maxIndex = Math.min(flushedIndex, needs.getQuorumIndex());
        long index = needs.getAllIndex();
        if (maxIndex <= group.getLog().getBaseIndex()) {
            return;
        }
        if (index < maxIndex) {
            index = Math.max(index, Math.min(needs.getLiveIndex(), findExcessIndex(host.budget.absentMemberBytes())));
            index = Math.max(index, findExcessIndex(host.budget.liveMemberBytes()));
        }
        index = Math.min(index, maxIndex);
        if (index > group.getLog().getBaseIndex()) {
            host.hitProbe(index > needs.getAllIndex() ? RaftProbe.LOG_COMPACTED_BY_BUDGET : RaftProbe.LOG_COMPACTED);
            group.getLog().compactThrough(index);
            // The store frees files only with a sync, which saving the new base position requests.
            group.saveState();
        }
    }

    private long findExcessIndex(long budgetBytes) {
        return host.logStore.findLastExcessIndex(group.getId(), budgetBytes);
    }
}
