package io.shardfence.storage.rocks;

import java.util.concurrent.TimeUnit;

/** Tells whether moves are running, from their reports and the store's recent exports, ingestions and range deletions. Thread-safe. */
final class MoveActivity {
    static final long IDLE_TIMEOUT_MS = 2_000;

    private final long idleTimeoutNs;
    private volatile long endTimeNs = System.nanoTime();

    MoveActivity(long idleTimeoutMs) {
        idleTimeoutNs = TimeUnit.MILLISECONDS.toNanos(idleTimeoutMs);
    }

    void recordActivity() {
        endTimeNs = System.nanoTime() + idleTimeoutNs;
    }

    boolean isActive() {
        return System.nanoTime() - endTimeNs < 0;
    }
}
