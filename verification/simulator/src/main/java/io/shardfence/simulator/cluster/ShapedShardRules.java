package io.shardfence.simulator.cluster;

import io.shardfence.shard.state.ShardRules;

/** The production rules of a shard, with the size limits of a {@link ClusterShape}. */
public class ShapedShardRules extends ShardRules {
    public static final long SHORT_SCRUB_PERIOD_MS = 3_000;

    /** Shorter than most faults, so that copies are often confirmed by a quorum only. */
    private static final long SHORT_ABSENT_MEMBER_GRACE_MS = 100;

    private static final int SMALL_SESSION_FLOOR_COUNT = 2;

    private final ClusterShape shape;

    public ShapedShardRules(ClusterShape shape) {
        this.shape = shape;
    }

    @Override
    public int getMaxSessionCount() {
        return shape.maxSessionCount();
    }

    @Override
    public int getMaxSessionFloorCount() {
        return shape.maxSessionCount() == 1 ? SMALL_SESSION_FLOOR_COUNT : super.getMaxSessionFloorCount();
    }

    @Override
    public int getMaxPageBytes() {
        return shape.maxPageBytes();
    }

    @Override
    public long getMinTableCopyBytes() {
        return hasSmallPages() ? shape.maxPageBytes() : super.getMinTableCopyBytes();
    }

    @Override
    public int getMaxTableBytes() {
        return hasSmallPages() ? 4 * shape.maxPageBytes() : super.getMaxTableBytes();
    }

    @Override
    public int getSegmentTableCount() {
        return hasSmallPages() ? 3 : super.getSegmentTableCount();
    }

    @Override
    public long getAbsentMemberGraceMs() {
        return hasSmallPages() ? SHORT_ABSENT_MEMBER_GRACE_MS : super.getAbsentMemberGraceMs();
    }

    @Override
    public int getMaxRecentChangeCount() {
        return hasSmallPages() ? shape.maxPageBytes() / 16 : super.getMaxRecentChangeCount();
    }

    @Override
    public long getScrubPeriodMs() {
        return hasSmallPages() ? SHORT_SCRUB_PERIOD_MS : super.getScrubPeriodMs();
    }

    @Override
    public int getScrubPageCount() {
        return hasSmallPages() ? 2 : super.getScrubPageCount();
    }

    @Override
    public long getMinDeleteRecordBudgetBytes() {
        return hasSmallPages() ? shape.maxPageBytes() : super.getMinDeleteRecordBudgetBytes();
    }

    private boolean hasSmallPages() {
        return shape.maxPageBytes() < super.getMaxPageBytes();
    }
}
