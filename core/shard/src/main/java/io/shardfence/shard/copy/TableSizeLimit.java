package io.shardfence.shard.copy;

/**
 * A slow start for the table files to one recipient. A change of leader discards the files in transfer, so a copy advances only
 * if they are smaller than what one term transfers.
 */
final class TableSizeLimit {
    private static final int INITIAL_BYTES = 64 << 10;

    private int maxBytes = Integer.MAX_VALUE;

    int getMaxBytes() {
        return maxBytes;
    }

    /** Returns whether no file was accepted since the last interruption. */
    boolean isInterrupted() {
        return maxBytes == INITIAL_BYTES;
    }

    void onInterruption() {
        maxBytes = INITIAL_BYTES;
    }

    void onTableAccepted() {
        maxBytes = (int) Math.min(Integer.MAX_VALUE, 2L * maxBytes);
    }
}
