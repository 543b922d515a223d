package io.shardfence.shard.state;

import io.shardfence.protocol.Restores;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.LoadMode;
import io.shardfence.protocol.wire.LoadProgress;
import io.shardfence.protocol.wire.LoadStep;
import io.shardfence.protocol.wire.MergedPage;
import io.shardfence.protocol.wire.RestoreStage;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.StoredCopy;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The steps of load.pml that apply an entry. A segment commits in one of two ways. A <em>switch</em> makes its staged rows the owned ones,
 * and carries the few existing rows over. A <em>merge</em> writes its staged rows into the owned ones, one page for each entry. Only an
 * import merges. The leader's {@link CommitPlanner} decides, so the progress depends on the log alone, and never on this replica's rows.
 */
public final class LoadActions {
    private final ShardState state;
    private final Loads loads;
    private @Nullable CommitRead read;

    /** What the next commit needs from the disk: a page of one side, and whether the other side has each of its keys. */
    private static final class CommitRead {
        final StoreSnapshot snapshot;
        StorePage page = new StorePage(List.of(), List.of(), null);
        List<byte @Nullable []> otherValues = List.of();
        boolean complete;

        CommitRead(StoreSnapshot snapshot) {
            this.snapshot = snapshot;
        }
    }

    public LoadActions(ShardState state) {
        this.state = state;
        loads = state.loads;
    }

    /** Makes the load match the directive that was just applied, and records a cut. */
    public void onEntryApplied(long index, ShardEntry entry) {
        if (entry.hasDirective()) {
            followDirective(index);
        } else if (entry.hasTakeCut() && state.getFence().hasLoad()) {
            loads.updateProgress(loads.getProgress().toBuilder().setVersionChangeIndex(index));
        }
    }

    /** Returns false, and runs {@code onReady} later, if {@code step} needs rows from the disk. */
    public boolean prepareStep(LoadStep step, Runnable onReady) {
        Copy segment = findCommittedSegment(step);
        if (segment == null || getMode() == LoadMode.LOAD_MODE_RESTORE) {
            return true;
        } else if (read != null) {
            return read.complete;
        }
        CommitRead started = new CommitRead(state.store.openSnapshot(StoreKeys.getRowTableRange()));
        read = started;
        List<KeyRange> ranges = step.hasMergedPage()
                ? List.of(loads.getStagedRange(segment, step.getMergedPage()))
                : loads.listExistingRanges(segment);
        ToLongFunction<RowAddress> otherStorageId =
                step.hasMergedPage() ? state::getStorageId : row -> state.getStorageId(segment, true);
        // The leader has limited the size of these ranges.
        started.snapshot.readPage(
                ranges,
                Integer.MAX_VALUE,
                Integer.MAX_VALUE,
                page -> readOtherSide(started, page, otherStorageId, onReady));
        return false;
    }

    public void cancelReads() {
        if (read != null) {
            read.snapshot.close();
            read = null;
        }
    }

    /** Must directly follow a call of {@link #prepareStep} that returned true. {@code index} is the entry's. */
    public boolean applyStep(long index, LoadStep step) {
        CommitRead rows = read;
        cancelReads();
        Copy committed = findCommittedSegment(step);
        if (committed != null) {
            commitSegment(committed, step, rows);
            return true;
        }
        return isCurrent(step)
                && (step.getBegunRangesCount() > 0
                        ? beginSegment(index, step.getBegunRangesList())
                        : dropSegmentsFrom(step.getDroppedCopyId()));
    }

