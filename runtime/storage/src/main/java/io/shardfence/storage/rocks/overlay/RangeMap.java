package io.shardfence.storage.rocks.overlay;

import io.shardfence.protocol.env.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Maps disjoint key ranges to values. */
public final class RangeMap<V> {
    private final NavigableMap<byte[], Entry<V>> entries;

    public RangeMap() {
        this(new TreeMap<>(Arrays::compareUnsigned));
    }

    private RangeMap(NavigableMap<byte[], Entry<V>> entries) {
        this.entries = entries;
    }

    /** Returns a map whose {@link #findEntry} may run beside a change. Such a call ends normally, but its result may be wrong. */
    public static <V> RangeMap<V> createConcurrent() {
        return new RangeMap<>(new ConcurrentSkipListMap<>(Arrays::compareUnsigned));
    }

    /** Replaces whatever {@code range} overlaps. */
    public void put(KeyRange range, V value) {
        remove(range);
        addEntry(range, value);
    }

    /** Cuts the entries that {@code range} overlaps, and returns whether there were any. */
    public boolean remove(KeyRange range) {
        List<Entry<V>> overlapping = listOverlapping(range);
        for (Entry<V> entry : overlapping) {
            entries.remove(entry.range().start());
            addEntry(new KeyRange(entry.range().start(), range.start()), entry.value());
            addEntry(new KeyRange(range.end(), entry.range().end()), entry.value());
        }
        return !overlapping.isEmpty();
    }

    public @Nullable Entry<V> findEntry(byte[] key) {
        Map.Entry<byte[], Entry<V>> floor = entries.floorEntry(key);
        return floor != null && floor.getValue().range().contains(key) ? floor.getValue() : null;
    }

    public List<Entry<V>> listOverlapping(KeyRange range) {
        if (entries.isEmpty() || range.isEmpty()) {
            return List.of();
        }
        Entry<V> first = findEntry(range.start());
        return List.copyOf(
                entries.subMap(first == null ? range.start() : first.range().start(), range.end())
                        .values());
    }

    public List<Entry<V>> listEntries() {
        return List.copyOf(entries.values());
    }

    /** Returns the ranges whose value passes {@code filter}, in order, with adjacent ones merged. */
    public List<KeyRange> mergeRanges(Predicate<Entry<V>> filter) {
        List<KeyRange> ranges = new ArrayList<>();
        for (Entry<V> entry : entries.values()) {
            if (filter.test(entry)) {
                byte[] start = entry.range().start();
                if (!ranges.isEmpty()
                        && Arrays.equals(ranges.get(ranges.size() - 1).end(), start)) {
                    start = ranges.remove(ranges.size() - 1).start();
                }
                ranges.add(new KeyRange(start, entry.range().end()));
            }
        }
        return ranges;
    }

    public RangeMap<V> copy() {
        RangeMap<V> copy = new RangeMap<>();
        copy.entries.putAll(entries);
        return copy;
    }

    public int size() {
        return entries.size();
    }

    private void addEntry(KeyRange range, V value) {
        if (!range.isEmpty()) {
            entries.put(range.start(), new Entry<>(range, value));
        }
    }

    public record Entry<V>(KeyRange range, V value) {}
}
