package io.shardfence.cli.hold;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Turns SIGINT, SIGTERM and SIGHUP into an interrupt of the creating thread, and delays the exit until it cleans up. */
public final class SignalGuard implements AutoCloseable {
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(60);

    private final Thread guardedThread = Thread.currentThread();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread hook = new Thread(this::interruptAndWait, "shardfence-cleanup");

    public SignalGuard() {
        Runtime.getRuntime().addShutdownHook(hook);
    }

    /** Removes the hook, because a node runs any number of commands for its HTTP routes. */
    @Override
    public void close() {
        closed.countDown();
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException e) {
            // The process is exiting, and the hook has started.
        }
    }

    private void interruptAndWait() {
        if (closed.getCount() == 0) {
            return;
        }
        guardedThread.interrupt();
        try {
            var unused = closed.await(CLEANUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
