package io.shardfence.server.resp;

/**
 * Decides what the end of a connection's input means. TCP does not tell a client that has given up from a script that
 * has sent a batch and reads on, as {@code nc -N} does. Only the script closes without ever having waited.
 */
final class InputHistory {
    /** At least 50 ms. */
    static final int MIN_WAIT_TICK_COUNT = 3;

    private final LoopMonitor monitor;
    private long lastInputTick = -1;
    private boolean interactive;

    InputHistory(LoopMonitor monitor) {
        this.monitor = monitor;
    }

    /** {@code wasIdle} means that all earlier input has been answered. */
    void recordInput(boolean wasIdle) {
        interactive |= wasIdle && lastInputTick >= 0;
        lastInputTick = monitor.getTickCount();
    }

    /** Returns whether input that ends now is a batch, whose client waits for the replies. */
    boolean isBatch() {
        return !interactive && endsPromptly();
    }

    /** Returns whether input that ends now does so too soon after its last command for a timeout. */
    boolean endsPromptly() {
        return monitor.getTickCount() - lastInputTick < MIN_WAIT_TICK_COUNT && !monitor.wasPaused();
    }
}
