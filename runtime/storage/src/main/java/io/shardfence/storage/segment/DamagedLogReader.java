package io.shardfence.storage.segment;

import com.google.protobuf.ByteString;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a log that may be damaged, and changes no file. */
public final class DamagedLogReader {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedLogReader.class);
    private static final int BLOCK_BYTES = 4 << 10;

    /** Each segment begins with the metadata of all groups, so older ones matter only if these are unreadable. */
    private static final int SCANNED_SEGMENT_COUNT = 3;

    private DamagedLogReader() {}

    /** Returns the last readable metadata of each group, also from behind a damaged record. */
    public static Map<Integer, ByteString> readMetadata(Path directory) {
        Map<Integer, ByteString> metadata = new TreeMap<>();
        List<Segment> segments = List.of();
        try {
            segments = LogRecovery.listSegments(directory);
        } catch (IOException e) {
            LOG.warn("cannot list {}: {}", directory, e.toString());
        }
        for (Segment segment :
                segments.subList(Math.max(0, segments.size() - SCANNED_SEGMENT_COUNT), segments.size())) {
            try {
                collectMetadata(readIntactBlocks(segment.path), segment.salt, metadata);
            } catch (IOException e) {
                LOG.warn("cannot open {}: {}", segment.path, e.toString());
            }
        }
        return metadata;
    }

    /** Reads every record, and returns whether the log has a segment and no damage. */
    public static boolean isIntact(Path directory) {
        try {
            return LogRecovery.verifySegments(directory) > 0;
        } catch (IOException | StorageException e) {
            return false;
        }
    }

    private static void collectMetadata(ByteBuffer buffer, long salt, Map<Integer, ByteString> metadata) {
        for (int offset = 0; offset >= 0; ) {
            LogRecord record = LogRecord.decode(buffer, offset, salt);
            if (record == null) {
                offset = LogRecord.findBatch(buffer, offset + 1, salt);
                continue;
            }
            if (record.type() == LogRecord.Type.SAVE_METADATA || record.type() == LogRecord.Type.DECLARE_GROUP) {
                metadata.put(
                        record.group(), ByteString.copyFrom(record.payload().asReadOnlyByteBuffer()));
            } else if (record.type() == LogRecord.Type.REMOVE_GROUP) {
                metadata.remove(record.group());
            }
            offset += record.getSize();
        }
    }

    /** A block that the disk cannot read becomes zeros. */
    private static ByteBuffer readIntactBlocks(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(channel.size()));
            for (int offset = 0; offset < buffer.capacity(); offset += BLOCK_BYTES) {
                try {
                    channel.read(buffer.slice(offset, Math.min(BLOCK_BYTES, buffer.capacity() - offset)), offset);
                } catch (IOException e) {
                    LOG.debug("cannot read offset {} of {}: {}", offset, file, e.toString());
                }
            }
            return buffer;
        }
    }
}
