package io.shardfence.server.resp;

/**
 * When a connection's input arrived.
 *
 * <p>It decides whether the writes of a connection whose input has ended are worth an attempt. TCP does not tell a client that
 * has given up from a script that reads on, as {@code nc -N} does, so they run only as abandoned writes in any case.
 */
final class InputHistory {
    /** At least 50 ms. */
    static final int MIN_WAIT_TICK_COUNT = 3;

    private final LoopMonitor monitor;
    private long lastInputTick = -1;
    private long readOffset;
    private long commandEndOffset;

    InputHistory(LoopMonitor monitor) {
        this.monitor = monitor;
    }

    long getReadOffset() {
        return readOffset;
    }

    long getCommandEndOffset() {
        return commandEndOffset;
    }

    /** Notes that a command ends {@code unparsedBytes} before the end of the input. */
    void recordCommand(int unparsedBytes) {
        commandEndOffset = readOffset - unparsedBytes;
    }

    void recordInput(int byteCount) {
        readOffset += byteCount;
        lastInputTick = monitor.getTickCount();
    }

    boolean hasRecentInput() {
        return monitor.getTickCount() - lastInputTick < MIN_WAIT_TICK_COUNT;
    }

    /** Returns whether input that ends now does so too soon after its last command for a timeout. */
    boolean endsPromptly() {
        return hasRecentInput() && !monitor.wasPaused();
    }
}
