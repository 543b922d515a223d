package io.shardfence.peers;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;

/** Waits for servers, which may refuse requests meanwhile. */
final class Polling {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration INTERVAL = Duration.ofMillis(10);

    private Polling() {}

    /** Calls {@code condition} until it returns true without throwing. */
    static void waitUntil(String description, Callable<Boolean> condition) {
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        Exception lastError = null;
        while (System.nanoTime() < deadlineNs && !Thread.currentThread().isInterrupted()) {
            try {
                if (condition.call()) {
                    return;
                }
            } catch (Exception e) {
                lastError = e;
            }
            LockSupport.parkNanos(INTERVAL.toNanos());
        }
        throw new IllegalStateException(
                "timeout of " + TIMEOUT.toSeconds() + " s for " + description + "; last error: " + lastError,
                lastError);
    }

    static void retryAction(String description, Runnable action) {
        waitUntil(description, () -> {
            action.run();
            return true;
        });
    }
}
