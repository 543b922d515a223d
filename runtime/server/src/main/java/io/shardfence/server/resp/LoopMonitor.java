package io.shardfence.server.resp;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Measures the time during which the event loop has been polling, and detects the pauses in between. */
final class LoopMonitor {
    static final long TICK_INTERVAL_MS = 25;
    /** Below the shortest default timeout of a stock client, which is Jedis's 2 s. */
    static final long MIN_PAUSE_MS = 1_500;

    /** A router that leaves input unread for this long may hide a close that is older than a network's delay. */
    static final long MIN_LAG_MS = 250;

    /** Long enough to accept and read every connection that waited during a pause. */
    private static final int RECOVERY_TICK_COUNT = 40;

    private final EventExecutor executor;
    private List<Runnable> pollWaiters = new ArrayList<>();
    private long tickCount;
    private long lastTickNs;
    private long recoveredTickCount;
    private long lagEndTickCount;
    /** The sum of the pauses before the last tick. */
    private long pausedNs;
    /** The same without the pauses whose input may still be unread. */
    private long recoveredPausedNs;

    LoopMonitor(EventExecutor executor) {
        this.executor = executor;
        lastTickNs = getNowNs();
        var unused = executor.scheduleWithFixedDelay(
                this::runTick, TICK_INTERVAL_MS, TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** A pause of any length counts as one tick. */
    long getTickCount() {
        return tickCount;
    }

    /** Returns whether the input that is read now may have arrived during a pause of the process. */
    boolean wasPaused() {
        return getPausedNs() > recoveredPausedNs;
    }

    /** As {@link #wasPaused}, for a stall of {@link #MIN_LAG_MS} before the last tick. */
    boolean hasLagged() {
        return tickCount < lagEndTickCount;
    }

    /** Returns whether {@link #wasPaused} or {@link #hasLagged} holds, or will after the next tick. */
    boolean hasRecentStall() {
        return wasPaused() || hasLagged() || getNowNs() - lastTickNs >= TimeUnit.MILLISECONDS.toNanos(MIN_LAG_MS);
    }

    /** Returns the sum of all pauses, including one that has just ended. */
    long getPausedNs() {
        return sumPausesUntil(getNowNs());
    }

    /** Returns the sum of the pauses that preceded the arrival of the input that is read now. */
    long getPausedNsBeforeInput() {
        return recoveredPausedNs;
    }

    long getNowNs() {
        return executor.ticker().nanoTime();
    }

    /** Returns the time on a clock that stops during pauses. */
    long getRunningNs() {
        long nowNs = getNowNs();
        return nowNs - sumPausesUntil(nowNs);
    }

    /** Runs {@code task} after a poll for input that begins after this call, and so shows every earlier close. */
    void runAfterNextPoll(Runnable task) {
        pollWaiters.add(task);
        if (pollWaiters.size() == 1) {
            // An executed task runs after the present poll, and a task that it schedules after the next.
            executor.execute(this::awaitPoll);
        }
    }

    private void awaitPoll() {
        List<Runnable> tasks = pollWaiters;
        pollWaiters = new ArrayList<>();
        var unused = executor.schedule(() -> tasks.forEach(Runnable::run), 0, TimeUnit.NANOSECONDS);
    }

    private long sumPausesUntil(long nowNs) {
        long intervalNs = nowNs - lastTickNs;
        return intervalNs >= TimeUnit.MILLISECONDS.toNanos(MIN_PAUSE_MS) ? pausedNs + intervalNs : pausedNs;
    }

    private void runTick() {
        long nowNs = getNowNs();
        tickCount++;
        if (nowNs - lastTickNs >= TimeUnit.MILLISECONDS.toNanos(MIN_LAG_MS)) {
            lagEndTickCount = tickCount + RECOVERY_TICK_COUNT;
        }
        if (sumPausesUntil(nowNs) > pausedNs) {
            pausedNs = sumPausesUntil(nowNs);
            recoveredTickCount = tickCount + RECOVERY_TICK_COUNT;
        } else if (tickCount >= recoveredTickCount) {
            recoveredPausedNs = pausedNs;
        }
        lastTickNs = nowNs;
    }
}
