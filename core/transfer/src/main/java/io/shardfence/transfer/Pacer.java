package io.shardfence.transfer;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.transfer.LatencyMonitor.Verdict;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;

/**
 * The one controller of a node's background work. It compares users' latency with the latency that they see without that
 * work, and sets the rate so that the difference stays within a budget. To keep measuring the latter, all nodes pause
 * together for a moment, by their wall clocks. See journal/pacer.md.
 */
public final class Pacer {
    static final long TICK_MS = 50;
    static final long PAUSE_PERIOD_MS = 4_000;
    static final long PAUSE_MS = 200;

    /** The queues need this long to empty after a pause begins or the rate is cut. */
    private static final long DRAIN_MS = 60;
    /** Work that was granted may go on for this long. */
    private static final long IDLE_DELAY_MS = 1_000;

    /** After this long without work, what earlier cuts found may no longer hold. */
    private static final long CUT_LIFETIME_MS = 10_000;

    private static final int MIN_PIECES_PER_SECOND = 50;
    private static final double PIECES_PER_BUDGET = 3;

    final DelayBudget budget;

    private final Scheduler scheduler;
    private final RateController controller = new RateController();
    private final Map<Direction, GrantQueue> queues = new EnumMap<>(Direction.class);
    private final Map<LatencyKind, LatencyMonitor> monitors = new EnumMap<>(LatencyKind.class);
    private LongConsumer rateListener = rate -> {};
    private double rateLimit = Double.POSITIVE_INFINITY;
    private long suspendedUntilMs = Long.MIN_VALUE;
    private long tickStartMs;
    private long busyUntilMs = Long.MIN_VALUE;
    private long lastDecreaseMs = Long.MIN_VALUE;
    private long pauseStartMs = Long.MIN_VALUE;
    private long pauseEndMs = Long.MIN_VALUE;
    private long urgentUntilMs = Long.MIN_VALUE;
    private long decreaseCount;

    /** What bounds the rate now. */
    public enum Limit {
        NONE,
        USER_LATENCY,
        OPERATOR_RATE
    }

    public Pacer(Scheduler scheduler) {
        this.scheduler = scheduler;
        for (Direction direction : Direction.values()) {
            queues.put(direction, new GrantQueue(scheduler));
        }
        for (LatencyKind kind : LatencyKind.values()) {
            monitors.put(kind, new LatencyMonitor());
        }
        budget = new DelayBudget(
                List.of(getMonitor(LatencyKind.ROUTED_WRITE), getMonitor(LatencyKind.WRITE)),
                getMonitor(LatencyKind.READ));
    }

    public void start() {
        tickStartMs = scheduler.getNowMs();
        runTick();
    }

    /**
     * Runs {@code onGranted} when the earlier bytes of {@code direction} are paid for, and charges {@code byteCount}. Grants
     * are in order, and never within the call.
     */
    public Scheduler.Cancellable acquire(Direction direction, long byteCount, Runnable onGranted) {
        return getQueue(direction).acquire(byteCount, true, onGranted);
    }

    /** Accounts for work that cannot wait, by delaying later grants. */
    public void charge(Direction direction, long byteCount) {
        getQueue(direction).charge(byteCount);
    }

    /** Ignores users' latency for {@code durationMs}, for work whose delay would hurt them more. The cap still holds. */
    public void suspendControl(long durationMs) {
        suspendedUntilMs = scheduler.getNowMs() + durationMs;
    }

    /** Caps the bytes into this node, and those out of it. 0 removes the cap. */
    public void setRateLimit(long bytesPerSecond) {
        double newLimit = bytesPerSecond > 0 ? bytesPerSecond : Double.POSITIVE_INFINITY;
        if (newLimit != rateLimit) {
            rateLimit = newLimit;
            applyRate();
        }
    }

    public boolean hasRateLimit() {
        return rateLimit != Double.POSITIVE_INFINITY;
    }

    /**
     * {@code listener} receives the rate for the state store, which adds what its own deadlines need: Long.MAX_VALUE
     * without users, and otherwise 0, because compacting sooner would only take their delay budget from the transfers.
     */
    public void setRateListener(LongConsumer listener) {
        rateListener = listener;
    }

    /** Records an operation that has just succeeded. */
    public void recordLatency(LatencyKind kind, long latencyMs) {
        LatencyMonitor monitor = getMonitor(kind);
        long nowMs = scheduler.getNowMs();
        long startMs = nowMs - latencyMs;
        boolean unaffected = startMs >= busyUntilMs || (startMs >= pauseStartMs + DRAIN_MS && startMs < pauseEndMs);
        boolean afterDecrease = startMs >= lastDecreaseMs + DRAIN_MS;
        // Latency that remains at the minimum rate has another cause.
        if (unaffected || (afterDecrease && controller.isAtMinimum())) {
            monitor.baseline.addSample(latencyMs, nowMs);
        }
        boolean attributable = !unaffected && afterDecrease && budget.exists();
        monitor.addSample(latencyMs, attributable, budget.getMs(), nowMs);
    }

    /** Returns the bytes per second that {@code direction} may use outside a pause, or Long.MAX_VALUE if unlimited. */
    public long getRate(Direction direction) {
        return (long) computeRate(direction);
    }

    /** Returns the bytes granted and charged since the start. */
    public long getByteCount(Direction direction) {
        return getQueue(direction).getByteCount();
    }

