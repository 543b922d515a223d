package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.LoadMode;
import io.shardfence.protocol.wire.LoadStep;
import io.shardfence.protocol.wire.MergedPage;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides on a shard's leader how the next entry commits a segment: by a switch, or by the merge of which keys. The entry carries that
 * decision, so a row that one replica lacks cannot change the progress of its load. See journal/bugs/import-commit-divergence.md.
 */
public final class CommitPlanner {
    static final int MAX_PAGE_ROW_COUNT = 1_024;

    /** Every replica reads all rows that a switch carries over, including those written between the leader's read and the entry. */
    static final long MAX_BYTES_WRITTEN_BEFORE_SWITCH = 16 << 20;

    private final ShardState state;
    private final Runnable onPlanReady;
    private @Nullable Plan plan;

    private static final class Plan {
        final long segmentId;
        final ByteString mergeKey;
        final long writtenByteCount;

        /** Not null while the read is in progress. */
        @Nullable
        StoreSnapshot snapshot;

        boolean hasFewExistingRows;

        @Nullable
        MergedPage mergedPage;

        Plan(long segmentId, ByteString mergeKey, long writtenByteCount) {
            this.segmentId = segmentId;
            this.mergeKey = mergeKey;
            this.writtenByteCount = writtenByteCount;
        }
    }

    public CommitPlanner(ShardState state, Runnable onPlanReady) {
        this.state = state;
        this.onPlanReady = onPlanReady;
    }

    /**
     * Returns the step that commits {@code segment} or its next page, which must be proposed in this turn. Returns null, and runs
     * {@code onPlanReady} later, if rows must be read first. {@code unappliedByteCount} is the size of the log's unapplied entries.
     */
    public LoadStep.@Nullable Builder planCommit(Copy segment, long unappliedByteCount) {
        LoadStep.Builder step = LoadStep.newBuilder().setCommittedCopyId(segment.getId());
        if (state.getFence().getLoad().getMode() == LoadMode.LOAD_MODE_RESTORE) {
            return step;
        }
        ByteString mergeKey = state.loads.getProgress().getMergeKey();
        if (plan == null || plan.segmentId != segment.getId() || !plan.mergeKey.equals(mergeKey)) {
            discardPlan();
            plan = new Plan(segment.getId(), mergeKey, state.rows.getWrittenByteCount());
            if (state.loads.allowsSwitch(segment)) {
                countExistingRows(plan, segment);
            }
        }
        if (plan.snapshot != null) {
            return null;
        } else if (plan.mergedPage != null) {
            return step.setMergedPage(plan.mergedPage);
        } else if (plan.hasFewExistingRows
                && state.loads.allowsSwitch(segment)
                && state.rows.getWrittenByteCount() - plan.writtenByteCount + unappliedByteCount
                        <= MAX_BYTES_WRITTEN_BEFORE_SWITCH) {
            return step;
        }
        findPageEnd(plan, segment);
        return null;
    }

    /** Cancels a read in progress, so that the next call of {@link #planCommit} reads again. */
    public void discardPlan() {
        if (plan != null) {
            closeSnapshot(plan);
            plan = null;
        }
    }

    private void countExistingRows(Plan started, Copy segment) {
        readPage(
                started,
                state.loads.listExistingRanges(segment),
                page -> started.hasFewExistingRows = page.nextKey() == null);
    }

    private void findPageEnd(Plan started, Copy segment) {
        MergedPage remainder =
                MergedPage.newBuilder().setStartKey(started.mergeKey).build();
        readPage(started, List.of(state.loads.getStagedRange(segment, remainder)), page -> {
            byte[] nextKey = page.nextKey();
            started.mergedPage = nextKey == null
                    ? remainder
                    : remainder.toBuilder()
                            .setEndKey(ByteString.copyFrom(nextKey))
                            .build();
        });
    }

    private void readPage(Plan started, List<KeyRange> ranges, Consumer<StorePage> onPage) {
        started.snapshot = state.store.openSnapshot(StoreKeys.getRowTableRange());
        started.snapshot.readPage(ranges, MAX_PAGE_ROW_COUNT, state.rules.getMaxPageBytes(), page -> {
            closeSnapshot(started);
            onPage.accept(page);
            onPlanReady.run();
        });
    }

    private static void closeSnapshot(Plan started) {
        if (started.snapshot != null) {
            started.snapshot.close();
            started.snapshot = null;
        }
    }
}
