package io.shardfence.coordinator.context;

import io.shardfence.protocol.env.Scheduler;

/** Bounds a search for moves, because a stop that arrives meanwhile waits for its end. A later turn continues the search. */
public final class TimeSlice {
    private static final long MIN_DURATION_US = 1_000;
    /** A longer preparation was one in cold code, or a pause of the process. */
    private static final long MAX_DURATION_US = 10_000;

    private final Scheduler scheduler;
    private long durationUs = MIN_DURATION_US;
    private long deadlineUs = Long.MAX_VALUE;

    public TimeSlice(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The time runs from the next call of {@link #hasTimeLeft}, which returns true, so every search makes progress. */
    public void restart() {
        restart(0);
    }

    /** As {@link #restart()}, for a search whose preparation took {@code setupUs}. It may run as long, or it would mostly prepare. */
    public void restart(long setupUs) {
        durationUs = Math.max(MIN_DURATION_US, Math.min(MAX_DURATION_US, setupUs));
        deadlineUs = Long.MAX_VALUE;
    }

    public boolean hasTimeLeft() {
        long nowUs = scheduler.getNowUs();
        deadlineUs = Math.min(deadlineUs, nowUs + durationUs);
        return nowUs < deadlineUs;
    }
}
