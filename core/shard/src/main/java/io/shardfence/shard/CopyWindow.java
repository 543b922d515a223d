package io.shardfence.shard;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The copy bytes that one server may have in flight. A batch passes through the same links, logs and disks as users'
 * writes, so its delay above the best seen measures queueing. The window shrinks when that delay stays high for a whole
 * round trip; one late batch is noise. Delay that remains at the minimum window is not due to copies, and does not starve
 * them. See journal/copy-window.md.
 */
final class CopyWindow {
    static final long MIN_BYTES = 32 << 10;
    static final long MAX_BYTES = 8 << 20;
    /** The rate up to which copies tolerate the background delay of a loaded path. */
    static final long LOADED_BYTES_PER_MS = 32 << 10;

    private static final int MIN_BATCH_BYTES = 16 << 10;
    private static final int BATCHES_PER_WINDOW = 4;
    private static final long SLOW_GROWTH_DIVISOR = 8;
    private static final long FAST_GROWTH_DIVISOR = 3;
    private static final long BUSY_TARGET_DELAY_MS = 8;
    private static final long IDLE_TARGET_DELAY_MS = 100;
    private static final double BACKGROUND_DELAY_FACTOR = 1.5;
    private static final long USER_TRAFFIC_MEMORY_MS = 2_000;
    private static final long BASE_DELAY_LIFETIME_MS = 30_000;
    private static final long BACKGROUND_DELAY_LIFETIME_MS = 5_000;
    private static final long NOT_LATE = Long.MAX_VALUE;

    private final Map<Integer, Path> paths = new LinkedHashMap<>();
    private long limitBytes = 4 * MIN_BYTES;
    private long lastDecreaseMs = Long.MIN_VALUE;
    private long lastFullMs = Long.MIN_VALUE;
    private long userTrafficUntilMs = Long.MIN_VALUE;

    /** A request in flight. {@code precedingBytes} of this server's copies were in flight when it was sent. */
    record Transfer(int node, int byteCount, long precedingBytes, long sendTimeMs) {}

    long getLimitBytes() {
        return limitBytes;
    }

    int getBatchBytes() {
        return (int) Math.max(MIN_BATCH_BYTES, limitBytes / BATCHES_PER_WINDOW);
    }

    void onUserTraffic(long nowMs) {
        userTrafficUntilMs = nowMs + USER_TRAFFIC_MEMORY_MS;
    }

    /** Records that the window was exhausted. An unused window does not grow, or it would admit a burst later. */
    void onFull(long nowMs) {
        lastFullMs = nowMs;
    }

    void onAcknowledgement(Transfer transfer, long nowMs) {
        Path path = paths.computeIfAbsent(transfer.node(), unused -> new Path());
        long delayMs = nowMs - transfer.sendTimeMs();
        path.recordDelay(transfer, delayMs, nowMs);
        boolean belowLoadedRate = limitBytes < LOADED_BYTES_PER_MS * delayMs;
        if (delayMs <= computeMaxDelayMs(path, belowLoadedRate, nowMs)) {
            path.lateSinceMs = NOT_LATE;
            if (lastFullMs >= transfer.sendTimeMs()) {
                boolean addsNoDelay = delayMs <= path.getBackgroundDelayMs(nowMs);
                long growthBytes = transfer.byteCount() / (addsNoDelay ? FAST_GROWTH_DIVISOR : SLOW_GROWTH_DIVISOR);
                limitBytes = Math.min(MAX_BYTES, limitBytes + growthBytes);
            }
        } else if (path.lateSinceMs == NOT_LATE) {
            path.lateSinceMs = nowMs;
        } else if (transfer.sendTimeMs() >= path.lateSinceMs && transfer.sendTimeMs() > lastDecreaseMs) {
            limitBytes = Math.max(MIN_BYTES, limitBytes * 3 / 4);
            lastDecreaseMs = nowMs;
        }
    }

    private long computeMaxDelayMs(Path path, boolean toleratesBackground, long nowMs) {
        // A long path has more jitter, and tolerates more queueing.
        long pathDelayMs = path.baseDelayMs + path.baseDelayMs / 4;
        if (nowMs >= userTrafficUntilMs) {
            return pathDelayMs + IDLE_TARGET_DELAY_MS;
        }
        long loadedDelayMs =
                toleratesBackground ? Math.round(BACKGROUND_DELAY_FACTOR * path.getBackgroundDelayMs(nowMs)) : 0;
        return Math.min(
                pathDelayMs + IDLE_TARGET_DELAY_MS, Math.max(pathDelayMs + BUSY_TARGET_DELAY_MS, loadedDelayMs));
    }

    /** The measurements of one recipient. */
    private static final class Path {
        /** The last row of a batch exceeds its limit, so the minimum window holds somewhat more than its size. */
        private static final long MAX_BACKGROUND_SAMPLE_BYTES = MIN_BYTES + MIN_BYTES / 8;

        private static final double SMOOTHING_WEIGHT = 0.25;
        /** On a slower path the minimum window alone takes longer than the target delay. */
        private static final long MIN_FAST_BYTES_PER_MS = MIN_BYTES / BUSY_TARGET_DELAY_MS;

        long baseDelayMs = Long.MAX_VALUE;
        long baseTimeMs;
        long lateSinceMs = NOT_LATE;
        /** The smoothed delay of requests that were sent with no more than the minimum window in flight. */
        double backgroundDelayMs;

        long backgroundExpiryMs = Long.MIN_VALUE;
        long lastAcknowledgementMs = Long.MIN_VALUE;
        long fastUntilMs = Long.MIN_VALUE;

        /** Returns 0 once the measurement has expired, because a standing queue of batches would conceal its decline. */
        double getBackgroundDelayMs(long nowMs) {
            return nowMs < backgroundExpiryMs ? backgroundDelayMs : 0;
        }

        void recordDelay(Transfer transfer, long delayMs, long nowMs) {
            if (delayMs <= baseDelayMs || nowMs - baseTimeMs > BASE_DELAY_LIFETIME_MS) {
                baseDelayMs = delayMs;
                baseTimeMs = nowMs;
            }
            // Consecutive acknowledgements are as far apart as the bottleneck needs for one batch.
            long spacingMs = nowMs - Math.max(lastAcknowledgementMs, transfer.sendTimeMs());
            lastAcknowledgementMs = nowMs;
            if (transfer.byteCount() >= MIN_FAST_BYTES_PER_MS * (spacingMs + 1)) {
                fastUntilMs = nowMs + BASE_DELAY_LIFETIME_MS;
            }
            if (nowMs < fastUntilMs
                    && transfer.precedingBytes() + transfer.byteCount() <= MAX_BACKGROUND_SAMPLE_BYTES) {
                double weight = nowMs < backgroundExpiryMs ? SMOOTHING_WEIGHT : 1;
                backgroundDelayMs += weight * (delayMs - backgroundDelayMs);
                backgroundExpiryMs = nowMs + BACKGROUND_DELAY_LIFETIME_MS;
            }
        }
    }
}
