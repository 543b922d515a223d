package io.shardfence.storage.segment;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.storage.UnreadableBlockException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;

/**
 * The records of a sealed segment without the entries' payloads, so that a start need not read a retained log. It is
 * never synced: if it is missing or incomplete, recovery reads the segment.
 */
final class SegmentSummary {
    static final String SUFFIX = ".summary";

    /** In place of an entry's payload: its tag, and the size of its record. */
    private static final int ENTRY_PAYLOAD_BYTES = 1 + Integer.BYTES;

    private SegmentSummary() {}

    static void write(Segment segment) throws IOException {
        ByteBuffer input = segment.sliceRecords(Segment.readFile(segment.path, ByteBuffer.allocate(0)));
        try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(segment.getSummaryPath()))) {
            LogRecord record;
            int offset = 0;
            do {
                record = LogRecord.decode(input, offset, segment.salt);
                if (record == null) {
                    throw segment.createChecksumError(offset);
                }
                LogRecord summarized = summarizeRecord(record);
                ByteBuffer encoded = ByteBuffer.allocate(summarized.getSize());
                summarized.encode(encoded, segment.salt);
                output.write(encoded.array());
                offset += record.getSize();
            } while (record.type() != LogRecord.Type.END_SEGMENT);
        }
    }

    /** Applies the summary of {@code segment} to {@code index}. Returns false, with nothing changed, if it is unusable. */
    static boolean replay(Segment segment, LogIndex index) throws IOException {
        ByteBuffer input;
        try {
            input = Segment.readFile(segment.getSummaryPath(), ByteBuffer.allocate(0));
        } catch (NoSuchFileException | UnreadableBlockException e) {
            return false;
        }
        List<LogRecord> records = new ArrayList<>();
        long segmentByteCount = 0;
        int offset = 0;
        LogRecord record;
        do {
            record = LogRecord.decode(input, offset, segment.salt);
            if (record == null) {
                return false;
            }
            records.add(record);
            segmentByteCount += getOriginalSize(record);
            offset += record.getSize();
        } while (record.type() != LogRecord.Type.END_SEGMENT);
        if (Files.size(segment.path) < segment.recordsOffset + segmentByteCount) {
            return false;
        }
        for (LogRecord summarized : records.subList(0, records.size() - 1)) {
            int size = getOriginalSize(summarized);
            index.applyRecord(summarized, segment.getLocation(segment.byteCount), size);
            segment.byteCount += size;
        }
        return true;
    }

    private static LogRecord summarizeRecord(LogRecord record) {
        if (!isEntry(record)) {
            return record;
        }
        ByteBuffer payload = ByteBuffer.allocate(ENTRY_PAYLOAD_BYTES)
                .put(LogStore.getTag(record.payload()))
                .putInt(record.getSize());
        return new LogRecord(
                record.type(), record.group(), record.index(), record.term(), ByteString.copyFrom(payload.flip()));
    }

    private static int getOriginalSize(LogRecord record) {
        return isEntry(record)
                ? record.payload().substring(1).asReadOnlyByteBuffer().getInt()
                : record.getSize();
    }

    private static boolean isEntry(LogRecord record) {
        return record.type() == LogRecord.Type.APPEND || record.type() == LogRecord.Type.RELOCATE;
    }
}
