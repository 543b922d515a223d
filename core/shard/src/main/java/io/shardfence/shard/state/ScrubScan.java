package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubStep;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Digests the rows of one scrub step as of its creation. Equal replicas have equal pages, and so equal digests. */
public final class ScrubScan implements AutoCloseable {

    private final ScrubStep step;
    private final int extentsHash;
    private final ChunkSpace space;
    private final RowSnapshot snapshot;
    private final RowFormat format;
    private final RowDigester digester;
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
        extentsHash = Extent.hashBounds(extents);
        format = state.getRowFormat();
        digester = new RowDigester(format, StoreKeys.ID_PREFIX_BYTES);
        space = state.getSpace();
        snapshot = state.openSnapshot(extents);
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

    /** {@code onRead} gets the undamaged rows if the step saves them. It never runs within the call, nor after {@link #close}. */
    public void readPage(Consumer<List<Row>> onRead) {
        snapshot.readRawPage(Objects.requireNonNull(cursor), step.getPageBytes(), stored -> {
            List<Row> rows = new ArrayList<>();
            for (int index = 0; index < stored.keys().size(); index++) {
                byte[] key = stored.keys().get(index);
                if (step.hasEnd() && reachesEnd(StoreKeys.decodeCursor(key))) {
                    break;
                }
                byte[] value = stored.values().get(index);
                digester.checkRow(key, ByteBuffer.wrap(value));
                digest.setByteCount(
                        digest.getByteCount() + ChunkSamples.getRowBytes(StoreKeys.getKeyLength(key), value.length));
                if (step.getSavesRows()) {
                    // A row whose only fault is its stored position passes here, and is worth saving.
                    Optional.ofNullable(format.decodeRow(RowAddress.locate(StoreKeys.decodeKey(key), space), value))
                            .ifPresent(rows::add);
                }
            }
            digest.setHash(extentsHash + digester.getHash()).setDamagedRowCount(digester.getDamagedRowCount());
            RowCursor next = stored.nextKey() == null ? null : StoreKeys.decodeCursor(stored.nextKey());
            cursor = reachesEnd(next) ? null : findNextCursor(next, stored.keys());
            pageCount++;
            onRead.accept(rows);
        });
    }

    /** A null {@code next} lies after the shard's last row. */
    private boolean reachesEnd(@Nullable RowCursor next) {
        return step.hasEnd() && (next == null || Disputes.CURSOR_ORDER.compare(next, step.getEnd()) >= 0);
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
        snapshot.close();
    }
}
