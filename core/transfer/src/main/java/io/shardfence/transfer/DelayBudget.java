package io.shardfence.transfer;

import java.util.List;

/**
 * The delay that a node's background work may add to users' latency. It follows from the node's own writes. A node without
 * any adopts the budget of its groups' leaders or its transfers' sources, or else derives one from its reads.
 */
final class DelayBudget {
    /** Stands for no budget, where no users are affected. */
    static final int NONE = 0;

    /** Of the users' p99 without background work. */
    private static final double FRACTION = 0.45;
    /** The clock's resolution. */
    private static final int MIN_MS = 1;

    private static final long REPORT_LIFETIME_MS = 2_000;

    /** The longer path first. */
    private final List<LatencyMonitor> writeMonitors;

    private final LatencyMonitor reads;
    private final RecentMinimum leaderBudgetsMs = new RecentMinimum(REPORT_LIFETIME_MS);
    private final RecentMinimum sourceBudgetsMs = new RecentMinimum(REPORT_LIFETIME_MS);
    private int ownMs = NONE;
    private int groupMs = NONE;
    private int totalMs = NONE;

    DelayBudget(List<LatencyMonitor> writeMonitors, LatencyMonitor reads) {
        this.writeMonitors = writeMonitors;
        this.reads = reads;
    }

    boolean exists() {
        return totalMs != NONE;
    }

    /** Returns whether this node has users whose latency without background work is still unknown. */
    boolean lacksBaseline(long nowMs) {
        return ownMs == NONE
                && (reads.isActive(nowMs) || writeMonitors.stream().anyMatch(writes -> writes.isActive(nowMs)));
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

    /** Reads come last, because a cached read's latency at the server is a small part of what its user sees. */
    void update(long nowMs) {
        int writeMs = NONE;
        for (LatencyMonitor writes : writeMonitors) {
            writeMs = selectFirst(writeMs, deriveBudgetMs(writes, nowMs));
        }
        int readMs = deriveBudgetMs(reads, nowMs);
        int leaderMs = getReportedMs(leaderBudgetsMs, nowMs);
        ownMs = selectFirst(writeMs, readMs);
        groupMs = selectFirst(writeMs, selectFirst(leaderMs, readMs));
        totalMs = selectFirst(groupMs, getReportedMs(sourceBudgetsMs, nowMs));
    }

    private static int deriveBudgetMs(LatencyMonitor monitor, long nowMs) {
        return monitor.hasCurrentBaseline(nowMs)
                ? Math.max(MIN_MS, (int) (FRACTION * monitor.baseline.getP99Ms()))
                : NONE;
    }

    private static int getReportedMs(RecentMinimum budgetsMs, long nowMs) {
        long minimumMs = budgetsMs.getMinimum(nowMs);
        return minimumMs == RecentMinimum.NONE ? NONE : (int) minimumMs;
    }

    private static int selectFirst(int preferredMs, int otherMs) {
        return preferredMs == NONE ? otherMs : preferredMs;
    }
}
