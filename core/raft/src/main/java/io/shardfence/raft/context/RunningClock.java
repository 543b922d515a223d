package io.shardfence.raft.context;

import io.shardfence.protocol.env.Scheduler;

/** A clock that stands still while this process is paused, so that the pause expires no peer's timeout. */
public final class RunningClock {
    private final Scheduler scheduler;
    private long pausedMs;
    /** The scheduler time after which the next tick is late enough to prove a pause. */
    private long deadlineMs = Long.MAX_VALUE;

    RunningClock(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    long getNowMs() {
        return Math.min(scheduler.getNowMs(), deadlineMs) - pausedMs;
    }

    /** Records a tick, to be followed by another after {@code intervalMs}. Returns whether this one was late. */
    public boolean recordTick(long intervalMs) {
        long nowMs = scheduler.getNowMs();
        boolean late = nowMs > deadlineMs;
        if (late) {
            pausedMs += nowMs - deadlineMs;
        }
        deadlineMs = nowMs + 2 * intervalMs;
        return late;
    }
}
