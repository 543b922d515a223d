package io.shardfence.raft;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks Raft's safety properties over all replicas of one group, as they act. */
final class GroupHistory {
    private final NavigableMap<Long, Long> digestsByIndex = new TreeMap<>();
    private final Map<Long, Integer> leadersByTerm = new TreeMap<>();

    /** {@code digest} covers all commands up to {@code index}, so equal digests mean equal histories. */
    void recordApplied(long index, long digest) {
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
                expected == null || expected == index, "applied command " + index + ", but expected " + expected);
    }

    void recordLeader(long term, int node) {
        Integer earlier = leadersByTerm.put(term, node);
        checkCondition(earlier == null, "nodes " + earlier + " and " + node + " were both elected in term " + term);
    }

    /** Returns the index of the last command that any replica has applied. */
    long getLastIndex() {
        return digestsByIndex.isEmpty() ? 0 : digestsByIndex.lastKey();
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
