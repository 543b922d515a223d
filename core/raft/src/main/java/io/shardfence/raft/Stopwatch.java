package io.shardfence.raft;

/** Measures for how long a condition has held, from the first tick that observed it. */
final class Stopwatch {
    private boolean running;
    private long startMs;

    /** Starts if needed, and returns the elapsed time. */
    long measureMs(long nowMs) {
        if (!running) {
            running = true;
            startMs = nowMs;
        }
        return nowMs - startMs;
    }

    void reset() {
        running = false;
    }
}
