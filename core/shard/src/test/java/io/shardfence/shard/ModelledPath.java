package io.shardfence.shard;

import java.util.ArrayDeque;
import java.util.function.LongUnaryOperator;

/** Keeps a window full under user traffic. Batches pass one FIFO bottleneck, and are acknowledged in order. */
final class ModelledPath {
    private static final int NODE = 1;

    final CopyWindow window = new CopyWindow();
    private final ArrayDeque<Batch> inFlight = new ArrayDeque<>();
    private final double bytesPerMs;
    private double bottleneckFreeMs;
    private long inFlightBytes;
    private long nowMs;

    record Result(double mibPerSecond, double meanDelayMs) {}

    private record Batch(CopyWindow.Transfer transfer, long acknowledgementMs) {}

    ModelledPath(double bytesPerMs, long baseDelayMs) {
        this.bytesPerMs = bytesPerMs;
        window.onAcknowledgement(new CopyWindow.Transfer(NODE, 100, 0, -baseDelayMs), 0);
    }

    /** {@code getOtherDelayMs} maps the time at which a batch leaves the bottleneck to the rest of its round trip. */
    Result runFor(long durationMs, LongUnaryOperator getOtherDelayMs) {
        long byteCount = 0;
        long batchCount = 0;
        double totalDelayMs = 0;
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            window.onUserTraffic(nowMs);
            while (!inFlight.isEmpty() && inFlight.element().acknowledgementMs() <= nowMs) {
                CopyWindow.Transfer transfer = inFlight.remove().transfer();
                window.onAcknowledgement(transfer, nowMs);
                inFlightBytes -= transfer.byteCount();
                byteCount += transfer.byteCount();
                totalDelayMs += (double) (nowMs - transfer.sendTimeMs());
                batchCount++;
            }
            fillWindow(getOtherDelayMs);
        }
        return new Result(byteCount * 1000.0 / durationMs / (1 << 20), totalDelayMs / batchCount);
    }

    private void fillWindow(LongUnaryOperator getOtherDelayMs) {
        while (inFlightBytes < window.getLimitBytes()) {
            int byteCount = window.getBatchBytes();
            bottleneckFreeMs = Math.max(bottleneckFreeMs, (double) nowMs) + byteCount / bytesPerMs;
            long departureMs = (long) Math.ceil(bottleneckFreeMs);
            inFlight.add(new Batch(
                    new CopyWindow.Transfer(NODE, byteCount, inFlightBytes, nowMs),
                    departureMs + getOtherDelayMs.applyAsLong(departureMs)));
            inFlightBytes += byteCount;
            window.onFull(nowMs);
        }
    }
}
