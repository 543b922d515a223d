package io.shardfence.storage.segment;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.DamagedStores.LogEnd;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a log that may be damaged, and changes no file. */
public final class DamagedLogReader {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedLogReader.class);

    /** Each segment begins with the metadata of all groups, so older ones matter only if these are unreadable. */
    private static final int SCANNED_SEGMENT_COUNT = 3;

    private final Map<Integer, ByteString> metadata = new TreeMap<>();
    /** A lost record may have been an entry of any group, so it clears this map. */
    private final Map<Integer, LogEnd> logEnds = new TreeMap<>();

    private DamagedLogReader() {}

    /** Reads the newest segments, also behind a damaged record. */
    public static DamagedLogReader readLog(Path directory) {
        DamagedLogReader reader = new DamagedLogReader();
        List<Segment> segments = List.of();
        try {
            segments = LogRecovery.listSegments(directory);
        } catch (IOException e) {
            LOG.warn("cannot list {}: {}", directory, e.toString());
        }
        for (int index = Math.max(0, segments.size() - SCANNED_SEGMENT_COUNT); index < segments.size(); index++) {
            Segment segment = segments.get(index);
            if (index > 0 && segments.get(index - 1).number != segment.number - 1) {
                reader.logEnds.clear();
            }
            try {
                reader.readSegment(new SyncMarker(directory), segment, index == segments.size() - 1);
            } catch (IOException | StorageException e) {
                LOG.warn("cannot read {} to its end: {}", segment.path, StorageException.describeProblem(e));
                reader.logEnds.clear();
            }
        }
        return reader;
    }

    /** Returns the last readable metadata of each group. */
    public Map<Integer, ByteString> getMetadata() {
        return metadata;
    }

    /** Returns the end of each group's log that no lost record can have changed. */
    public Map<Integer, LogEnd> getLogEnds() {
        return logEnds;
    }

    /** Reads every record, and returns whether the log has a segment and no damage. */
    public static boolean isIntact(Path directory) {
        try {
            return LogRecovery.verifySegments(directory) > 0;
        } catch (IOException | StorageException e) {
            return false;
        }
    }

    /** Throws if records may be lost after the last readable one. */
    private void readSegment(SyncMarker marker, Segment segment, boolean isNewest) throws IOException {
        SegmentImage image = new SegmentImage(segment);
        NewestSegment newest = isNewest ? new NewestSegment(image, marker) : null;
        ByteBuffer buffer = segment.sliceRecords(image.file);
        int endOffset = 0;
        boolean hasEndRecord = false;
        for (int offset = 0; offset >= 0 && !hasEndRecord; ) {
            LogRecord record = LogRecord.decode(buffer, offset, segment.salt);
            if (record == null) {
                offset = LogRecord.findBatch(buffer, offset + 1, segment.salt);
                continue;
            }
            if (offset > endOffset) {
                logEnds.clear();
            }
            applyRecord(record);
            hasEndRecord = record.type() == LogRecord.Type.END_SEGMENT;
            offset += record.getSize();
            endOffset = offset;
        }
        if (!hasEndRecord && (!isNewest || image.hasUnreadableBlockAfter(endOffset))) {
            throw segment.createChecksumError(endOffset);
        }
        if (newest != null) {
            marker.checkExists();
            marker.checkLogEnd(segment.getLocation(endOffset));
            newest.checkEndsAt(endOffset);
        }
    }

    private void applyRecord(LogRecord record) {
        int group = record.group();
        if (record.type() == LogRecord.Type.SAVE_METADATA || record.type() == LogRecord.Type.DECLARE_GROUP) {
            metadata.put(group, ByteString.copyFrom(record.payload().asReadOnlyByteBuffer()));
        }
        switch (record.type()) {
            case APPEND -> logEnds.put(group, new LogEnd(record.index(), record.term()));
            case RESET -> logEnds.put(group, new LogEnd(record.index() - 1, 0));
            case DECLARE_GROUP -> logEnds.putIfAbsent(group, new LogEnd(record.term() - 1, 0));
            case REMOVE_GROUP -> {
                metadata.remove(group);
                logEnds.put(group, new LogEnd(0, 0));
            }
            case BEGIN_BATCH, END_SEGMENT, RELOCATE, SAVE_METADATA, COMPACT -> {}
        }
    }
}
