package io.shardfence.transfer;

import io.shardfence.protocol.env.Scheduler;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;

/**
 * The one controller of a node's background work. It compares users' latency with the latency that they see without that
 * work, and sets the rate so that the difference stays within a budget. To keep measuring the latter, all nodes pause
 * together for a moment, by their wall clocks. See journal/pacer.md.
 */
public final class Pacer {
    /** The delay budget of a node that affects no users. */
    static final int NO_BUDGET = 0;

    static final long TICK_MS = 50;
    static final long PAUSE_PERIOD_MS = 4_000;
    static final long PAUSE_MS = 250;

    /** The queues need this long to empty after a pause begins. */
    private static final long DRAIN_MS = 30;
    /** Work that was granted may go on for this long. */
    private static final long IDLE_DELAY_MS = 1_000;
    /** Of the users' p99 without background work. */
    private static final double BUDGET_FRACTION = 0.4;
    /** Two clock ticks, because a latency is the difference of two readings. */
    private static final int MIN_BUDGET_MS = 2;

    private static final long PEER_BUDGET_LIFETIME_MS = 3_000;

    private final Scheduler scheduler;
    private final RateController controller = new RateController();
    private final Map<Direction, GrantQueue> queues = new EnumMap<>(Direction.class);
    private final Map<LatencyKind, LatencyMonitor> monitors = new EnumMap<>(LatencyKind.class);
    private final Map<Direction, Long> tickStartByteCounts = new EnumMap<>(Direction.class);
    private LongConsumer rateListener = rate -> {};
    private double rateLimit = Double.POSITIVE_INFINITY;
    private int delayBudgetMs = NO_BUDGET;
    private int peerBudgetMs = NO_BUDGET;
    private long peerBudgetExpiryMs = Long.MIN_VALUE;
    private long tickStartMs;
    private long tickStartWaitCount;
    private long busyUntilMs = Long.MIN_VALUE;
    private long lastDecreaseMs = Long.MIN_VALUE;
    private long pauseStartMs = Long.MIN_VALUE;
    private long pauseEndMs = Long.MIN_VALUE;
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
            tickStartByteCounts.put(direction, 0L);
        }
        for (LatencyKind kind : LatencyKind.values()) {
            monitors.put(kind, new LatencyMonitor());
        }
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
        return getQueue(direction).acquire(byteCount, onGranted);
    }

    /** Accounts for work that cannot wait, by delaying later grants. */
    public void charge(Direction direction, long byteCount) {
        getQueue(direction).charge(byteCount);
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

    /** {@code listener} receives the rate for work that paces itself, such as compaction; unlimited is Long.MAX_VALUE. */
    public void setRateListener(LongConsumer listener) {
        rateListener = listener;
    }

    /** Records an operation that has just succeeded. */
    public void recordLatency(LatencyKind kind, long latencyMs) {
        LatencyMonitor monitor = getMonitor(kind);
        long nowMs = scheduler.getNowMs();
        long startMs = nowMs - latencyMs;
        monitor.recordActivity(nowMs);
        boolean paused = startMs >= pauseStartMs + DRAIN_MS && startMs < pauseEndMs;
        if (paused || startMs >= busyUntilMs || (controller.isAtMinimum() && startMs > lastDecreaseMs)) {
            monitor.baseline.addSample(latencyMs, nowMs);
        }
        if (!paused && startMs < busyUntilMs && startMs > lastDecreaseMs && delayBudgetMs != NO_BUDGET) {
            monitor.addSample(latencyMs, delayBudgetMs);
        }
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
        GrantQueue queue = getQueue(direction);
        if (!queue.hasRequests() || queue.isOpen()) {
            return Limit.NONE;
        }
        return direction != Direction.LOCAL && computeRate(direction) == rateLimit
                ? Limit.OPERATOR_RATE
                : Limit.USER_LATENCY;
    }

    /** Returns how often users' latency has cut the rate. */
    public long getDecreaseCount() {
        return decreaseCount;
    }

    /** Returns the delay that this node's background work may add to users' latency, or 0 if it affects no users. */
    public int getDelayBudgetMs() {
        return delayBudgetMs;
    }

    /** Returns the budget of the users that this node serves itself. Writes, which cross more queues, take precedence. */
    int computeOwnBudgetMs() {
        for (LatencyKind kind : new LatencyKind[] {LatencyKind.WRITE, LatencyKind.READ}) {
            LatencyMonitor monitor = getMonitor(kind);
            if (monitor.isActive(scheduler.getNowMs()) && monitor.baseline.isKnown()) {
                return Math.max(MIN_BUDGET_MS, (int)
                        (BUDGET_FRACTION * monitor.baseline.getQuantiles().p99Ms()));
            }
        }
        return NO_BUDGET;
    }

    /** Adopts the budget of a node whose users depend on this one. The smallest recent budget counts. */
    void onPeerBudget(int budgetMs) {
        long nowMs = scheduler.getNowMs();
        if (budgetMs <= peerBudgetMs || nowMs >= peerBudgetExpiryMs - PEER_BUDGET_LIFETIME_MS / 2) {
            peerBudgetMs = budgetMs;
            peerBudgetExpiryMs = nowMs + PEER_BUDGET_LIFETIME_MS;
        }
    }

    static int getSmallerBudgetMs(int firstMs, int secondMs) {
        return firstMs == NO_BUDGET || secondMs == NO_BUDGET
                ? Math.max(firstMs, secondMs)
                : Math.min(firstMs, secondMs);
    }

    /** Ticks fall on multiples of {@link #TICK_MS} on the wall clock, and so on the edges of the pauses. */
    private void runTick() {
        long nowMs = scheduler.getNowMs();
        long phaseMs = Math.floorMod(scheduler.getWallTimeUs() / 1000, PAUSE_PERIOD_MS);
        scheduler.schedule(TICK_MS - phaseMs % TICK_MS, this::runTick);
        delayBudgetMs = getSmallerBudgetMs(computeOwnBudgetMs(), nowMs < peerBudgetExpiryMs ? peerBudgetMs : NO_BUDGET);
        adjustRate(nowMs);
        if (phaseMs < PAUSE_MS && delayBudgetMs != NO_BUDGET && nowMs >= pauseStartMs + PAUSE_PERIOD_MS / 2) {
            pauseStartMs = nowMs;
            pauseEndMs = nowMs + PAUSE_MS - phaseMs - 1;
        }
        applyRate();
    }

    private void adjustRate(long nowMs) {
        long tickByteCount = 0;
        long waitCount = 0;
        for (Direction direction : Direction.values()) {
            GrantQueue queue = getQueue(direction);
            long startByteCount = tickStartByteCounts.getOrDefault(direction, 0L);
            tickByteCount = Math.max(tickByteCount, queue.getByteCount() - startByteCount);
            tickStartByteCounts.put(direction, queue.getByteCount());
            waitCount += computeRate(direction) == controller.getRate() ? queue.getWaitCount() : 0;
        }
        boolean tooSlow = false;
        for (LatencyMonitor monitor : monitors.values()) {
            tooSlow |= monitor.finishTick(nowMs, TICK_MS);
        }
        if (tickByteCount > 0) {
            busyUntilMs = nowMs + IDLE_DELAY_MS;
        }
        if (nowMs < busyUntilMs && tickStartMs >= pauseEndMs) {
            controller.recordThroughput(tickByteCount * 1000.0 / Math.max(TICK_MS, nowMs - tickStartMs));
        }
        if (tooSlow) {
            controller.decreaseRate();
            lastDecreaseMs = nowMs;
            decreaseCount++;
        } else if (waitCount > tickStartWaitCount) {
            controller.increaseRate();
        }
        tickStartMs = nowMs;
        tickStartWaitCount = waitCount;
    }

    private void applyRate() {
        boolean paused = scheduler.getNowMs() < pauseEndMs;
        queues.forEach((direction, queue) -> queue.setRate(paused ? 0 : computeRate(direction)));
        rateListener.accept(getRate(Direction.LOCAL));
    }

    private double computeRate(Direction direction) {
        double rate = delayBudgetMs == NO_BUDGET ? Double.POSITIVE_INFINITY : controller.getRate();
        return direction == Direction.LOCAL ? rate : Math.min(rate, rateLimit);
    }

    private GrantQueue getQueue(Direction direction) {
        return Objects.requireNonNull(queues.get(direction));
    }

    private LatencyMonitor getMonitor(LatencyKind kind) {
        return Objects.requireNonNull(monitors.get(kind));
    }
}
