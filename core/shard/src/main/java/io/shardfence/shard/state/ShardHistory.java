package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.ShardEntryId;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.TreeMap;

/**
 * Decides whether an entry that a copy's cursor or a backup names is in this shard's applied log. One leadership writes one
 * sequence of entries, so a log that has one of them has all that precede it. See history.pml and journal/decisions/shard-history.md.
 */
public final class ShardHistory {
    /** The entries of older leaderships count as lost, which costs a full backup or the restart of a copy. */
    static final int MAX_LEADERSHIP_COUNT = 1024;

    private final KeyValueStore store;
    /** The last recorded index by leadership id, in log order. */
    private final Long2LongLinkedOpenHashMap lastIndexes = new Long2LongLinkedOpenHashMap();

    private long leadershipId;
    private long index;
    private ShardEntryId lastRecorded = ShardEntryId.getDefaultInstance();

    ShardHistory(KeyValueStore store) {
        this.store = store;
        TreeMap<Long, Long> idsByLastIndex = new TreeMap<>();
        StoreKeys.scanTable(store, StoreKeys.LEADERSHIP, (key, value) -> {
            idsByLastIndex.put(ByteBuffer.wrap(value).getLong(), StoreKeys.decodeLeadership(key));
            return true;
        });
        idsByLastIndex.forEach((lastIndex, id) -> lastIndexes.put(id.longValue(), lastIndex.longValue()));
    }

    /** Must precede the application of each entry. {@code entryLeadershipId} is 0 if the entry has none. */
    public void beginEntry(long entryLeadershipId, long entryIndex) {
        leadershipId = entryLeadershipId;
        index = entryIndex;
    }

    /**
     * Returns the id of the entry that is being applied, for which {@link #containsEntry} holds from now on. An entry without a
     * leadership id has the default instance. Every replica must call this for the same entries.
     */
    public ShardEntryId recordEntry() {
        if (leadershipId == 0) {
            return ShardEntryId.getDefaultInstance();
        }
        if (lastRecorded.getIndex() != index) {
            lastRecorded = ShardEntryId.newBuilder()
                    .setLeadershipId(leadershipId)
                    .setIndex(index)
                    .build();
            lastIndexes.put(leadershipId, index);
            store.put(
                    StoreKeys.encodeLeadership(leadershipId),
                    ByteBuffer.allocate(Long.BYTES).putLong(index).array());
            if (lastIndexes.size() > MAX_LEADERSHIP_COUNT) {
                store.delete(StoreKeys.encodeLeadership(lastIndexes.firstLongKey()));
                lastIndexes.removeFirstLong();
            }
        }
        return lastRecorded;
    }

    /** {@code entry} is a result of {@link #recordEntry}, on any replica and in any history. */
    public boolean containsEntry(ShardEntryId entry) {
        return entry.getIndex() <= lastIndexes.getOrDefault(entry.getLeadershipId(), -1);
    }
}
