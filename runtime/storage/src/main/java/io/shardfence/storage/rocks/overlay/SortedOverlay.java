package io.shardfence.storage.rocks.overlay;

import io.shardfence.protocol.env.KeyRange;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The net effect of some writes on one key range, in key order. */
public final class SortedOverlay {
    /** Null stands for all keys. */
    private final @Nullable KeyRange range;

    private final TreeMap<byte[], Write.Point> points = new TreeMap<>(Arrays::compareUnsigned);
    private final RangeMap<Boolean> deletedRanges = new RangeMap<>();

    public SortedOverlay() {
        range = null;
    }

    public SortedOverlay(KeyRange range) {
        this.range = range;
    }

    /** Begins with the deletion of {@code deletedRanges}. */
    public SortedOverlay(KeyRange range, RangeMap<?> deletedRanges) {
        this(range);
        deletedRanges.listOverlapping(range).forEach(entry -> deleteRange(entry.range()));
    }

    /** The database must have an ingestion that overlaps the range. */
    public void apply(Write write) {
        if (write instanceof Write.Point point) {
            if (range == null || range.contains(point.key())) {
                points.put(point.key(), point);
            }
        } else if (write instanceof Write.RangeDeletion deletion) {
            deleteRange(deletion.range());
        } else {
            ((Ingestion) write).loadRange().ifPresent(ingestedRange -> {
                points.subMap(ingestedRange.start(), ingestedRange.end()).clear();
                deletedRanges.remove(ingestedRange);
            });
        }
    }

    public void deleteRange(KeyRange deletedRange) {
        if (range == null ? !deletedRange.isEmpty() : range.overlaps(deletedRange)) {
            points.subMap(deletedRange.start(), deletedRange.end()).clear();
            deletedRanges.put(deletedRange, true);
        }
    }

    /** Applies the net effect on {@code subrange} to {@code target}. */
    public void applyTo(SortedOverlay target, KeyRange subrange) {
        if (!subrange.isEmpty()) {
            deletedRanges.listOverlapping(subrange).forEach(entry -> target.deleteRange(entry.range()));
            iteratePoints(subrange, false).forEachRemaining(target::apply);
        }
    }

    public Iterator<Write.Point> iteratePoints(KeyRange subrange, boolean reverse) {
        NavigableMap<byte[], Write.Point> subMap = points.subMap(subrange.start(), true, subrange.end(), false);
        return (reverse ? subMap.descendingMap() : subMap).values().iterator();
    }

    /** Returns the parts of {@code subrange} in which the database's rows are hidden. */
    public List<KeyRange> listDeletedRanges(KeyRange subrange) {
        return deletedRanges.listOverlapping(subrange).stream()
                .map(entry -> entry.range().intersect(subrange))
                .toList();
    }

    public boolean hidesKey(byte[] key) {
        return points.containsKey(key) || findDeletedRange(key) != null;
    }

    /** Returns the deleted range that hides the database's {@code key}, or null if there is none. */
    public @Nullable KeyRange findDeletedRange(byte[] key) {
        RangeMap.Entry<Boolean> entry = deletedRanges.findEntry(key);
        return entry == null ? null : entry.range();
    }
}
