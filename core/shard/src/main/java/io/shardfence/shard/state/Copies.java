package io.shardfence.shard.state;

import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.ShardCheckpoint;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A shard's copies, by id and by chunk. An applied copy is found by id alone, until its move is closed. */
public final class Copies {
    private static final int MAX_DROPPED_COUNT = 1024;

    private final Long2ObjectLinkedOpenHashMap<Copy> copiesById = new Long2ObjectLinkedOpenHashMap<>();
    private final TreeMap<Integer, IndexedRange> rangesByStart = new TreeMap<>();

    /** The latest incoming copies that were dropped after they had ingested a table file, oldest first. */
    private final LongLinkedOpenHashSet droppedIds = new LongLinkedOpenHashSet();

    public Collection<Copy> getAll() {
        return Collections.unmodifiableCollection(copiesById.values());
    }

    public @Nullable Copy findById(long copyId) {
        return copiesById.get(copyId);
    }

    public @Nullable Copy findByChunk(int chunk) {
        Map.Entry<Integer, IndexedRange> floor = rangesByStart.floorEntry(chunk);
        return floor != null && chunk < floor.getValue().end()
                ? floor.getValue().copy()
                : null;
    }

    /** Returns the first frozen chunk above {@code start}, or {@code limit} if that is lower. */
    public int findNextFrozenChunk(int start, int limit) {
        for (var entry : rangesByStart.subMap(start, false, limit, false).entrySet()) {
            if (entry.getValue().copy().isFrozen()) {
                return entry.getKey();
            }
        }
        return limit;
    }

    /** Returns true only if the copy was dropped, so that none of its rows is ever read. */
    public boolean hasDroppedTables(long copyId) {
        return droppedIds.contains(copyId);
    }

    void recordDroppedTables(long copyId) {
        droppedIds.add(copyId);
        if (droppedIds.size() > MAX_DROPPED_COUNT) {
            droppedIds.removeFirstLong();
        }
    }

    void saveCheckpoint(ShardCheckpoint.Builder checkpoint) {
        copiesById.values().forEach(copy -> checkpoint.addCopies(copy.toStored()));
        checkpoint.addAllDroppedTableCopies(droppedIds);
    }

    void add(Copy copy) {
        copiesById.put(copy.getId(), copy);
        if (copy.state != CopyState.COPY_STATE_APPLIED) {
            copy.ranges.forEach(range -> rangesByStart.put(range.getStart(), new IndexedRange(range.getEnd(), copy)));
        }
    }

    void releaseChunks(Copy copy) {
        copy.ranges.forEach(range -> rangesByStart.remove(range.getStart(), new IndexedRange(range.getEnd(), copy)));
    }

    void remove(Copy copy) {
        copiesById.remove(copy.getId());
    }

    private record IndexedRange(int end, Copy copy) {}
}
