package io.shardfence.storage.segment;

import java.util.ArrayList;
import java.util.List;

/** The segments in use, which have consecutive numbers, and how much of them is live. */
final class SegmentList {
    private final List<Segment> segments = new ArrayList<>();
    private long liveByteCount;

    int getCount() {
        return segments.size();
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

    long getLiveByteCount() {
        return liveByteCount;
    }

    void add(Segment segment) {
        segments.add(segment);
    }

    Segment removeOldest() {
        getOldest().closeReadChannel();
        return segments.remove(0);
    }

    void addLiveBytes(long location, int byteCount) {
        getSegment(location).liveByteCount += byteCount;
        liveByteCount += byteCount;
    }

    void closeReadChannels() {
        segments.forEach(Segment::closeReadChannel);
    }
}
