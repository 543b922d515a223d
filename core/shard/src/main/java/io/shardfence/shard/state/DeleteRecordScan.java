package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.RowCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Hashes the delete records of a scrub step as of its creation. The step's end is known only once its rows have been read. */
public final class DeleteRecordScan implements AutoCloseable {
    private final ChunkSpace space;
    private final List<Integer> versions;
    private final List<ChunkRange> ownedRanges;
    /** Null if there is nothing to compare. */
    private final @Nullable StoreSnapshot snapshot;

    private long hash;

    public DeleteRecordScan(ShardState state) {
        space = state.getSpace();
        versions = state.getClusterVersion() >= VersionRange.VERSION_9 ? state.deleteRecords.listVersions() : List.of();
        ownedRanges = versions.isEmpty() ? List.of() : List.copyOf(state.ownership.getOwnedRanges());
        snapshot = versions.isEmpty() ? null : state.store.openSnapshot(DeleteRecords.getTableRange());
    }

    /** {@code onHash} runs within the call if {@code range} can have no record, and never after {@link #close}. */
    public void hashRecords(Dispute range, LongConsumer onHash) {
        List<KeyRange> keyRanges = listKeyRanges(range);
        if (snapshot == null || keyRanges.isEmpty()) {
            onHash.accept(0);
            return;
        }
        snapshot.scanRows(
                keyRanges,
                0,
                (key, keyOffset, value) -> {
                    hash += RowDigester.hashKey(key, keyOffset);
                    return true;
                },
                nextKey -> onHash.accept(hash));
    }

    @Override
    public void close() {
        if (snapshot != null) {
            snapshot.close();
        }
    }

    /** Two steps that meet within a tag both cover all records at its position. */
    private List<KeyRange> listKeyRanges(Dispute range) {
        List<KeyRange> keyRanges = new ArrayList<>();
        for (int version : versions) {
            for (ChunkRange chunks : ownedRanges) {
                long first = selectMax(
                        space.getFirstPosition(chunks.getStart()),
                        range.getFrom().getPosition());
                long last = selectMin(space.getLastPosition(chunks.getEnd() - 1), Disputes.getLastPosition(range));
                if (Long.compareUnsigned(first, last) <= 0) {
                    RowCursor from = RowCursor.newBuilder().setPosition(first).build();
                    keyRanges.add(StoreKeys.encodeRange(StoreKeys.DELETE_RECORD, version, from, last));
                }
            }
        }
        return keyRanges;
    }

    private static long selectMax(long position, long otherPosition) {
        return Long.compareUnsigned(position, otherPosition) >= 0 ? position : otherPosition;
    }

    private static long selectMin(long position, long otherPosition) {
        return Long.compareUnsigned(position, otherPosition) <= 0 ? position : otherPosition;
    }
}
