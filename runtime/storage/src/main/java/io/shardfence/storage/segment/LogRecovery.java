package io.shardfence.storage.segment;

import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Rebuilds the index from the segment files, and tells a torn tail from corruption. */
final class LogRecovery {
    private final LogIndex index = new LogIndex();
    private final boolean usesSummaries;
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    /** The offset in the current segment below which a sync is known to have succeeded. */
    private int syncedOffset;

    private boolean requiresSyncMarker;

    private LogRecovery(boolean usesSummaries) {
        this.usesSummaries = usesSummaries;
    }

    /** Afterwards the newest segment, if any, is durable and ends with its last valid record other than END_SEGMENT. */
    static LogIndex recoverIndex(Path directory) throws IOException {
        LogRecovery recovery = new LogRecovery(true);
        if (recovery.replaySegments(directory) > 0) {
            try (SyncMarker marker = new SyncMarker(directory)) {
                marker.clearFileSize();
            }
            recovery.repairTail(recovery.index.segments.getNewest());
        }
        return recovery.index;
    }

    /** Reads every record without changing a file, and returns the number of segments. */
    static int verifySegments(Path directory) throws IOException {
        return new LogRecovery(false).replaySegments(directory);
    }

    private int replaySegments(Path directory) throws IOException {
        List<Segment> segments = listSegments(directory);
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(i);
            if (segment.number != segments.get(0).number + i) {
                throw StorageException.forCorruption("the log segment before " + segment.path + " is missing");
            }
            replaySegment(segment, i == segments.size() - 1);
        }
        Segment newest = segments.isEmpty() ? null : index.segments.getNewest();
        try (SyncMarker marker = new SyncMarker(directory)) {
            if (requiresSyncMarker) {
                marker.checkExists();
            }
            marker.checkLogEnd(newest == null ? 0 : newest.getLocation(newest.byteCount), buffer.limit());
        }
        index.groups.forEach((id, group) -> checkComplete(directory, id, group));
        return segments.size();
    }

    static List<Segment> listSegments(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(Segment::parsePath)
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparingInt(segment -> segment.number))
                    .toList();
        }
    }

    /** A segment is synced up to its END_SEGMENT before the next one is created, so only the newest may be torn. */
    private void replaySegment(Segment segment, boolean newest) throws IOException {
        index.segments.add(segment);
        segment.summaryRequested = usesSummaries && !newest && SegmentSummary.replay(segment, index);
        if (segment.summaryRequested) {
            return;
        }
        buffer = Segment.readFile(segment.path, buffer);
        syncedOffset = 0;
        LogRecord record = LogRecord.decode(buffer, 0, segment.salt);
        while (record != null && record.type() != LogRecord.Type.END_SEGMENT) {
            if (record.type() == LogRecord.Type.BEGIN_BATCH) {
                syncedOffset = Math.toIntExact(record.index());
                requiresSyncMarker |= record.group() == LogRecord.HAS_SYNC_MARKER;
            }
            index.applyRecord(record, segment.getLocation(segment.byteCount));
            segment.byteCount += record.getSize();
            record = LogRecord.decode(buffer, segment.byteCount, segment.salt);
        }
        if (record == null && (!newest || wasDurable(segment, segment.byteCount))) {
            throw segment.createChecksumError(segment.byteCount);
        }
    }

    /** Returns whether a later batch states that the bytes at {@code invalidOffset} had been synced. */
    private boolean wasDurable(Segment segment, int invalidOffset) {
        for (int offset = LogRecord.findBatch(buffer, invalidOffset + 1, segment.salt);
                offset >= 0;
                offset = LogRecord.findBatch(buffer, offset + 1, segment.salt)) {
            if (Objects.requireNonNull(LogRecord.decode(buffer, offset, segment.salt))
                            .index()
                    > invalidOffset) {
                return true;
            }
        }
        return false;
    }

    private static void checkComplete(Path directory, int id, GroupLog group) {
        for (long entryIndex = group.getFirstIndex(); entryIndex < group.getNextIndex(); entryIndex++) {
            if (group.getLocation(entryIndex) == GroupLog.MISSING) {
                throw StorageException.forCorruption(
                        "the segment with entry " + entryIndex + " of group " + id + " is missing from " + directory);
            }
        }
    }

    /**
     * Rewrites the last commit, because after a failed sync Linux keeps its pages readable but no longer dirty. Cuts off
     * the rest, because valid records may follow a torn one, and must not reappear after new ones are written up to them.
     */
    private void repairTail(Segment segment) throws IOException {
        try (FileChannel channel = FileChannel.open(segment.path, StandardOpenOption.WRITE)) {
            for (int offset = syncedOffset; offset < segment.byteCount; ) {
                offset += channel.write(
                        buffer.slice(offset, Math.min(Segment.MAX_TRANSFER_BYTES, segment.byteCount - offset)), offset);
            }
            channel.truncate(segment.byteCount).force(true);
        }
    }
}
