package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Digests the owned rows of a step with {@code compares_range}, as of its creation. The digest is a sum over the rows, so the
 * range is read in slices, on several of the store's threads.
 */
public final class RangeScan implements AutoCloseable {
    /** A multiple of the usual thread counts, so that none idles during the last slices. */
    private static final int SLICE_COUNT = 12;

    private static final int MAX_CUT_EXTENT_COUNT = 4 * SLICE_COUNT;

    private final StoreSnapshot snapshot;
    private final ScrubDigest.Builder digest = ScrubDigest.newBuilder();
    private int remainingSliceCount = SLICE_COUNT;

    /** The step's bounds are those of chunks. {@code onDigest} never runs within the call, nor after {@link #close}. */
    public RangeScan(ShardState state, ScrubStep step, Consumer<ScrubDigest> onDigest) {
        ChunkSpace space = state.getSpace();
        List<Extent> extents = state.ownership.getOwnedExtents(
                space.getChunk(step.getFrom().getPosition()),
                step.hasEnd() ? space.getChunk(step.getEnd().getPosition()) : Integer.MAX_VALUE);
        digest.setHash(Extent.hashBounds(extents));
        if (step.hasEnd()) {
            digest.setNext(step.getEnd());
        }
        snapshot = state.store.openSnapshot(new KeyRange(new byte[] {StoreKeys.ROW}, new byte[] {StoreKeys.ROW + 1}));
        for (int slice = 0; slice < SLICE_COUNT; slice++) {
            RowDigester digester = new RowDigester(state.getRowFormat(), StoreKeys.ID_PREFIX_BYTES);
            // A damaged row ends its slice, which suffices to fail the comparison.
            snapshot.checkRows(selectSlice(extents, space, slice), digester::addRow, nextKey -> {
                digest.setHash(digest.getHash() + digester.getHash())
                        .setDamagedRowCount(digest.getDamagedRowCount() + digester.getDamagedRowCount());
                if (--remainingSliceCount == 0) {
                    onDigest.accept(digest.build());
                }
            });
        }
    }

    /** Returns the first keys of the slices of all owned rows, in the store's order. */
    public static List<byte[]> listSplitKeys(ShardState state) {
        List<Extent> extents = state.ownership.getOwnedExtents(0, Integer.MAX_VALUE);
        return IntStream.range(0, SLICE_COUNT)
                .boxed()
                .flatMap(slice ->
                        selectSlice(extents, state.getSpace(), slice).stream().limit(MAX_CUT_EXTENT_COUNT))
                .map(KeyRange::start)
                .sorted(Arrays::compareUnsigned)
                .toList();
    }

    @Override
    public void close() {
        snapshot.close();
    }

    /** Each range costs a seek and its readahead, so extents are cut only if they are too few to be shared evenly. */
    private static List<KeyRange> selectSlice(List<Extent> extents, ChunkSpace space, int slice) {
        if (extents.size() > MAX_CUT_EXTENT_COUNT) {
            return extents
                    .subList(extents.size() * slice / SLICE_COUNT, extents.size() * (slice + 1) / SLICE_COUNT)
                    .stream()
                    .map(extent -> StoreKeys.encodeRows(extent, space))
                    .toList();
        }
        List<KeyRange> ranges = new ArrayList<>();
        for (Extent extent : extents) {
            long lastPosition = space.getLastPosition(extent.end() - 1);
            long firstPosition = space.getFirstPosition(extent.start());
            long sliceWidth = Long.divideUnsigned(lastPosition - firstPosition, SLICE_COUNT);
            long slicePosition = firstPosition + slice * sliceWidth;
            ranges.add(StoreKeys.encodeRange(
                    StoreKeys.ROW,
                    extent.storageId(),
                    RowCursor.newBuilder().setPosition(slicePosition).build(),
                    slice == SLICE_COUNT - 1 ? lastPosition : slicePosition + sliceWidth - 1));
        }
        return ranges;
    }
}
