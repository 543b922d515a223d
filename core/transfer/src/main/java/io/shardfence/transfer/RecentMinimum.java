package io.shardfence.transfer;

/** The least value of the present period and the previous one. */
final class RecentMinimum {
    static final long NONE = Long.MAX_VALUE;

    private final long periodMs;
    private long periodEndMs = Long.MIN_VALUE;
    private long minimum = NONE;
    private long previousMinimum = NONE;

    RecentMinimum(long periodMs) {
        this.periodMs = periodMs;
    }

    void addValue(long value, long nowMs) {
        expireValues(nowMs);
        minimum = Math.min(minimum, value);
    }

    long getMinimum(long nowMs) {
        expireValues(nowMs);
        return Math.min(minimum, previousMinimum);
    }

    private void expireValues(long nowMs) {
        if (nowMs >= periodEndMs) {
            previousMinimum = nowMs < periodEndMs + periodMs ? minimum : NONE;
            minimum = NONE;
            periodEndMs = nowMs + periodMs;
        }
    }
}
