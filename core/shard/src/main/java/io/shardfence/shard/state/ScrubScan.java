package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubStep;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Digests the rows of one scrub step as of its creation. Equal replicas have equal pages, and so equal digests. */
public final class ScrubScan implements AutoCloseable {
    public static final Comparator<RowCursor> CURSOR_ORDER = Comparator.comparing(
                    RowCursor::getPosition, Long::compareUnsigned)
            .thenComparing(RowCursor::getKey, ByteString.unsignedLexicographicalComparator());

    private final ScrubStep step;
    private final RowSnapshot rows;
    private final ScrubDigest.Builder digest = ScrubDigest.newBuilder();
    private @Nullable RowCursor cursor;
    private int pageCount;

    public ScrubScan(ShardState state, ScrubStep step) {
        this.step = step;
        cursor = step.getFrom();
        List<Extent> extents = state.ownership.getOwnedExtents(
                state.getSpace().getChunk(step.getFrom().getPosition()), Integer.MAX_VALUE);
        if (extents.size() > step.getExtentCount()) {
            digest.setNext(StoreKeys.createCursor(
                    state.getSpace(), extents.get(step.getExtentCount()).start()));
            extents = extents.subList(0, step.getExtentCount());
        }
        if (reachesEnd(digest.hasNext() ? digest.getNext() : null)) {
            digest.setNext(step.getEnd());
        }
        digest.setHash(extents.stream()
                .flatMap(extent -> List.of(extent.start(), extent.end()).stream())
                .toList()
                .hashCode());
        rows = state.openSnapshot(extents);
    }

    /** Returns null while pages remain. */
    public @Nullable ScrubDigest findDigest() {
        if (cursor == null) {
            return digest.build();
        }
        return pageCount < step.getPageCount()
                ? null
                : digest.clone().setNext(cursor).build();
    }

    public long getByteCount() {
        return digest.getByteCount();
    }

    /** {@code onRead} gets the stored rows. It never runs within the call, nor after {@link #close}. */
    public void readPage(Consumer<List<Row>> onRead) {
        rows.readRawPage(Objects.requireNonNull(cursor), step.getPageBytes(), stored -> {
            RowPage page = RowPage.decode(stored, UnsafeByteOperations::unsafeWrap);
            List<byte[]> keys = step.hasEnd()
                    ? stored.keys().stream()
                            .takeWhile(key -> !reachesEnd(StoreKeys.decodeCursor(key)))
                            .toList()
                    : stored.keys();
            List<Row> pageRows = page.rows().subList(0, keys.size());
            long byteCount = 0;
            for (Row row : pageRows) {
                byteCount += ChunkSamples.getRowBytes(
                        row.getKey().size(), row.getValue().size());
            }
            digest.setByteCount(digest.getByteCount() + byteCount)
                    .setWrongPositionCount(digest.getWrongPositionCount()
                            + keys.stream().filter(StoreKeys::hasWrongPosition).count())
                    .setHash(digest.getHash()
                            + BatchChecksum.computeChecksum(
                                    CopyBatch.newBuilder().addAllRows(pageRows)));
            cursor = reachesEnd(page.next()) ? null : findNextCursor(page.next(), stored.keys());
            pageCount++;
            onRead.accept(pageRows);
        });
    }

    /** A null {@code next} lies after the shard's last row. */
    private boolean reachesEnd(@Nullable RowCursor next) {
        return step.hasEnd() && (next == null || CURSOR_ORDER.compare(next, step.getEnd()) >= 0);
    }

    /** The cursor is stored and reported, so it has a user's key only within a tag, whose rows share a position. */
    private static @Nullable RowCursor findNextCursor(@Nullable RowCursor next, List<byte[]> pageKeys) {
        if (next == null) {
            return null;
        }
        return StoreKeys.decodeCursor(pageKeys.get(pageKeys.size() - 1)).getPosition() == next.getPosition()
                ? next
                : next.toBuilder().clearKey().build();
    }

    @Override
    public void close() {
        rows.close();
    }
}
