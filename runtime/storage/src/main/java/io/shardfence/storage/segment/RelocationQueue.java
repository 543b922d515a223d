package io.shardfence.storage.segment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Picks the entries to copy out of the oldest segment, so that a slow group cannot keep later segments from being freed. */
final class RelocationQueue {
    private static final int MIN_GARBAGE_SEGMENTS = 4;
    /** Within the byte limit, each copied byte frees at least this many, so a retained log is seldom rewritten. */
    private static final int GARBAGE_FACTOR = 7;

    private static final int MAX_BATCH_BYTES = 256 << 10;

    private final LogIndex index;
    private final int segmentBytes;
    private final Queue<Entry> entries = new ArrayDeque<>();
    private int evacuationEndNumber;

    RelocationQueue(LogIndex index, int segmentBytes) {
        this.index = index;
        this.segmentBytes = segmentBytes;
    }

    /** Makes the segments before the newest one be emptied whatever their garbage, as long as few entries are live. */
    void requestEvacuation() {
        evacuationEndNumber = index.segments.getNewest().number;
    }

    /** Returns nothing unless most of the log is garbage or an evacuation runs, which bounds both space and write amplification. */
    List<Entry> pollEntries(long byteLimit) {
        SegmentList segments = index.segments;
        long liveBytes = segments.getLiveByteCount();
        long garbageBytes = (long) (segments.getCount() - 1) * segmentBytes - liveBytes;
        long factor = segments.getByteCount() > byteLimit ? 1 : GARBAGE_FACTOR;
        boolean isMostlyGarbage =
                garbageBytes > Math.max(factor * liveBytes, (long) MIN_GARBAGE_SEGMENTS * segmentBytes);
        boolean isEvacuating = segments.getOldest().number < evacuationEndNumber && liveBytes <= segmentBytes;
        if (segments.getOldest().liveByteCount == 0 || !(isMostlyGarbage || isEvacuating)) {
            return List.of();
        }
        if (entries.isEmpty()) {
            index.groups.forEach(this::addEntries);
        }
        List<Entry> batch = new ArrayList<>();
        for (long byteCount = 0; byteCount < MAX_BATCH_BYTES && !entries.isEmpty(); ) {
            Entry entry = entries.remove();
            if (isCurrent(entry)) {
                batch.add(entry);
                byteCount += entry.size();
            }
        }
        return batch;
    }

    /** Returns whether the entry was neither discarded nor replaced since it was queued. */
    boolean isCurrent(Entry entry) {
        GroupLog group = index.groups.get(entry.group());
        return group != null && group.hasEntry(entry.index()) && group.getLocation(entry.index()) == entry.location();
    }

    private void addEntries(int id, GroupLog group) {
        for (long entryIndex = group.getFirstIndex(); entryIndex < group.getNextIndex(); entryIndex++) {
            long location = group.getLocation(entryIndex);
            if (Segment.getNumber(location) == index.segments.getOldest().number) {
                entries.add(new Entry(id, entryIndex, location, group.getSize(entryIndex)));
            }
        }
    }

    record Entry(int group, long index, long location, int size) {}
}
