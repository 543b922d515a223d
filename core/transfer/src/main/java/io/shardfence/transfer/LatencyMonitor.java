package io.shardfence.transfer;

/** Decides whether one kind of latency has risen above its baseline by more than the delay budget. */
final class LatencyMonitor {
    private static final long ACTIVITY_TIMEOUT_MS = 3_000;

    final LatencyBaseline baseline = new LatencyBaseline();

    private final ErrorBudget p90Budget = new ErrorBudget(0.1, 500);
    private final ErrorBudget p99Budget = new ErrorBudget(0.01, 5_000);
    private long activeUntilMs = Long.MIN_VALUE;

    boolean isActive(long nowMs) {
        return nowMs < activeUntilMs;
    }

    void recordActivity(long nowMs) {
        activeUntilMs = nowMs + ACTIVITY_TIMEOUT_MS;
    }

    /** Adds a sample that was taken during background work. */
    void addSample(long latencyMs, int delayBudgetMs) {
        p90Budget.addSample(latencyMs > baseline.getQuantiles().p90Ms() + delayBudgetMs);
        p99Budget.addSample(latencyMs > baseline.getQuantiles().p99Ms() + delayBudgetMs);
    }

    /** Returns whether too many of the samples since the last call were slow. */
    boolean finishTick(long nowMs, long tickMs) {
        baseline.onTick(nowMs);
        boolean p90Exceeded = p90Budget.finishTick(tickMs);
        return p99Budget.finishTick(tickMs) || p90Exceeded;
    }

    /** Allows {@code slowFraction} of the samples to be slow, and saves the unused allowance of one window. */
    private static final class ErrorBudget {
        /** Fewer slow samples than this are chance. */
        private static final double MIN_BALANCE = 3;

        private final double slowFraction;
        private final long windowMs;
        private double windowSampleCount;
        private double balance = MIN_BALANCE;

        ErrorBudget(double slowFraction, long windowMs) {
            this.slowFraction = slowFraction;
            this.windowMs = windowMs;
        }

        void addSample(boolean slow) {
            windowSampleCount++;
            balance += slow ? slowFraction - 1 : slowFraction;
        }

        boolean finishTick(long tickMs) {
            windowSampleCount *= 1 - (double) tickMs / windowMs;
            boolean exhausted = balance < 0;
            balance = exhausted ? MIN_BALANCE : Math.min(balance, MIN_BALANCE + slowFraction * windowSampleCount);
            return exhausted;
        }
    }
}
