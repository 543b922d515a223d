package io.shardfence.raft;

import java.util.ArrayDeque;

/** Discards the checkpointed entries of one group once no replica is likely to need them. */
final class LogCompactor {
    /** Entries are also discarded after this many checkpoint intervals, so that an idle log shrinks too. */
    private static final int RETAINED_INTERVAL_COUNT = 8;
    /** For a live follower that lags, a leader extends both limits by this factor. */
    private static final int LAGGING_FOLLOWER_FACTOR = 4;

    private final RaftGroup group;
    private final HostContext host;
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    private long markedIndex;
    private long unneededIndex;

    LogCompactor(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    /** Saves the group's state. Returns the task to run when the checkpoint that starts now is durable. */
    Runnable prepareCheckpoint() {
        group.applier.saveState();
        Mark mark = createMark();
        return () -> {
            addMark(mark);
            compact();
        };
    }

    /** Records that the restored state is durable. */
    void start() {
        addMark(createMark());
    }

    long getFlushedIndex() {
        return markedIndex;
    }

    long getUnneededIndex() {
        return unneededIndex;
    }

    long getRetainedIndex() {
        return Math.min(markedIndex, Math.max(unneededIndex, group.log.getBaseIndex()));
    }

    /** Records that no member needs the entries up to {@code index}. */
    void markUnneeded(long index) {
        unneededIndex = Math.max(unneededIndex, index);
    }

    void compact() {
        if (marks.isEmpty() || group.isClosed()) {
            return;
        }
        long index = findExpiredIndex(1);
        Leader leader = group.getLeaderRole();
        if (leader != null) {
            index = Math.min(index, leader.getMinimum(Replicator::getNeededBaseIndex));
            index = Math.max(index, findExpiredIndex(LAGGING_FOLLOWER_FACTOR));
            index = Math.min(index, leader.getMinimum(Replicator::getPinnedBaseIndex));
        }
        group.log.compactThrough(index);
        marks.removeIf(mark -> mark.index() <= group.log.getBaseIndex());
    }

    private Mark createMark() {
        return new Mark(group.applier.getAppliedIndex(), host.appendedBytes, host.getNowMs());
    }

    private void addMark(Mark mark) {
        if (mark.index() > markedIndex) {
            markedIndex = mark.index();
            marks.add(mark);
            group.follower.requestReply();
        }
    }

    private long findExpiredIndex(int factor) {
        RaftLimits limits = host.options.limits();
        long index = 0;
        for (Mark mark : marks) {
            long ageMs = host.getNowMs() - mark.timeMs();
            if ((host.appendedBytes - mark.appendedBytes()) / factor >= limits.retainedLogBytes()
                    || ageMs / factor / RETAINED_INTERVAL_COUNT >= limits.checkpointIntervalMs()) {
                index = mark.index();
            }
        }
        return index;
    }

    /** A durable checkpoint at {@code index}, begun when all groups together had logged {@code appendedBytes}. */
    private record Mark(long index, long appendedBytes, long timeMs) {}
}
