package io.shardfence.storage.rocks.database;

import java.util.concurrent.TimeUnit;

/** Tells whether moves are running, from their reports and the store's recent exports, ingestions and range deletions. Thread-safe. */
public final class MoveActivity {
    public static final long IDLE_TIMEOUT_MS = 2_000;

    private final long idleTimeoutNs;
    private volatile long endTimeNs = System.nanoTime();

    public MoveActivity(long idleTimeoutMs) {
        idleTimeoutNs = TimeUnit.MILLISECONDS.toNanos(idleTimeoutMs);
    }

    public void recordActivity() {
        endTimeNs = System.nanoTime() + idleTimeoutNs;
    }

    public boolean isActive() {
        return System.nanoTime() - endTimeNs < 0;
    }
}
