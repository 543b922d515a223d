package io.shardfence.shard.state;

import io.shardfence.protocol.wire.CopyGap;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.ShardCheckpoint;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A shard's copies, by id and by chunk. An applied copy is found by id alone, until its move is closed. */
public final class Copies {
    private final Long2ObjectLinkedOpenHashMap<Copy> copiesById = new Long2ObjectLinkedOpenHashMap<>();
    private final TreeMap<Integer, IndexedRange> rangesByStart = new TreeMap<>();

    /** The segments of a load, oldest first. Their chunks are owned and served, so they are found by id alone. */
    private final Long2ObjectLinkedOpenHashMap<Copy> segmentsById = new Long2ObjectLinkedOpenHashMap<>();

    /** By copy id. Unlike all other state, they differ between replicas. */
    private final Map<Long, CopyGap> gaps = new TreeMap<>();

    /** Returns the copies of moves. */
    public Collection<Copy> getAll() {
        return Collections.unmodifiableCollection(copiesById.values());
    }

    /** Returns the uncommitted segments of the shard's load, oldest first. */
    public Collection<Copy> getSegments() {
        return Collections.unmodifiableCollection(segmentsById.values());
    }

    public Iterable<Copy> getAllWithSegments() {
        return segmentsById.isEmpty()
                ? getAll()
                : Stream.concat(getAll().stream(), getSegments().stream()).toList();
    }

    public @Nullable Copy findById(long copyId) {
        return (Loads.isSegment(copyId) ? segmentsById : copiesById).get(copyId);
    }

    public @Nullable Copy findByChunk(int chunk) {
        Map.Entry<Integer, IndexedRange> floor = rangesByStart.floorEntry(chunk);
        return floor != null && chunk < floor.getValue().end()
                ? floor.getValue().copy()
                : null;
    }

    /** Returns whether {@code copy} has a chunk from {@code first} to {@code last}, both inclusive. */
    boolean hasAnyChunk(Copy copy, int first, int last) {
        return copy.equals(findByChunk(first))
                || (first < last
                        && rangesByStart.subMap(first, false, last, true).values().stream()
                                .anyMatch(range -> range.copy().equals(copy)));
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

    /** Returns whether the copy {@code copyId} is prepared, but commits only together with another one here that is not. */
    public boolean awaitsGroup(long copyId) {
        Copy prepared = findById(copyId);
        if (prepared == null || prepared.state != CopyState.COPY_STATE_PREPARED) {
            return false;
        }
        int group = prepared.directive.getCutoverGroup();
        return group != 0
                && findGap(copyId) == null
                && copiesById.values().stream()
                        .anyMatch(copy -> copy.state == CopyState.COPY_STATE_COPYING
                                && copy.directive.getCutoverGroup() == group);
    }

    public @Nullable CopyGap findGap(long copyId) {
        return gaps.isEmpty() ? null : gaps.get(copyId);
    }

    /** Returns the prepared copies of which this replica lacks rows. Each may have committed. */
    public List<Long> listPreparedWithGap() {
        return gaps.isEmpty()
                ? List.of()
                : gaps.keySet().stream()
                        .filter(copyId ->
                                Objects.requireNonNull(findById(copyId)).state == CopyState.COPY_STATE_PREPARED)
                        .toList();
    }

    /** Returns the log index up to which this replica has no gap. */
    public long getCompleteIndex() {
        long index = Long.MAX_VALUE;
        for (CopyGap gap : gaps.values()) {
            index = Math.min(index, gap.getIndex() - 1);
        }
        return index;
    }

    /** Only the first gap of a copy matters. */
    void recordGap(CopyGap gap) {
        gaps.merge(gap.getCopyId(), gap, (known, added) -> known.getIndex() <= added.getIndex() ? known : added);
    }

    /** Forgets the copy's gap unless it precedes {@code rewound}. */
    void removeGapFrom(CopyGap rewound) {
        gaps.computeIfPresent(rewound.getCopyId(), (unused, gap) -> gap.getIndex() < rewound.getIndex() ? gap : null);
    }

    void removeGap(long copyId) {
        gaps.remove(copyId);
    }

    void saveCheckpoint(ShardCheckpoint.Builder checkpoint) {
        getAllWithSegments().forEach(copy -> checkpoint.addCopies(copy.toStored()));
        checkpoint.addAllGaps(gaps.values());
    }

    void add(Copy copy) {
        if (Loads.isSegment(copy.getId())) {
            segmentsById.put(copy.getId(), copy);
            return;
        }
        copiesById.put(copy.getId(), copy);
        if (copy.state != CopyState.COPY_STATE_APPLIED) {
            copy.ranges.forEach(range -> rangesByStart.put(range.getStart(), new IndexedRange(range.getEnd(), copy)));
        }
    }

    void releaseChunks(Copy copy) {
        copy.ranges.forEach(range -> rangesByStart.remove(range.getStart(), new IndexedRange(range.getEnd(), copy)));
    }

    void remove(Copy copy) {
        (Loads.isSegment(copy.getId()) ? segmentsById : copiesById).remove(copy.getId());
        removeGap(copy.getId());
    }

    private record IndexedRange(int end, Copy copy) {}
}
