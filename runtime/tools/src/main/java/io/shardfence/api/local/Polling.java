package io.shardfence.api.local;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for the state of other processes, which sends no notification. */
final class Polling {
    private static final long INTERVAL_MS = 20;

    private Polling() {}

    /** Returns whether {@code condition} became true within {@code timeout}. */
    static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNs > timeout.toNanos()) {
                return false;
            }
            try {
                Thread.sleep(INTERVAL_MS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new LocalClusterException("interrupted while waiting for the nodes", e);
            }
        }
        return true;
    }
}
