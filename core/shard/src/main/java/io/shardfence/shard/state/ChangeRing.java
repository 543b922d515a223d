package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.shard.state.RecentChanges.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The latest changes of a copy that catches up, stored in the order of their indexes. With it a leader that has restarted
 * finds the few changes that the recipient lacks without a pass over all {@link ChangedKeys}. Each slot names its change, so a
 * missing or overwritten one only makes the leader fall back to that pass. See journal/bugs/stalls-5.md.
 */
final class ChangeRing {
    /** The ring does not merge the changes of one key, as the cache in memory does, so it is larger. */
    private static final int SLOTS_PER_CACHED_CHANGE = 8;

    private static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

    private final KeyValueStore store;
    private final int slotCount;

    /** Earlier changes are not stored, because a pass over so few is short. So most copies write no slot. */
    private final int firstStoredIndex;

    /** {@code changes} has the last change of each key below {@code endIndex}, in the order of their indexes. */
    record Page(List<Change> changes, long endIndex) {}

    ChangeRing(KeyValueStore store, ShardRules rules) {
        this.store = store;
        slotCount = SLOTS_PER_CACHED_CHANGE * Math.max(1, rules.getMaxRecentChangeCount());
        firstStoredIndex = rules.getMaxRecentChangeCount() / 2;
    }

    void recordChange(Copy copy, Change change) {
        long index = change.index();
        ByteString key = change.key();
        if (index >= firstStoredIndex && copy.sendsChanges()) {
            ByteBuffer value = ByteBuffer.allocate(HEADER_BYTES + key.size());
            key.copyTo(
                    value.putLong(index).putInt(change.rowBytes()).putInt(Objects.requireNonNull(change.checksum())));
            store.put(
                    StoreKeys.encodeKey(StoreKeys.CHANGE_SLOT, copy.getId(), index % slotCount, ByteString.EMPTY),
                    value.array());
        }
    }

    void deleteChanges(Copy copy, DeletionBatch deletions) {
        if (copy.changeCount > firstStoredIndex) {
            deletions.addId(StoreKeys.CHANGE_SLOT, copy.getId());
        }
    }

    boolean mayHaveChange(Copy copy, long index) {
        return index >= Math.max(firstStoredIndex, copy.changeCount - slotCount);
    }

    /** Returns the slots from that of {@code firstIndex} to the last. */
    KeyRange getRange(Copy copy, long firstIndex) {
        RowCursor slot =
                RowCursor.newBuilder().setPosition(firstIndex % slotCount).build();
        return StoreKeys.encodeRange(StoreKeys.CHANGE_SLOT, copy.getId(), slot, -1);
    }

    /** Decodes those of {@code values} that are the consecutive changes from {@code firstIndex} on. */
    static Page decodePage(List<byte[]> values, long firstIndex) {
        Map<ByteString, Change> changesByKey = new LinkedHashMap<>();
        long index = firstIndex;
        for (byte[] value : values) {
            ByteBuffer header = ByteBuffer.wrap(value);
            if (header.getLong() != index) {
                break;
            }
            ByteString key = ByteString.copyFrom(value, HEADER_BYTES, value.length - HEADER_BYTES);
            changesByKey.remove(key);
            changesByKey.put(key, new Change(key, index++, header.getInt(), header.getInt()));
        }
        return new Page(new ArrayList<>(changesByKey.values()), index);
    }
}
