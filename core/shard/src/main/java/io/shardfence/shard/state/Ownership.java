package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.StoredOwnership;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a shard knows of the owners of chunks: those that it owns, and where those that it gave away went. */
public final class Ownership {
    private final int shard;
    private final KeyValueStore store;
    private final TreeMap<Integer, Extent> extents = new TreeMap<>();
    /** The space in which {@link #digest} is that of the owned extents, or null if it must be computed. */
    private @Nullable ChunkSpace digestSpace;

    private long digest;

    Ownership(int shard, KeyValueStore store) {
        this.shard = shard;
        this.store = store;
        StoreKeys.scanIndexedTable(store, StoreKeys.EXTENT, (start, value) -> {
            StoredOwnership stored = Protos.parse(StoredOwnership.parser(), value);
            int end = stored.getChunks().getEnd();
            extents.put(
                    start, new Extent(start, end, stored.getOwner(), stored.getStorageId(), stored.getMapVersion()));
        });
    }

    public @Nullable Extent findExtent(int chunk) {
        Map.Entry<Integer, Extent> floor = extents.floorEntry(chunk);
        return floor != null && chunk < floor.getValue().end() ? floor.getValue() : null;
    }

    public @Nullable Extent findOwnedExtent(int chunk) {
        Extent extent = findExtent(chunk);
        return extent != null && extent.owner() == shard ? extent : null;
    }

    /** Returns the owned parts of the chunks from {@code start} to {@code end}, ascending. */
    public List<Extent> getOwnedExtents(int start, int end) {
        List<Extent> owned = new ArrayList<>();
        Extent first = findExtent(start);
        for (Extent extent :
                extents.subMap(first == null ? start : first.start(), end).values()) {
            if (extent.owner() == shard) {
                owned.add(extent.withRange(Math.max(start, extent.start()), Math.min(end, extent.end())));
            }
        }
        return owned;
    }

    /** Returns the owned chunks, ascending, with adjacent ranges merged. */
    public List<ChunkRange> getOwnedRanges() {
        return mergeRanges(getOwnedExtents(0, Integer.MAX_VALUE));
    }

    static List<ChunkRange> mergeRanges(List<Extent> ascendingExtents) {
        List<ChunkRange> ranges = new ArrayList<>();
        int start = 0;
        int end = 0;
        for (Extent extent : ascendingExtents) {
            if (extent.start() > end) {
                addRange(ranges, start, end);
                start = extent.start();
            }
            end = extent.end();
        }
        addRange(ranges, start, end);
        return ranges;
    }

    /** Returns the sum of {@link ChunkSpace#digestRange} over the owned chunks, whose indexes refer to {@code space}. */
    public long getDigest(ChunkSpace space) {
        if (!space.equals(digestSpace)) {
            digestSpace = space;
            digest = extents.values().stream().mapToLong(this::digestExtent).sum();
        }
        return digest;
    }

    private long digestExtent(@Nullable Extent extent) {
        return digestSpace == null || extent == null || extent.owner() != shard
                ? 0
                : digestSpace.digestRange(extent.start(), extent.end());
    }

    /** Returns the first owned chunk from {@code start}, or -1. */
    int findOwnedChunk(int start) {
        if (findOwnedExtent(start) != null) {
            return start;
        }
        for (Extent extent : extents.tailMap(start).values()) {
            if (extent.owner() == shard) {
                return extent.start();
            }
        }
        return -1;
    }

    /** Returns the first chunk from {@code start} that is not owned, or {@code limit} if that is lower. */
    public int findOwnedEnd(int start, int limit) {
        return findOwnedEnd(start, limit, Integer.MAX_VALUE);
    }

    /** As {@link #findOwnedEnd(int, int)}, but also stops after {@code maxExtentCount} extents. */
    public int findOwnedEnd(int start, int limit, int maxExtentCount) {
        int end = start;
        for (int count = 0; count < maxExtentCount && end < limit; count++) {
            Extent extent = findOwnedExtent(end);
            if (extent == null) {
                break;
            }
            end = extent.end();
        }
        return Math.min(end, limit);
    }

    void assign(Extent extent) {
        int start = extent.start();
        int end = extent.end();
        if (extent.owner() != shard) {
            Extent below = findExtent(start - 1);
            Extent above = findExtent(end);
            start = below != null && isSameHint(below, extent) ? below.start() : start;
            end = above != null && isSameHint(above, extent) ? above.end() : end;
        }
        Extent last = findExtent(end);
        if (last != null && last.start() < end) {
            putExtent(last.withRange(end, last.end()));
        }
        Extent first = findExtent(start);
        if (first != null && first.start() < start) {
            putExtent(first.withRange(first.start(), start));
        }
        removeExtents(extents.subMap(start, false, end, false));
        putExtent(extent.withRange(start, end));
    }

    private static boolean isSameHint(Extent neighbor, Extent hint) {
        return neighbor.owner() == hint.owner() && neighbor.getMoveId() == hint.getMoveId();
    }

    /** Returns the hints that name their move. */
    List<Extent> listExactHints() {
        return extents.values().stream()
                .filter(extent -> extent.owner() != shard && extent.getMoveId() != 0)
                .toList();
    }

    /** The shard then knows no owner of the chunks from {@code start} to {@code end}. */
    void forgetChunks(int start, int end) {
        assign(new Extent(start, end, shard, 0, 0));
        removeExtents(extents.subMap(start, end));
    }

    void splitChunks(int factor) {
        digestSpace = null;
        List<Extent> parents = List.copyOf(extents.values());
        removeExtents(extents);
        parents.forEach(extent -> putExtent(extent.withRange(extent.start() * factor, extent.end() * factor)));
    }

    private void removeExtents(Map<Integer, Extent> view) {
        view.keySet().forEach(chunk -> store.delete(StoreKeys.encodeIndex(StoreKeys.EXTENT, chunk)));
        digest -= view.values().stream().mapToLong(this::digestExtent).sum();
        view.clear();
    }

    private void putExtent(Extent extent) {
        digest += digestExtent(extent) - digestExtent(extents.put(extent.start(), extent));
        store.put(
                StoreKeys.encodeIndex(StoreKeys.EXTENT, extent.start()),
                extent.toStored().toByteArray());
    }

    private static void addRange(List<ChunkRange> ranges, int start, int end) {
        if (start < end) {
            ranges.add(ChunkSpace.createRange(start, end));
        }
    }
}
