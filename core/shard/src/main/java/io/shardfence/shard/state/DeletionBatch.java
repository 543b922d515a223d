package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.CopyState;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The key ranges that one directive deletes. The end of a reshard ends hundreds of copies on a shard, and each range costs the store's
 * writer a seek, so the ranges of ids between which no id is in use become one.
 */
final class DeletionBatch {
    /** Listing the ids in use visits all extents, which fewer ranges do not repay. */
    private static final int MIN_MERGED_RANGE_COUNT = 8;

    /** The storage ids from here on belong to table files, which the store deletes by unlinking them. */
    private static final long MIN_PARTITIONED_ID = 1L << (Long.SIZE - Byte.SIZE);

    private final ShardState state;
    private final List<Deletion> deletions = new ArrayList<>();

    /** All keys of {@code range} begin with {@code table} and {@code id}, which is a copy id or a storage id. */
    private record Deletion(byte table, long id, KeyRange range) {}

    DeletionBatch(ShardState state) {
        this.state = state;
    }

    /** Adds all keys of {@code id} in {@code table}. */
    void addId(byte table, long id) {
        deletions.add(new Deletion(table, id, encodeIds(table, id, id)));
    }

    void addRows(Extent extent) {
        deletions.add(new Deletion(StoreKeys.ROW, extent.storageId(), StoreKeys.encodeRows(extent, state.getSpace())));
    }

    /** Deletes exactly the added ranges. */
    void deleteSeparately() {
        deletions.forEach(deletion -> deleteRange(deletion.range()));
        deletions.clear();
    }

    /** Also deletes the keys between the added ranges, unless an owned extent or a copy has their id. */
    void deleteMerged() {
        if (deletions.size() < MIN_MERGED_RANGE_COUNT) {
            deleteSeparately();
            return;
        }
        LongRBTreeSet usedIds = listUsedIds();
        deletions.sort(Comparator.comparingInt(Deletion::table).thenComparingLong(Deletion::id));
        for (int index = 0; index < deletions.size(); ) {
            Deletion first = deletions.get(index++);
            Deletion last = first;
            while (index < deletions.size() && canMerge(first, deletions.get(index), usedIds)) {
                last = deletions.get(index++);
            }
            deleteRange(
                    canMerge(first, last, usedIds) ? encodeIds(first.table(), first.id(), last.id()) : first.range());
        }
        deletions.clear();
    }

    private static boolean canMerge(Deletion first, Deletion last, LongRBTreeSet usedIds) {
        return first.table() == last.table()
                && first.id() > 0
                && last.id() < MIN_PARTITIONED_ID
                && usedIds.subSet(first.id(), last.id() + 1).isEmpty();
    }

    private LongRBTreeSet listUsedIds() {
        LongRBTreeSet ids = new LongRBTreeSet();
        state.ownership.getOwnedExtents(0, Integer.MAX_VALUE).forEach(extent -> ids.add(extent.storageId()));
        for (Copy copy : state.copies.getAll()) {
            if (copy.state != CopyState.COPY_STATE_APPLIED) {
                ids.add(copy.getId());
                ids.add(state.getStorageId(copy, false));
            }
        }
        return ids;
    }

    private static KeyRange encodeIds(byte table, long firstId, long lastId) {
        return new KeyRange(StoreKeys.encodeId(table, firstId), StoreKeys.encodeId(table, lastId + 1));
    }

    private void deleteRange(KeyRange range) {
        state.store.deleteRange(range.start(), range.end());
    }
}
