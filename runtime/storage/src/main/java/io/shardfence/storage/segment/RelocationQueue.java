package io.shardfence.storage.segment;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Picks the entries to copy out of the oldest segment, so that an idle group cannot keep later segments from being freed. */
final class RelocationQueue {
    private static final int MIN_GARBAGE_SEGMENTS = 4;

    private final LogIndex index;
    private final int segmentBytes;
    private final Queue<Entry> entries = new ArrayDeque<>();

    RelocationQueue(LogIndex index, int segmentBytes) {
        this.index = index;
        this.segmentBytes = segmentBytes;
    }

    /** Returns null unless more than half of the log is garbage, which bounds both space and write amplification. */
    @Nullable
    Entry pollEntry() {
        long liveBytes = index.segments.getLiveByteCount();
        long garbageBytes = (long) (index.segments.getCount() - 1) * segmentBytes - liveBytes;
        if (index.segments.getOldest().liveByteCount == 0
                || garbageBytes <= Math.max(liveBytes, (long) MIN_GARBAGE_SEGMENTS * segmentBytes)) {
            return null;
        }
        if (entries.isEmpty()) {
            index.groups.forEach(this::addEntries);
        }
        Entry entry = entries.poll();
        while (entry != null && !isInOldestSegment(index.groups.get(entry.group()), entry.index())) {
            entry = entries.poll();
        }
        return entry;
    }

    private void addEntries(int id, GroupLog group) {
        for (long entryIndex = group.getFirstIndex(); entryIndex < group.getNextIndex(); entryIndex++) {
            if (isInOldestSegment(group, entryIndex)) {
                entries.add(new Entry(id, entryIndex));
            }
        }
    }

    private boolean isInOldestSegment(@Nullable GroupLog group, long entryIndex) {
        return group != null
                && group.hasEntry(entryIndex)
                && Segment.getNumber(group.getLocation(entryIndex)) == index.segments.getOldest().number;
    }

    record Entry(int group, long index) {}
}
