package io.shardfence.shard.copy;

import io.shardfence.shard.context.ShardDirectory;

/** Finds out that a recipient's leader does not answer this server, although it leads, so that the link must be at fault. */
final class SilentLeader {
    /** Much longer than a shard needs to replace a dead leader, and shorter than a move may stall. */
    static final long MIN_SILENCE_MS = 4_000;

    /** A copy without changes sends no batch whose answer would clear its failures, so they expire. */
    private static final long MAX_FAILURE_AGE_MS = 10_000;

    private final ShardDirectory directory;
    private int node;
    private long firstFailureMs;
    private long lastFailureMs;

    SilentLeader(ShardDirectory directory) {
        this.directory = directory;
    }

    /** Records that a request to {@code failedNode} has timed out or lost its connection. */
    void recordFailure(int failedNode, long nowMs) {
        if (!isSilent(failedNode, nowMs)) {
            node = failedNode;
            firstFailureMs = nowMs;
        }
        lastFailureMs = nowMs;
    }

    /** Returns whether {@code leaderNode} has answered no batch of this server since a request to it failed. */
    boolean isSilent(int leaderNode, long nowMs) {
        return node != 0
                && leaderNode == node
                && nowMs - lastFailureMs <= MAX_FAILURE_AGE_MS
                && directory.getLastCopyReplyMs(node) <= firstFailureMs;
    }

    /** {@code leaderNode} is the leader that another replica has just named. */
    boolean isCutOff(int leaderNode, long nowMs) {
        return isSilent(leaderNode, nowMs) && lastFailureMs - firstFailureMs >= MIN_SILENCE_MS;
    }

    void clearFailures() {
        node = 0;
    }
}
