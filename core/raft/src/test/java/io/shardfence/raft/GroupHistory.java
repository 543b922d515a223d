package io.shardfence.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks Raft's safety properties over all replicas of one group, as they act. */
final class GroupHistory {
    private final NavigableMap<Long, Long> digestsByIndex = new TreeMap<>();
    private final Map<Long, Integer> leadersByTerm = new TreeMap<>();
    private final Map<Long, Long> parentsByDigest = new HashMap<>();
    /** The newest state that a leader has shown to a client. */
    private long servedDigest;
    /** Disks were rolled back, so only what leaders serve must form one history. */
    private boolean allowsDivergence;

    /** Lets the group lose the commands that followed the state {@code digest}, but none that it serves from now on. */
    void allowLossAfter(long digest) {
        allowsDivergence = true;
        servedDigest = digest;
    }

    boolean allowsDivergence() {
        return allowsDivergence;
    }

    void recordParent(long digest, long parentDigest) {
        parentsByDigest.put(digest, parentDigest);
    }

    void recordServed(long digest) {
        if (includes(digest, servedDigest)) {
            servedDigest = digest;
        } else {
            checkCondition(includes(servedDigest, digest), "leaders disagree on the commands that were served");
        }
    }

    long getServedDigest() {
        return servedDigest;
    }

    /** Returns whether the state {@code digest} has all commands of the state {@code earlierDigest}. */
    boolean includes(long digest, long earlierDigest) {
        long ancestor = digest;
        while (ancestor != earlierDigest && ancestor != 0) {
            ancestor = parentsByDigest.get(ancestor);
        }
        return ancestor == earlierDigest;
    }

    /** {@code digest} covers all commands up to {@code index}, so equal digests mean equal histories. */
    void recordApplied(long index, long digest) {
        if (allowsDivergence) {
            return;
        }
        Long earlier = digestsByIndex.get(index);
        if (earlier == null) {
            checkCondition(index > getLastIndex(), "command " + index + " was first applied after " + getLastIndex());
            digestsByIndex.put(index, digest);
        } else {
            checkCondition(earlier == digest, "replicas disagree on the history up to index " + index);
        }
    }

    void checkSuccessor(long previousIndex, long index) {
        Long expected = digestsByIndex.higherKey(previousIndex);
        checkCondition(
                allowsDivergence || expected == null || expected == index,
                "applied command " + index + ", but expected " + expected);
    }

    void recordLeader(long term, int node) {
        Integer earlier = leadersByTerm.put(term, node);
        checkCondition(
                allowsDivergence || earlier == null,
                "nodes " + earlier + " and " + node + " were both elected in term " + term);
    }

    /** Returns the index of the last command that any replica has applied, or 0 if that may be lost. */
    long getLastIndex() {
        return allowsDivergence || digestsByIndex.isEmpty() ? 0 : digestsByIndex.lastKey();
    }

    int getElectionCount() {
        return leadersByTerm.size();
    }

    static void checkCondition(boolean condition, String message) {
        if (!condition) {
            throw new AssertionError(message);
        }
    }
}
