package io.shardfence.storage.segment;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive records of one segment, which the logic thread collects and the writer thread encodes. */
final class Batch {
    final Segment segment;

    /** The offset of the BEGIN_BATCH record, which the writer adds. */
    final int startOffset;

    final List<LogRecord> records = new ArrayList<>();

    /** Segments to free, oldest first, once this batch is durable. */
    final List<Segment> obsoleteSegments = new ArrayList<>();

    /** Whether this batch begins its segment, and no file of an earlier segment may be recycled. */
    boolean endsRecycling;

    /** Whether the commit must be provably complete after a power failure, so that later damage to it is detected. */
    boolean needsSecondSync;

    Batch(Segment segment) {
        this.segment = segment;
        this.startOffset = segment.byteCount;
        segment.byteCount += LogRecord.HEADER_BYTES;
    }

    /** Returns the record's location. */
    long addRecord(LogRecord record) {
        long location = segment.getLocation(segment.byteCount);
        records.add(record);
        segment.byteCount += record.getSize();
        return location;
    }

    @Nullable
    LogRecord findRecord(long location) {
        long recordLocation = segment.getLocation(startOffset + LogRecord.HEADER_BYTES);
        for (int i = 0; i < records.size() && recordLocation <= location; i++) {
            if (recordLocation == location) {
                return records.get(i);
            }
            recordLocation += records.get(i).getSize();
        }
        return null;
    }
}
