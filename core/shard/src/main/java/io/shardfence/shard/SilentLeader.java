package io.shardfence.shard;

/** Finds out that a recipient's leader does not answer this server, although it leads, so that the link must be at fault. */
final class SilentLeader {
    /** Much longer than a shard needs to replace a dead leader, and shorter than a move may stall. */
    private static final long MIN_SILENCE_MS = 4_000;

    private final ShardDirectory directory;
    private int node;
    private long firstFailureMs;
    private long lastFailureMs;

    SilentLeader(ShardDirectory directory) {
        this.directory = directory;
    }

    /** Records that a request to {@code failedNode} has timed out or lost its connection. */
    void recordFailure(int failedNode, long nowMs) {
        if (!isSilent(failedNode)) {
            node = failedNode;
            firstFailureMs = nowMs;
        }
        lastFailureMs = nowMs;
    }

    /** Returns whether {@code leaderNode} has answered no copy of this server since a request to it failed. */
    boolean isSilent(int leaderNode) {
        return node != 0 && leaderNode == node && directory.getLastCopyReplyMs(node) <= firstFailureMs;
    }

    /** {@code leaderNode} is the leader that another replica has just named. */
    boolean isCutOff(int leaderNode) {
        return isSilent(leaderNode) && lastFailureMs - firstFailureMs >= MIN_SILENCE_MS;
    }

    void clearFailures() {
        node = 0;
    }
}
