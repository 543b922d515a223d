package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.ChecksumMarkers;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.ChunkSample;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.LoadMode;
import io.shardfence.protocol.wire.LoadProgress;
import io.shardfence.protocol.wire.MergedPage;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardCheckpoint;
import io.shardfence.protocol.wire.TableSpec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The replicated state of a shard's restore or import. The shard loads its chunks in ascending segments, each of which is staged as an
 * incoming {@link Copy}. {@link LoadActions} changes it. See docs/internals/loads.md.
 */
public final class Loads {
    /** The donor of every segment. */
    static final int SOURCE_DONOR = -1;

    /** Bounds the entry that begins a segment, and the checkpoint. */
    private static final int MAX_SEGMENT_RANGE_COUNT = 512;

    private final ShardState state;
    /** By chunk. They are apart from the samples of the owned rows until their segment commits. */
    private final TreeMap<Integer, ByteSample> stagedSamples = new TreeMap<>();

    private LoadProgress progress;

    /** Local. See {@link #countRowChanges}. */
    private long rowChangeCount;

    private boolean hasUnappliedCommit;

    Loads(ShardState state, LoadProgress progress) {
        this.state = state;
        this.progress = progress;
        StoreKeys.scanIndexedTable(
                state.store,
                StoreKeys.STAGED_SAMPLE,
                (chunk, value) -> stagedSamples.put(chunk, ByteSample.decode(ByteBuffer.wrap(value))));
    }

    static boolean isSegment(long copyId) {
        return copyId < 0;
    }

    public LoadProgress getProgress() {
        return progress;
    }

    /** Returns whether every owned chunk is loaded. A chunk of an undecided move may yet become owned. */
    public boolean isComplete() {
        return state.copies.getSegments().isEmpty()
                && !hasUndecidedMove()
                && listNextRanges(1).isEmpty();
    }

    /** A shard can keep the receipt of a move that the coordinator has aborted. */
    public boolean hasUndecidedMove() {
        return state.copies.getAll().stream().anyMatch(copy -> copy.state != CopyState.COPY_STATE_APPLIED);
    }

    /** Returns the first owned chunks that are neither loaded nor staged, at most {@code maxChunkCount} of them. */
    public List<ChunkRange> listNextRanges(int maxChunkCount) {
        int start = progress.getNextChunk();
        for (Copy segment : state.copies.getSegments()) {
            start = getEndChunk(segment);
        }
        List<ChunkRange> ranges = new ArrayList<>();
        for (int remainingCount = maxChunkCount; remainingCount > 0 && ranges.size() < MAX_SEGMENT_RANGE_COUNT; ) {
            start = state.ownership.findOwnedChunk(start);
            if (start < 0) {
                break;
            }
            int end = state.ownership.findOwnedEnd(start, start + remainingCount);
            ranges.add(ChunkSpace.createRange(start, end));
            remainingCount -= end - start;
            start = end;
        }
        return ranges;
    }

    /** Describes the file with the rows of {@code segment} from {@code from} through {@code lastPosition}. */
    public TableSpec.Builder describeTable(Copy segment, byte[] groupPrefix, RowCursor from, long lastPosition) {
        ChunkSpace space = state.getSpace();
        int firstChunk = space.getChunk(from.getPosition());
        int lastChunk = space.getChunk(lastPosition);
        return TableSpec.newBuilder()
                .setSource(state.getFence().getLoad().getSource())
                .addAllRanges(segment.ranges.stream()
                        .filter(range -> range.getEnd() > firstChunk && range.getStart() <= lastChunk)
                        .toList())
                .setChunkCount(space.chunkCount())
                .setFrom(from)
                .setLastPosition(lastPosition)
                .setKeyPrefix(ByteString.copyFrom(groupPrefix)
                        .concat(ByteString.copyFrom(
                                StoreKeys.encodeId(StoreKeys.ROW, state.getStorageId(segment, true)))))
                .setRowVersioning(state.getRowFormat().getVersioning())
                .setChecksumMarkers(getChecksumMarkers())
                .setMaxSampleEntryCount(getMaxSampleEntryCount());
    }

