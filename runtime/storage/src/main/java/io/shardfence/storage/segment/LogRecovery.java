package io.shardfence.storage.segment;

import io.shardfence.storage.StorageException;
import io.shardfence.storage.UnreadableBlockException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Rebuilds the index from the segment files, and reports their corruption. */
final class LogRecovery {
    private final LogIndex index = new LogIndex();
    private final SyncMarker marker;
    /** A repair may change files, and reads summaries in place of their segments. */
    private final boolean repairs;

    private ByteBuffer buffer = ByteBuffer.allocate(0);

    private boolean requiresSyncMarker;

    private LogRecovery(SyncMarker marker, boolean repairs) {
        this.marker = marker;
        this.repairs = repairs;
    }

    /** Afterwards the newest segment, if any, is durable, has slots, and ends with its last complete commit. */
    static LogIndex recoverIndex(Path directory) throws IOException {
        LogRecovery recovery = new LogRecovery(new SyncMarker(directory), true);
        recovery.replaySegments(directory);
        return recovery.index;
    }

    /** Reads every record without changing a file, and returns the number of segments. */
    static int verifySegments(Path directory) throws IOException {
        return new LogRecovery(new SyncMarker(directory), false).replaySegments(directory);
    }

    private int replaySegments(Path directory) throws IOException {
        List<Segment> segments = listSegments(directory);
        NewestSegment newest = null;
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(i);
            if (segment.number != segments.get(0).number + i) {
                throw StorageException.forCorruption("the log segment before " + segment.path + " is missing");
            } else if (i < segments.size() - 1) {
                replaySealedSegment(segment);
            } else {
                newest = replayNewestSegment(segment);
            }
        }
        if (requiresSyncMarker) {
            marker.checkExists();
        }
        Segment last = segments.isEmpty() ? null : index.segments.getNewest();
        marker.checkLogEnd(last == null ? 0 : last.getLocation(last.byteCount));
        index.groups.forEach((id, group) -> checkComplete(directory, id, group));
        if (repairs && newest != null) {
            newest.repairFile();
        }
        return segments.size();
    }

    /** An interrupted conversion leaves a segment in both layouts. Only the one with slots is listed. */
    static List<Segment> listSegments(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(Segment::parsePath)
                    .filter(Objects::nonNull)
                    .filter(segment -> segment.hasSlots() || !Files.exists(segment.getPathWithSlots()))
                    .sorted(Comparator.comparingInt(segment -> segment.number))
                    .toList();
        }
    }

    /** A segment is synced up to its END_SEGMENT before the next one is created, so only the newest may be torn. */
    private void replaySealedSegment(Segment segment) throws IOException {
        index.segments.add(segment);
        segment.summaryRequested = repairs && SegmentSummary.replay(segment, index);
        if (!segment.summaryRequested) {
            buffer = Segment.readFile(segment.path, buffer);
            if (!replayRecords(segment, segment.sliceRecords(buffer))) {
                throw segment.createChecksumError(segment.byteCount);
            }
        }
    }

    private NewestSegment replayNewestSegment(Segment segment) throws IOException {
        // A killed process leaves its last commit in the caches, where a later power failure could still tear it.
        try (FileChannel channel = FileChannel.open(segment.path)) {
            channel.force(true);
        }
        SegmentImage image = new SegmentImage(segment);
        UnreadableBlockException readFailure = image.getReadFailure();
        if (!repairs && readFailure != null) {
            throw readFailure;
        }
        NewestSegment newest = new NewestSegment(image, marker);
        Segment repaired = Objects.requireNonNull(Segment.parsePath(segment.getPathWithSlots()));
        repaired.recoveredFreeSlotIndex = newest.getKeptSlotIndex();
        index.segments.add(repaired);
        replayRecords(repaired, newest.getCompleteRecords());
        return newest;
    }

    /** Returns whether the valid records end with END_SEGMENT. */
    private boolean replayRecords(Segment segment, ByteBuffer records) {
        LogRecord record = LogRecord.decode(records, 0, segment.salt);
        while (record != null && record.type() != LogRecord.Type.END_SEGMENT) {
            requiresSyncMarker |=
                    record.type() == LogRecord.Type.BEGIN_BATCH && record.group() == LogRecord.HAS_SYNC_MARKER;
            index.applyRecord(record, segment.getLocation(segment.byteCount));
            segment.byteCount += record.getSize();
            record = LogRecord.decode(records, segment.byteCount, segment.salt);
        }
        return record != null;
    }

    private static void checkComplete(Path directory, int id, GroupLog group) {
        for (long entryIndex = group.getFirstIndex(); entryIndex < group.getNextIndex(); entryIndex++) {
            if (group.getLocation(entryIndex) == GroupLog.MISSING) {
                throw StorageException.forCorruption(
                        "the segment with entry " + entryIndex + " of group " + id + " is missing from " + directory);
            }
        }
    }
}
