package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.ShardEntryId;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.TreeMap;

/**
 * Decides whether an entry that a copy's cursor, a backup or a client names is in this shard's applied log. One leadership writes one
 * sequence of entries, so a log that has one of them has all that precede it. See history.pml and journal/decisions/shard-history.md.
 */
public final class ShardHistory {
    /**
     * This many leaderships with a cut are kept, and as many without. The entries of older ones count as lost, which restarts a copy or a
     * command, and makes a backup begin a new history.
     */
    static final int MAX_LEADERSHIP_COUNT = 1024;

    private final KeyValueStore store;
    /** The last recorded index by leadership id, in log order. */
    private final Long2LongLinkedOpenHashMap lastIndexes = new Long2LongLinkedOpenHashMap();

    /** Those of {@link #lastIndexes} that {@link #recordCut} has marked. */
    private final LongSet cutLeadershipIds = new LongOpenHashSet();

    private ShardEntryId currentEntry = ShardEntryId.getDefaultInstance();

    /** The leadership whose last index is not in the store yet, or 0. */
    private long unsavedLeadershipId;

    ShardHistory(KeyValueStore store) {
        this.store = store;
        TreeMap<Long, Long> idsByLastIndex = new TreeMap<>();
        StoreKeys.scanTable(store, StoreKeys.LEADERSHIP, (key, value) -> {
            idsByLastIndex.put(ByteBuffer.wrap(value).getLong(), StoreKeys.decodeLeadership(key));
            if (value.length > Long.BYTES) {
                cutLeadershipIds.add(StoreKeys.decodeLeadership(key));
            }
            return true;
        });
        idsByLastIndex.forEach((lastIndex, id) -> lastIndexes.put(id.longValue(), lastIndex.longValue()));
        if (!lastIndexes.isEmpty()) {
            currentEntry = createEntryId(lastIndexes.lastLongKey(), idsByLastIndex.lastKey());
        }
    }

    /**
     * Must precede the application of each entry, for which {@link #containsEntry} holds from then on. {@code leadershipId} is 0 if the entry has none.
     */
    public void beginEntry(long leadershipId, long index) {
        if (leadershipId == 0) {
            currentEntry = ShardEntryId.getDefaultInstance();
            return;
        }
        currentEntry = createEntryId(leadershipId, index);
        if (leadershipId != unsavedLeadershipId) {
            saveChanges();
            unsavedLeadershipId = leadershipId;
        }
        lastIndexes.put(leadershipId, index);
        if (lastIndexes.size() - cutLeadershipIds.size() > MAX_LEADERSHIP_COUNT) {
            evictOldestLeadership(false);
        }
    }

    /** The current entry is a cut, which the next backup names after any number of elections. */
    void recordCut() {
        long leadershipId = currentEntry.getLeadershipId();
        if (leadershipId != 0 && cutLeadershipIds.add(leadershipId) && cutLeadershipIds.size() > MAX_LEADERSHIP_COUNT) {
            evictOldestLeadership(true);
        }
    }

    private void evictOldestLeadership(boolean hasCut) {
        LongIterator ids = lastIndexes.keySet().iterator();
        long id = ids.nextLong();
        while (cutLeadershipIds.contains(id) != hasCut) {
            id = ids.nextLong();
        }
        store.delete(StoreKeys.encodeLeadership(id));
        lastIndexes.remove(id);
        cutLeadershipIds.remove(id);
    }

    void saveChanges() {
        if (unsavedLeadershipId != 0) {
            store.put(
                    StoreKeys.encodeLeadership(unsavedLeadershipId),
                    ByteBuffer.allocate(Long.BYTES + (cutLeadershipIds.contains(unsavedLeadershipId) ? 1 : 0))
                            .putLong(lastIndexes.get(unsavedLeadershipId))
                            .array());
            unsavedLeadershipId = 0;
        }
    }

    /** Returns the entry that is being applied, or else the last one. An entry without a leadership id has the default instance. */
    public ShardEntryId getCurrentEntry() {
        return currentEntry;
    }

    /** {@code entry} is a result of {@link #getCurrentEntry}, on any replica and in any history. */
    public boolean containsEntry(ShardEntryId entry) {
        return entry.getIndex() <= lastIndexes.getOrDefault(entry.getLeadershipId(), -1);
    }

    private static ShardEntryId createEntryId(long leadershipId, long index) {
        return ShardEntryId.newBuilder()
                .setLeadershipId(leadershipId)
                .setIndex(index)
                .build();
    }
}
