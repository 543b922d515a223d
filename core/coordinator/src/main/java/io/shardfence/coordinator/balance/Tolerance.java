package io.shardfence.coordinator.balance;

/**
 * The difference in load that two shards may keep: {@code percent} of the mean, and {@code noiseBytes} unless their
 * chunk counts confirm the difference.
 */
record Tolerance(int percent, long noiseBytes) {
    /** Balancing begins above this difference, and then continues down to the smaller one. */
    static final int START_PERCENT = 5;

    static final int STOP_PERCENT = 1;

    /** Returns the least difference that any two shards may keep, in any set of shards whose loads are at least {@code minLoad}. */
    long getMinDifference(long minLoad) {
        return minLoad * percent / 100;
    }

    long getMaxDifference(long meanLoad, int donorChunkCount, int recipientChunkCount) {
        boolean isConfirmed = 4L * donorChunkCount > 5L * recipientChunkCount;
        return getMinDifference(meanLoad) + (isConfirmed ? 0 : noiseBytes);
    }
}