    private void followDirective(long index) {
        Directive fence = state.getFence();
        LoadProgress progress = loads.getProgress();
        if (fence.getRestore().getStage() == RestoreStage.RESTORE_STAGE_DISCARDING) {
            dropAllSegments();
            state.ownership.getOwnedExtents(0, Integer.MAX_VALUE).forEach(this::discardRows);
            loads.updateProgress(LoadProgress.newBuilder());
            return;
        } else if (!fence.hasLoad()) {
            // An unfinished restore keeps its progress for its next job, and also its staged rows unless chunks move
            // meanwhile.
            boolean mayResume = Restores.isUnfinished(fence.getRestore())
                    && fence.getRestore().getRestoreId() == progress.getLoadId();
            if (!mayResume || !state.copies.getAll().isEmpty()) {
                dropAllSegments();
            }
            if (!mayResume && progress.getLoadId() != 0) {
                loads.updateProgress(LoadProgress.newBuilder());
            }
            return;
        }
        if (progress.getLoadId() != fence.getLoad().getLoadId()
                || progress.getSpaceChunkCount() != state.getSpace().chunkCount()
                || progress.getMapVersion() != state.mapVersion
                || loads.hasUndecidedMove()) {
            dropAllSegments();
            loads.updateProgress(LoadProgress.newBuilder()
                    .setLoadId(fence.getLoad().getLoadId())
                    .setSpaceChunkCount(state.getSpace().chunkCount())
                    .setMapVersion(state.mapVersion)
                    .setOwnedChunkCount(countChunks(state.ownership.getOwnedRanges())));
        }
        int rowVersion = state.getRowFormat().getVersion();
        if (loads.getProgress().getRowVersion() != rowVersion) {
            loads.updateProgress(
                    loads.getProgress().toBuilder().setRowVersion(rowVersion).setVersionChangeIndex(index));
        }
    }

    private boolean beginSegment(long index, List<ChunkRange> ranges) {
        if (loads.hasUndecidedMove() || !ranges.equals(loads.listNextRanges(countChunks(ranges)))) {
            return false;
        }
        StoredCopy.Builder segment = StoredCopy.newBuilder();
        segment.getDirectiveBuilder()
                .setCopyId(-index)
                .setDonor(Loads.SOURCE_DONOR)
                .setRecipient(state.shard)
                .addAllRanges(ranges);
        state.copies.add(new Copy(state.shard, segment.build()));
        state.markCheckpointChanged();
        return true;
    }

    private void commitSegment(Copy segment, LoadStep step, @Nullable CommitRead rows) {
        LoadProgress.Builder progress = loads.getProgress().toBuilder();
        progress.setStepCount(progress.getStepCount() + 1).clearMergeKey();
        if (rows != null && getMode() == LoadMode.LOAD_MODE_KEEP_ROWS) {
            progress.setKeptRowCount(progress.getKeptRowCount()
                    + rows.otherValues.stream().filter(Objects::nonNull).count());
        }
        if (rows == null || !step.hasMergedPage()) {
            switchSegment(segment, rows);
        } else {
            mergePage(rows);
            if (!step.getMergedPage().getEndKey().isEmpty()) {
                loads.updateProgress(progress.setMergeKey(step.getMergedPage().getEndKey()));
                return;
            }
            state.env.tracer().hitProbe(ShardProbe.SEGMENT_MERGED);
            dropSegment(segment);
        }
        loads.updateProgress(progress.setNextChunk(Loads.getEndChunk(segment))
                .setChunkCount(progress.getChunkCount() + countChunks(segment.ranges))
                .setRowCount(progress.getRowCount() + segment.cursor.getLoadedRowCount())
                .setByteCount(progress.getByteCount() + segment.cursor.getLoadedByteCount()));
    }

    /** {@code existingRows} is null in a restore, which replaces the rows that an interrupted run of release 0.6.2 has left. */
    private void switchSegment(Copy segment, @Nullable CommitRead existingRows) {
        state.env.tracer().hitProbe(ShardProbe.SEGMENT_SWITCHED);
        long storageId = state.getStorageId(segment, true);
        for (Extent extent : loads.listExtents(segment)) {
            discardRows(extent);
            state.ownership.assign(
                    new Extent(extent.start(), extent.end(), state.shard, storageId, extent.mapVersion()));
        }
        loads.takeSamples(segment)
                .forEach((chunk, sample) -> state.addByteCount(state.samples.addSample(chunk, sample)));
        state.copies.remove(segment);
        for (int index = 0;
                existingRows != null && index < existingRows.page.keys().size();
                index++) {
            state.env.tracer().hitProbe(ShardProbe.SEGMENT_SWITCHED_WITH_ROWS);
            if (existingRows.otherValues.get(index) == null || getMode() == LoadMode.LOAD_MODE_KEEP_ROWS) {
                state.addByteCount(state.rows.writeRow(
                        storageId,
                        locateRow(existingRows.page.keys().get(index)),
                        existingRows.page.values().get(index)));
            }
        }
    }

