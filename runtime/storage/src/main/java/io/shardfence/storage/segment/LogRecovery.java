package io.shardfence.storage.segment;

import com.sun.nio.file.ExtendedOpenOption;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.UnreadableBlockException;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds the index from the segment files, and tells a torn tail from corruption. */
final class LogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

    private final LogIndex index = new LogIndex();
    private final SyncMarker marker;
    private final boolean usesSummaries;
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    /** The offset in the current segment below which a sync is known to have succeeded. */
    private int syncedOffset;

    private boolean requiresSyncMarker;
    private @Nullable UnreadableBlockException tailReadFailure;

    private LogRecovery(SyncMarker marker, boolean usesSummaries) {
        this.marker = marker;
        this.usesSummaries = usesSummaries;
    }

    /** Afterwards the newest segment, if any, is durable and ends with its last valid record other than END_SEGMENT. */
    static LogIndex recoverIndex(Path directory) throws IOException {
        try (SyncMarker marker = new SyncMarker(directory)) {
            LogRecovery recovery = new LogRecovery(marker, true);
            if (recovery.replaySegments(directory) > 0) {
                recovery.repairTail(recovery.index.segments.getNewest());
            }
            return recovery.index;
        }
    }

    /** Reads every record without changing a file, and returns the number of segments. */
    static int verifySegments(Path directory) throws IOException {
        try (SyncMarker marker = new SyncMarker(directory)) {
            LogRecovery recovery = new LogRecovery(marker, false);
            int segmentCount = recovery.replaySegments(directory);
            if (recovery.tailReadFailure != null) {
                throw recovery.tailReadFailure;
            }
            return segmentCount;
        }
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
        if (requiresSyncMarker) {
            marker.checkExists();
        }
        marker.checkLogEnd(newest == null ? 0 : newest.getLocation(newest.byteCount), buffer.limit());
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
        buffer = newest ? readNewestSegment(segment) : Segment.readFile(segment.path, buffer);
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

    /** An interrupted write can leave a page unreadable. No acknowledged record follows the page that the marker has copied. */
    private ByteBuffer readNewestSegment(Segment segment) throws IOException {
        ByteBuffer bytes;
        try {
            bytes = Segment.readFile(segment.path, buffer);
        } catch (UnreadableBlockException e) {
            if (!marker.hasPageCopy()) {
                throw e;
            }
            tailReadFailure = e;
            int endOffset = marker.getSyncedOffset(segment);
            // A buffered read also fails for the intact pages that share a folio with an unreadable one.
            int pageOffset = SyncMarker.getPageOffset(endOffset);
            ByteBuffer intactBlocks = allocateBlocks(pageOffset, getBlockBytes(segment));
            segment.readRange(0, intactBlocks, ExtendedOpenOption.DIRECT);
            bytes = ByteBuffer.allocate(endOffset).put(0, intactBlocks, 0, Math.min(pageOffset, intactBlocks.limit()));
        }
        marker.restorePage(segment, bytes);
        return bytes;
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
     * Rewrites the copied page and the records after it, because after a failed sync Linux keeps their pages readable but no longer dirty. Cuts off
     * the rest, because valid records may follow a torn one, and must not reappear after new ones are written up to them.
     */
    private void repairTail(Segment segment) throws IOException {
        int markedOffset = marker.getSyncedOffset(segment);
        int startOffset = marker.hasPageCopy() ? markedOffset : Math.max(markedOffset, syncedOffset);
        recordSync(segment, startOffset);
        marker.clearFileSize();
        if (tailReadFailure != null) {
            replaceUnreadablePages(segment, tailReadFailure);
        }
        try (FileChannel channel = FileChannel.open(segment.path, StandardOpenOption.WRITE)) {
            for (int offset = SyncMarker.getPageOffset(startOffset); offset < segment.byteCount; ) {
                offset += channel.write(
                        buffer.slice(offset, Math.min(Segment.MAX_TRANSFER_BYTES, segment.byteCount - offset)), offset);
            }
            channel.truncate(segment.byteCount).force(true);
        }
        recordSync(segment, segment.byteCount);
    }

    /** Overwrites the block of the copied page and cuts off the later ones, because the kernel reads a block that changes only in part. */
    private void replaceUnreadablePages(Segment segment, UnreadableBlockException readFailure) throws IOException {
        int blockBytes = getBlockBytes(segment);
        int blockOffset = segment.byteCount - segment.byteCount % blockBytes;
        ByteBuffer block =
                allocateBlocks(blockBytes, blockBytes).put(0, buffer, blockOffset, segment.byteCount - blockOffset);
        try (FileChannel channel =
                FileChannel.open(segment.path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)) {
            channel.write(block, blockOffset);
            channel.truncate((long) blockOffset + blockBytes);
        } catch (IOException e) {
            readFailure.addSuppressed(e);
            throw readFailure;
        }
    }

    /** The JDK refuses direct I/O that is not aligned to the file system's block, which can be larger than a page. */
    private static int getBlockBytes(Segment segment) throws IOException {
        return (int)
                Math.max(SyncMarker.PAGE_BYTES, Files.getFileStore(segment.path).getBlockSize());
    }

    /** Returns a buffer for direct I/O, whose size is {@code byteCount} rounded up to a multiple of {@code blockBytes}. */
    private static ByteBuffer allocateBlocks(int byteCount, int blockBytes) {
        int alignedByteCount = (byteCount + blockBytes - 1) / blockBytes * blockBytes;
        return ByteBuffer.allocateDirect(alignedByteCount + 2 * blockBytes)
                .alignedSlice(blockBytes)
                .limit(alignedByteCount);
    }

    /** A full disk must not prevent the start that frees it. */
    private void recordSync(Segment segment, int endOffset) {
        try {
            marker.recordSync(
                    segment,
                    endOffset,
                    buffer.slice(SyncMarker.getPageOffset(endOffset), endOffset % SyncMarker.PAGE_BYTES));
        } catch (IOException e) {
            LOG.warn(
                    "cannot write the sync marker of {}, which the first commit retries: {}",
                    segment.path,
                    e.toString());
        }
    }
}
