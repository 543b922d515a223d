package io.shardfence.raft.context;

/** Measures for how long a condition has held, from the first tick that observed it. */
public final class Stopwatch {
    private boolean running;
    private long startMs;

    /** Starts if needed, and returns the elapsed time. */
    public long measureMs(long nowMs) {
        if (!running) {
            running = true;
            startMs = nowMs;
        }
        return nowMs - startMs;
    }

    public void reset() {
        running = false;
    }
}
