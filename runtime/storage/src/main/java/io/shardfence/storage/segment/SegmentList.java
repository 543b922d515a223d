package io.shardfence.storage.segment;

import java.util.ArrayList;
import java.util.List;

/** The segments in use, which have consecutive numbers, and how much of them is live. */
final class SegmentList {
    private final List<Segment> segments = new ArrayList<>();
    private long liveByteCount;
    private long sealedByteCount;

    int getCount() {
        return segments.size();
    }

    /** Position 0 is the oldest segment. */
    Segment get(int position) {
        return segments.get(position);
    }

    Segment getOldest() {
        return segments.get(0);
    }

    Segment getNewest() {
        return segments.get(segments.size() - 1);
    }

    Segment getSegment(long location) {
        return segments.get(Segment.getNumber(location) - getOldest().number);
    }

    long getByteCount() {
        return sealedByteCount + getNewest().byteCount;
    }

    long getLiveByteCount() {
        return liveByteCount;
    }

    /** Returns the first location after which there are at most so many bytes, and about so many live entries. */
    long findWindowStart(long maxByteCount, long maxEntryCount) {
        long byteCount = 0;
        long entryCount = 0;
        for (int position = segments.size() - 1; position >= 0; position--) {
            Segment segment = segments.get(position);
            byteCount += segment.byteCount;
            entryCount += segment.liveEntryCount;
            if (entryCount > maxEntryCount) {
                return segment.getLocation(segment.byteCount);
            } else if (byteCount > maxByteCount) {
                return segment.getLocation((int) (byteCount - maxByteCount));
            }
        }
        return 0;
    }

    void add(Segment segment) {
        sealedByteCount += segments.isEmpty() ? 0 : getNewest().byteCount;
        segments.add(segment);
    }

    Segment removeOldest() {
        sealedByteCount -= getOldest().byteCount;
        return segments.remove(0);
    }

    void addLiveEntries(long location, int entryCount, int byteCount) {
        Segment segment = getSegment(location);
        segment.liveEntryCount += entryCount;
        segment.liveByteCount += byteCount;
        liveByteCount += byteCount;
    }
}