    public ChecksumMarkers getChecksumMarkers() {
        return state.getRowFormat().getChecksumMarkers();
    }

    /**
     * Returns a number that changes whenever a load has changed rows, and at every call while the leader's commit of a segment is in the
     * log. A watch that is checked meanwhile must fail, because its transaction would follow that entry.
     */
    public long countRowChanges() {
        return hasUnappliedCommit ? ++rowChangeCount : rowChangeCount;
    }

    public void setUnappliedCommit(boolean isUnapplied) {
        rowChangeCount += hasUnappliedCommit ? 1 : 0;
        hasUnappliedCommit = isUnapplied;
    }

    /** Returns false once a page is merged, and if the row version in the files would hide the rows from an incremental backup. */
    boolean allowsSwitch(Copy segment) {
        return state.getFence().getLoad().getMode() == LoadMode.LOAD_MODE_RESTORE
                || (progress.getMergeKey().isEmpty() && -segment.getId() >= progress.getVersionChangeIndex());
    }

    List<Extent> listExtents(Copy segment) {
        return segment.ranges.stream()
                .flatMap(range -> state.ownership.getOwnedExtents(range.getStart(), range.getEnd()).stream())
                .toList();
    }

    /** Returns the store keys of the owned rows in the chunks of {@code segment}. */
    List<KeyRange> listExistingRanges(Copy segment) {
        return listExtents(segment).stream()
                .map(extent -> StoreKeys.encodeRows(extent, state.getSpace()))
                .toList();
    }

    KeyRange getStagedRange(Copy segment) {
        return StoreKeys.encodeRange(
                StoreKeys.ROW, state.getStorageId(segment, true), RowCursor.getDefaultInstance(), -1);
    }

    KeyRange getStagedRange(Copy segment, MergedPage page) {
        KeyRange staged = getStagedRange(segment);
        return new KeyRange(
                page.getStartKey().isEmpty()
                        ? staged.start()
                        : page.getStartKey().toByteArray(),
                page.getEndKey().isEmpty() ? staged.end() : page.getEndKey().toByteArray());
    }

    static int getEndChunk(Copy segment) {
        return segment.ranges.get(segment.ranges.size() - 1).getEnd();
    }

    void updateProgress(LoadProgress.Builder updated) {
        progress = updated.build();
        state.markCheckpointChanged();
    }

    /** Records an accepted batch. A chunk can span several files, so its samples add up. */
    void stageSamples(List<ChunkSample> samples) {
        updateProgress(progress.toBuilder().setStepCount(progress.getStepCount() + 1));
        for (ChunkSample added : samples) {
            ByteSample sample = stagedSamples.computeIfAbsent(added.getChunk(), unused -> new ByteSample());
            sample.addRows(ByteSample.decode(added.getSample().asReadOnlyByteBuffer()), getMaxSampleEntryCount());
            state.store.put(StoreKeys.encodeIndex(StoreKeys.STAGED_SAMPLE, added.getChunk()), sample.encode());
        }
    }

    /** Removes and returns the samples of {@code segment}. */
    Map<Integer, ByteSample> takeSamples(Copy segment) {
        Map<Integer, ByteSample> view =
                stagedSamples.subMap(segment.ranges.get(0).getStart(), getEndChunk(segment));
        Map<Integer, ByteSample> samples = new TreeMap<>(view);
        view.clear();
        samples.keySet().forEach(chunk -> state.store.delete(StoreKeys.encodeIndex(StoreKeys.STAGED_SAMPLE, chunk)));
        return samples;
    }

    void saveCheckpoint(ShardCheckpoint.Builder checkpoint) {
        if (progress.getLoadId() != 0) {
            checkpoint.setLoad(progress);
        }
    }

    private int getMaxSampleEntryCount() {
        return ChunkSamples.getMaxEntryCount(progress.getOwnedChunkCount());
    }
}