    /** Each row gets the present row version and keeps its checksum, so a reader finds damage since its check. */
    private void mergePage(CommitRead stagedRows) {
        RowFormat format = state.getRowFormat();
        for (int index = 0; index < stagedRows.page.keys().size(); index++) {
            if (stagedRows.otherValues.get(index) == null || getMode() == LoadMode.LOAD_MODE_OVERWRITE_ROWS) {
                RowAddress address = locateRow(stagedRows.page.keys().get(index));
                Row row = format.decodeUncheckedRow(
                        address.key(), stagedRows.page.values().get(index));
                state.addByteCount(state.rows.writeRow(
                        state.getStorageId(address), address, format.encodeValue(row.getValue(), row.getChecksum())));
            }
        }
    }

    private void readOtherSide(
            CommitRead started, StorePage page, ToLongFunction<RowAddress> otherStorageId, Runnable onReady) {
        if (new RowDigester(state.getRowFormat(), StoreKeys.ID_PREFIX_BYTES).countIntactRows(page)
                < page.keys().size()) {
            // A merge would take a row with a damaged marker for a legacy one, and give it a valid checksum.
            state.env.scheduler().defer(() -> state.reportDamagedRow("an import"));
            return;
        }
        started.page = page;
        List<byte[]> otherKeys = page.keys().stream()
                .map(this::locateRow)
                .map(row -> StoreKeys.encodeRow(otherStorageId.applyAsLong(row), row))
                .toList();
        state.store.read(otherKeys, 0, values -> {
            started.otherValues = values;
            started.complete = true;
            onReady.run();
        });
    }

    /** A segment that is being merged stays, because loading it again would repeat its writes. */
    private boolean dropSegmentsFrom(long copyId) {
        List<Copy> dropped = state.copies.getSegments().stream()
                .dropWhile(segment -> segment.getId() != copyId)
                .toList();
        if (dropped.isEmpty()
                || (dropped.size() == state.copies.getSegments().size()
                        && !loads.getProgress().getMergeKey().isEmpty())) {
            return false;
        }
        dropped.forEach(this::dropSegment);
        return true;
    }

    private void dropAllSegments() {
        if (!state.copies.getSegments().isEmpty()) {
            List.copyOf(state.copies.getSegments()).forEach(this::dropSegment);
            loads.updateProgress(loads.getProgress().toBuilder().clearMergeKey());
        }
    }

    private void dropSegment(Copy segment) {
        KeyRange staged = loads.getStagedRange(segment);
        state.store.deleteRange(staged.start(), staged.end());
        loads.takeSamples(segment);
        state.copies.remove(segment);
        state.markCheckpointChanged();
    }

    private void discardRows(Extent extent) {
        KeyRange rows = StoreKeys.encodeRows(extent, state.getSpace());
        state.store.deleteRange(rows.start(), rows.end());
        state.addByteCount(-state.samples.sumBytes(extent.start(), extent.end()));
        state.samples.clear(extent.start(), extent.end());
    }

    private @Nullable Copy findCommittedSegment(LoadStep step) {
        return state.copies.getSegments().stream()
                .findFirst()
                .filter(oldest -> isCurrent(step)
                        && oldest.getId() == step.getCommittedCopyId()
                        && oldest.state == CopyState.COPY_STATE_PREPARED
                        && (step.hasMergedPage()
                                ? isNextPage(oldest, step.getMergedPage())
                                : loads.allowsSwitch(oldest)))
                .orElse(null);
    }

    /** The end key comes from the leader's store, where it may have been damaged. */
    private boolean isNextPage(Copy segment, MergedPage page) {
        KeyRange keys = loads.getStagedRange(segment, page);
        return page.getStartKey().equals(loads.getProgress().getMergeKey())
                && Arrays.compareUnsigned(keys.start(), keys.end()) < 0
                && Arrays.compareUnsigned(
                                keys.end(), loads.getStagedRange(segment).end())
                        <= 0;
    }

    private boolean isCurrent(LoadStep step) {
        return state.getFence().hasLoad() && state.getFence().getLoad().getLoadId() == step.getLoadId();
    }

    private LoadMode getMode() {
        return state.getFence().getLoad().getMode();
    }

    /** Uses the stored position, which lies in an owned chunk even if the key is damaged. */
    private RowAddress locateRow(byte[] rowKey) {
        RowCursor row = StoreKeys.decodeCursor(rowKey);
        return new RowAddress(row.getKey(), row.getPosition(), state.getSpace().getChunk(row.getPosition()));
    }

    private static int countChunks(List<ChunkRange> ranges) {
        return ranges.stream()
                .mapToInt(range -> range.getEnd() - range.getStart())
                .sum();
    }
}
