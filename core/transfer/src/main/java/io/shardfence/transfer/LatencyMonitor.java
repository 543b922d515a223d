package io.shardfence.transfer;

/**
 * Keeps an error budget for one kind of latency. A sample is slow if it exceeds the baseline's p99 by more than the delay
 * budget. Every sample adds to the balance, and each slow one takes 1 from it.
 */
final class LatencyMonitor {
    private static final long ACTIVITY_TIMEOUT_MS = 3_000;
    /** Below 1%, so that the p99 is not slow. */
    private static final double ALLOWED_SLOW_FRACTION = 0.005;
    /** The slow samples that occur without background work are allowed too, with this much room for chance. */
    private static final double BASELINE_SLOW_FACTOR = 1.5;
    /** The balance holds at most the allowance of this time, as savings or as debt. */
    private static final double WINDOW_MS = 5_000;
    /** Fewer slow samples than this are chance. */
    private static final double MIN_SAVINGS = 5;

    final LatencyBaseline baseline = new LatencyBaseline();

    private long activeUntilMs = Long.MIN_VALUE;
    private double windowSampleCount;
    private double balance = Double.POSITIVE_INFINITY;
    private double tickStartBalance = balance;

    /** In ascending order of severity. */
    enum Verdict {
        INCREASE,
        HOLD,
        DECREASE,
        /** The latency rose without background work, which therefore did not cause the debt. */
        BASELINE_ROSE
    }

    boolean isActive(long nowMs) {
        return nowMs < activeUntilMs;
    }

    boolean hasCurrentBaseline(long nowMs) {
        return isActive(nowMs) && baseline.isKnown();
    }

    /** Any sample pays into the balance. Only one that the present rate may have delayed can be slow. */
    void addSample(long latencyMs, boolean attributable, int delayBudgetMs, long nowMs) {
        activeUntilMs = nowMs + ACTIVITY_TIMEOUT_MS;
        windowSampleCount++;
        balance += getAllowedFraction();
        if (attributable && latencyMs > baseline.getP99Ms() + delayBudgetMs) {
            balance--;
        }
    }

    Verdict finishTick(int delayBudgetMs, long nowMs) {
        int previousP99Ms = baseline.getP99Ms();
        baseline.onTick(nowMs, delayBudgetMs);
        boolean baselineRose = baseline.getP99Ms() > previousP99Ms + delayBudgetMs;
        windowSampleCount *= 1 - Pacer.TICK_MS / WINDOW_MS;
        double maxDebt = getAllowedFraction() * windowSampleCount;
        double maxSavings = MIN_SAVINGS + maxDebt;
        boolean debtGrew = balance < tickStartBalance;
        balance = isActive(nowMs) && !baselineRose ? Math.max(-maxDebt, Math.min(maxSavings, balance)) : maxSavings;
        tickStartBalance = balance;
        if (baselineRose) {
            return Verdict.BASELINE_ROSE;
        }
        if (balance >= 0) {
            return Verdict.INCREASE;
        }
        return debtGrew ? Verdict.DECREASE : Verdict.HOLD;
    }

    private double getAllowedFraction() {
        return ALLOWED_SLOW_FRACTION + BASELINE_SLOW_FACTOR * baseline.getSlowFraction();
    }
}
