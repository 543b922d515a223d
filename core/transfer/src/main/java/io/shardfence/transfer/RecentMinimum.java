package io.shardfence.transfer;

/** The least value of the present period and the previous one. */
final class RecentMinimum {
    private static final long PERIOD_MS = 10_000;

    private long periodEndMs = Long.MIN_VALUE;
    private long minimum = Long.MAX_VALUE;
    private long previousMinimum = Long.MAX_VALUE;

    /** Returns the least recent value, {@code value} included. */
    long addValue(long value, long nowMs) {
        if (nowMs >= periodEndMs) {
            previousMinimum = nowMs < periodEndMs + PERIOD_MS ? minimum : Long.MAX_VALUE;
            minimum = Long.MAX_VALUE;
            periodEndMs = nowMs + PERIOD_MS;
        }
        minimum = Math.min(minimum, value);
        return Math.min(minimum, previousMinimum);
    }
}
