package io.shardfence.coordinator.leader;

/**
 * Holds a job to its byte rate. The rate is divided among the copies that hold a slot. A small copy ends before its
 * share takes effect, so new moves also wait until the bytes copied so far are paid for.
 */
final class JobThrottle {
    /** Few copies share a limited rate, so that each finishes soon and a burst of new ones stays small. */
    private static final int MAX_THROTTLED_MOVE_COUNT = 16;

    private long bytesPerSecond;
    private long copyBytesPerSecond;
    private double excessBytes;

    long getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** Returns the limit of each copy that holds a slot, or 0 for none. */
    long getCopyBytesPerSecond() {
        return copyBytesPerSecond;
    }

    int getMaxMoveCount() {
        if (bytesPerSecond == 0) {
            return Integer.MAX_VALUE;
        }
        return excessBytes > 0 ? 0 : MAX_THROTTLED_MOVE_COUNT;
    }

    void chargeBytes(long byteCount) {
        excessBytes += byteCount;
    }

    /** Returns whether the limit of each copy changed. */
    boolean updateLimits(long newBytesPerSecond, int copyCount, long elapsedMs) {
        // Credit lasts for one update, so an idle job cannot save up for a burst.
        excessBytes = bytesPerSecond == 0 ? 0 : Math.max(0, excessBytes) - bytesPerSecond * (elapsedMs / 1000.0);
        bytesPerSecond = newBytesPerSecond;
        long previous = copyBytesPerSecond;
        copyBytesPerSecond = bytesPerSecond == 0 ? 0 : Math.max(1, bytesPerSecond / Math.max(1, copyCount));
        return copyBytesPerSecond != previous;
    }
}
