package io.shardfence.fakes;

import io.shardfence.protocol.env.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One process's view of the {@link FakeScheduler}, from its start to its crash, with its own clocks. */
public final class FakeProcess implements Scheduler {
    private static final long MAX_CLOCK_ORIGIN_MS = 1L << 40;

    /** Without a message cost, input is not delayed by work, so without this bound a loaded process would postpone its timers for ever. */
    private static final long MAX_BUSY_US = 5_000;

    private final FakeScheduler scheduler;
    private final RandomGenerator random;
    private final long clockOriginMs;
    private final List<FakeScheduler.Event> overdueEvents = new ArrayList<>();
    private final List<Runnable> crashListeners = new ArrayList<>();
    private final RunQueue runQueue;
    private MessageCost messageCost = MessageCost.NONE;
    private long wallClockOffsetUs;
    private long deferDelayUs;
    private long storeWriteCostUs;
    private long busyUntilUs;
    private boolean paused;
    private boolean crashed;
    private boolean poweredOff;

    FakeProcess(FakeScheduler scheduler, RandomGenerator random) {
        this.scheduler = scheduler;
        this.random = random;
        runQueue = new RunQueue(scheduler, this);
        clockOriginMs = random.nextLong(MAX_CLOCK_ORIGIN_MS);
    }

    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public long getNowUs() {
        return clockOriginMs * 1000 + scheduler.getNowUs() + getBusyUs();
    }

    @Override
    public long getWallTimeUs() {
        return scheduler.getWallTimeUs() + wallClockOffsetUs;
    }

    @Override
    public Cancellable schedule(long delayMs, Runnable task) {
        return scheduleUs(getBusyUs() + delayMs * 1000, task);
    }

    public Cancellable scheduleUs(long delayUs, Runnable task) {
        return hasMessageCost() ? runQueue.scheduleUs(delayUs, task) : scheduler.enqueue(this, delayUs, task);
    }

    @Override
    public void defer(Runnable task) {
        scheduleUs(deferDelayUs, task);
    }

    @Override
    public <T> void computeInBackground(Supplier<T> computation, Consumer<T> callback) {
        schedule(scheduler.getComputationDurationMs(), () -> callback.accept(scheduler.runComputation(computation)));
    }

    /** Models a busy thread: input that arrives within {@code delayUs} is handled before a deferred task runs. */
    public void setDeferDelayUs(long delayUs) {
        deferDelayUs = delayUs;
    }

    /** Makes each write to the state store advance the monotonic clock, so that time limits expire within a task. */
    public void setStoreWriteCostUs(long costUs) {
        storeWriteCostUs = costUs;
    }

    /** Makes each message that this process sends or receives occupy its thread, so that later events queue. */
    public void setMessageCost(MessageCost cost) {
        messageCost = cost;
    }

    /** Skews the wall clock. A later call is a clock step. */
    public void setWallClockOffsetUs(long offsetUs) {
        wallClockOffsetUs = offsetUs;
    }

    /** As SIGSTOP: timers, messages and disk completions wait until {@link #resume}. */
    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        overdueEvents.forEach(event -> scheduler.enqueue(event, 0));
        overdueEvents.clear();
    }

    /** As SIGKILL: no further event runs, and peers get disconnect hints. */
    public void crash() {
        if (!crashed) {
            crashed = true;
            overdueEvents.clear();
            crashListeners.forEach(Runnable::run);
        }
    }

    /** As {@link #crash}, but peers get no hint. */
    public void powerOff() {
        poweredOff = true;
        crash();
    }

    public void addCrashListener(Runnable listener) {
        crashListeners.add(listener);
    }

    public boolean isPaused() {
        return paused;
    }

    public boolean isCrashed() {
        return crashed;
    }

    public boolean isPoweredOff() {
        return poweredOff;
    }

    void recordStoreWrite() {
        busyUntilUs =
                Math.max(busyUntilUs, scheduler.getNowUs() + Math.min(getBusyUs() + storeWriteCostUs, MAX_BUSY_US));
    }

    boolean hasMessageCost() {
        return !messageCost.equals(MessageCost.NONE);
    }

    void recordMessage(int byteCount) {
        busyUntilUs = scheduler.getNowUs() + getBusyUs() + messageCost.getDurationUs(byteCount);
    }

    /** Returns whether the event may run now. A paused process keeps it for later. */
    boolean admitEvent(FakeScheduler.Event event) {
        if (paused && !crashed) {
            overdueEvents.add(event);
        }
        return !paused && !crashed;
    }

    /** Returns how far the monotonic clock is ahead of the simulation's time. */
    long getBusyUs() {
        return Math.max(0, busyUntilUs - scheduler.getNowUs());
    }
}
