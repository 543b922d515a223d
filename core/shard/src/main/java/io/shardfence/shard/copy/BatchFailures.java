package io.shardfence.shard.copy;

/** Counts the batches of a copy's latest move that have failed since the recipient's cursor last advanced. */
final class BatchFailures {
    /** After this many failures in a row, further attempts no longer count as progress. */
    static final int MAX_COUNT = 3;

    private long failedMoveId;
    private int count;

    void recordFailure(long moveId) {
        count = failedMoveId == moveId ? count + 1 : 1;
        failedMoveId = moveId;
    }

    boolean isFailing(long moveId) {
        return failedMoveId == moveId && count >= MAX_COUNT;
    }

    void onCursorAdvanced() {
        count = 0;
    }
}
