package io.shardfence.transfer;

/**
 * The delay that a node's background work may add to users' latency. It is the least that any of these allows: the node's
 * own users, the leaders of its groups, and the sources of its transfers.
 */
final class DelayBudget {
    /** Stands for no budget, where no users are affected. */
    static final int NONE = 0;

    /** Of the users' p99 without background work. */
    private static final double FRACTION = 0.45;
    /** The clock's resolution. */
    private static final int MIN_MS = 1;

    private static final long REPORT_LIFETIME_MS = 2_000;

    private final LatencyMonitor writes;
    private final LatencyMonitor reads;
    private final RecentMinimum leaderBudgetsMs = new RecentMinimum(REPORT_LIFETIME_MS);
    private final RecentMinimum sourceBudgetsMs = new RecentMinimum(REPORT_LIFETIME_MS);
    private int ownMs = NONE;
    private int groupMs = NONE;
    private int totalMs = NONE;

    DelayBudget(LatencyMonitor writes, LatencyMonitor reads) {
        this.writes = writes;
        this.reads = reads;
    }

    boolean exists() {
        return totalMs != NONE;
    }

    /** Returns whether this node has users whose latency without background work is still unknown. */
    boolean lacksBaseline(long nowMs) {
        return ownMs == NONE && (writes.isActive(nowMs) || reads.isActive(nowMs));
    }

    int getMs() {
        return totalMs;
    }

    /** Returns the budget to tell the node's group peers. */
    int getOwnMs() {
        return ownMs;
    }

    /** Returns the budget to tell receivers. It omits the sources', or two nodes could sustain each other's for ever. */
    int getGroupMs() {
        return groupMs;
    }

    void onLeaderBudget(int budgetMs, long nowMs) {
        if (budgetMs > 0) {
            leaderBudgetsMs.addValue(budgetMs, nowMs);
        }
    }

    void onSourceBudget(int budgetMs, long nowMs) {
        if (budgetMs > 0) {
            sourceBudgetsMs.addValue(budgetMs, nowMs);
        }
    }

    /** Writes take precedence, because a cached read's latency at the server is a small part of what its user sees. */
    void update(long nowMs) {
        LatencyMonitor monitor = writes.hasCurrentBaseline(nowMs) ? writes : reads;
        long budgetMs = monitor.hasCurrentBaseline(nowMs)
                ? Math.max(MIN_MS, (long) (FRACTION * monitor.baseline.getP99Ms()))
                : RecentMinimum.NONE;
        ownMs = toBudget(budgetMs);
        budgetMs = Math.min(budgetMs, leaderBudgetsMs.getMinimum(nowMs));
        groupMs = toBudget(budgetMs);
        totalMs = toBudget(Math.min(budgetMs, sourceBudgetsMs.getMinimum(nowMs)));
    }

    private static int toBudget(long minimumMs) {
        return minimumMs == RecentMinimum.NONE ? NONE : (int) minimumMs;
    }
}