    /** Returns what delays the requests of {@code direction} now. */
    public Limit getLimit(Direction direction) {
        if (!getQueue(direction).isDelayingRequests()) {
            return Limit.NONE;
        }
        return isCappedByOperator(direction) ? Limit.OPERATOR_RATE : Limit.USER_LATENCY;
    }

    /** Returns how often users' latency has cut the rate. */
    public long getDecreaseCount() {
        return decreaseCount;
    }

    /** Returns the delay that this node's background work may add to users' latency, or 0 if it affects no users. */
    public int getDelayBudgetMs() {
        return budget.getMs();
    }

    /** Raises the minimum rate for a moment. */
    void recordUrgentWork() {
        urgentUntilMs = scheduler.getNowMs() + IDLE_DELAY_MS;
    }

    /** A requested piece is sent even in a pause. Its requester pauses too, and held pieces would leave in one burst. */
    Scheduler.Cancellable acquireForPiece(Runnable onGranted) {
        return getQueue(Direction.OUTBOUND).acquire(0, false, onGranted);
    }

    /**
     * Returns the size of a piece that the bottleneck serves well within the delay budget, and that at a low rate still
     * arrives many times a second.
     */
    long getMaxPieceBytes() {
        double byteCount = computeRate(Direction.INBOUND) / MIN_PIECES_PER_SECOND;
        if (budget.exists()) {
            byteCount = Math.min(byteCount, controller.estimateCapacity() / 1000 * budget.getMs() / PIECES_PER_BUDGET);
        }
        return (long) byteCount;
    }

    /** Ticks fall on multiples of {@link #TICK_MS} on the wall clock, and so on the edges of the pauses. */
    private void runTick() {
        long nowMs = scheduler.getNowMs();
        long phaseMs = Math.floorMod(scheduler.getWallTimeUs() / 1000, PAUSE_PERIOD_MS);
        scheduler.schedule(TICK_MS - phaseMs % TICK_MS, this::runTick);
        budget.update(nowMs);
        adjustRate(nowMs);
        boolean pauseDue = budget.lacksBaseline(nowMs) || (budget.exists() && phaseMs < PAUSE_MS);
        if (pauseDue && nowMs >= pauseStartMs + PAUSE_PERIOD_MS / 2) {
            pauseStartMs = nowMs;
            // The tick that ends the pause may be early by the rounding of the two clocks.
            pauseEndMs = nowMs + PAUSE_MS - phaseMs % TICK_MS - 1;
        }
        applyRate();
    }

    private void adjustRate(long nowMs) {
        long tickByteCount = 0;
        boolean rateWasReached = false;
        for (Direction direction : Direction.values()) {
            GrantQueue.Usage usage = getQueue(direction).takeUsage();
            tickByteCount = Math.max(tickByteCount, usage.byteCount());
            rateWasReached |= usage.delayed() && !isCappedByOperator(direction);
        }
        if (tickByteCount > 0) {
            if (nowMs >= busyUntilMs + CUT_LIFETIME_MS) {
                controller.restartGrowth();
            }
            busyUntilMs = nowMs + IDLE_DELAY_MS;
            if (tickStartMs >= pauseEndMs) {
                controller.recordThroughput(tickByteCount * 1000.0 / Math.max(TICK_MS, nowMs - tickStartMs));
            }
        }
        tickStartMs = nowMs;
        switch (collectVerdict(nowMs)) {
            case INCREASE -> {
                if (rateWasReached) {
                    controller.increaseRate();
                }
            }
            case HOLD -> {
                if (rateWasReached) {
                    controller.restoreRate();
                }
            }
            case BASELINE_ROSE -> controller.restartGrowth();
            case DECREASE -> {
                controller.decreaseRate();
                lastDecreaseMs = nowMs;
                decreaseCount++;
            }
        }
    }

    private Verdict collectVerdict(long nowMs) {
        Verdict verdict = Verdict.INCREASE;
        for (LatencyMonitor monitor : monitors.values()) {
            verdict = Collections.max(List.of(verdict, monitor.finishTick(budget.getMs(), nowMs)));
        }
        return verdict;
    }

    private void applyRate() {
        boolean paused = scheduler.getNowMs() < pauseEndMs;
        queues.forEach((direction, queue) -> queue.setRate(computeRate(direction), paused));
        rateListener.accept(budget.exists() ? 0 : Long.MAX_VALUE);
    }

    private double computeRate(Direction direction) {
        return isCappedByOperator(direction) ? rateLimit : getControlledRate();
    }

    private boolean isCappedByOperator(Direction direction) {
        return direction != Direction.LOCAL && rateLimit < getControlledRate();
    }

    private double getControlledRate() {
        if (scheduler.getNowMs() < suspendedUntilMs) {
            return Double.POSITIVE_INFINITY;
        }
        double rate = scheduler.getNowMs() < urgentUntilMs ? controller.getUrgentRate() : controller.getRate();
        return budget.exists() ? rate : Double.POSITIVE_INFINITY;
    }

    private GrantQueue getQueue(Direction direction) {
        return Objects.requireNonNull(queues.get(direction));
    }

    private LatencyMonitor getMonitor(LatencyKind kind) {
        return Objects.requireNonNull(monitors.get(kind));
    }
}
