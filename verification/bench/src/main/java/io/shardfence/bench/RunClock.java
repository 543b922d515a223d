package io.shardfence.bench;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A monotonic clock that starts at Unix time, so that recorded times can be looked up in the nodes' logs. */
final class RunClock {
    @SuppressWarnings("TimeInStaticInitializer") // Only the difference between the two clocks is kept.
    private static final long OFFSET_NS = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime();

    private RunClock() {}

    static long getNowNs() {
        return System.nanoTime() + OFFSET_NS;
    }

    static double getSecondsSince(long startNs) {
        return (getNowNs() - startNs) / 1e9;
    }

    static void sleepUntil(long deadlineNs) {
        for (long nowNs = getNowNs(); nowNs < deadlineNs; nowNs = getNowNs()) {
            if (Thread.currentThread().isInterrupted()) {
                throw new BenchException("the run was interrupted");
            }
            LockSupport.parkNanos(deadlineNs - nowNs);
        }
    }

    static void sleepFor(Duration duration) {
        sleepUntil(getNowNs() + duration.toNanos());
    }

    /** Polls {@code condition} and returns whether it became true within {@code timeout}. */
    static boolean waitUntil(BooleanSupplier condition, Duration pollInterval, Duration timeout) {
        long deadlineNs = getNowNs() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (getNowNs() > deadlineNs) {
                return false;
            }
            sleepFor(pollInterval);
        }
        return true;
    }
}
