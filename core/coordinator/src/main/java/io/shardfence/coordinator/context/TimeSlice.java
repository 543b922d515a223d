package io.shardfence.coordinator.context;

import io.shardfence.protocol.env.Scheduler;

/** Bounds a search for moves, because a stop that arrives meanwhile waits for its end. A later turn continues the search. */
public final class TimeSlice {
    private static final long DURATION_US = 1_000;

    private final Scheduler scheduler;
    private long deadlineUs = Long.MAX_VALUE;

    public TimeSlice(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The time runs from the next call of {@link #hasTimeLeft}, which returns true, so every search makes progress. */
    public void restart() {
        deadlineUs = Long.MAX_VALUE;
    }

    public boolean hasTimeLeft() {
        long nowUs = scheduler.getNowUs();
        deadlineUs = Math.min(deadlineUs, nowUs + DURATION_US);
        return nowUs < deadlineUs;
    }
}
