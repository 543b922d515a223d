package io.shardfence.storage.segment;

import io.shardfence.config.DurableFiles;
import io.shardfence.storage.UnreadableBlockException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The only segment whose end can be torn. This class finds its last complete commit, and removes what follows that. */
final class NewestSegment {
    private static final Logger LOG = LoggerFactory.getLogger(NewestSegment.class);

    private final SegmentImage image;
    private final Segment segment;
    private final SyncMarker marker;
    private final ByteBuffer records;

    private int endOffset;
    /** The records below this offset are known to have been durable. */
    private int syncedOffset;
    /** The slot that the repair overwrites. The other one describes the last complete commit. */
    private int freeSlotIndex;

    /** Restores the copied pages in {@code image}, and changes no file. */
    NewestSegment(SegmentImage image, SyncMarker marker) {
        this.image = image;
        this.marker = marker;
        segment = image.segment;
        records = segment.sliceRecords(image.file);
        syncedOffset = marker.getSyncedOffset(segment);
        if (segment.hasSlots()) {
            selectSlot(CommitSlot.decodeSlots(segment, image.file));
        } else {
            marker.getPageCopy(segment).ifPresent(this::restorePage);
            endOffset = findFirstInvalidOffset();
        }
    }

    /** Returns the records of the complete commits. Throws if a record is missing that had been synced. */
    ByteBuffer getCompleteRecords() throws IOException {
        int invalidOffset = findFirstInvalidOffset();
        boolean hasLaterSyncedBatch = hasBatchSyncedAfter(endOffset);
        boolean hasPageCopy = segment.hasSlots() || marker.getPageCopy(segment).isPresent();
        UnreadableBlockException readFailure = image.getReadFailure();
        if (readFailure != null && (!hasPageCopy || hasLaterSyncedBatch || endOffset < syncedOffset)) {
            throw readFailure;
        } else if (hasLaterSyncedBatch && hasBatchSyncedAfter(invalidOffset)) {
            throw segment.createChecksumError(invalidOffset);
        } else if (hasLaterSyncedBatch || endOffset < syncedOffset) {
            throw marker.createLossError(segment.getLocation(Math.max(syncedOffset, invalidOffset)));
        }
        marker.checkFileSize(segment, image.file.limit());
        return records.slice(0, endOffset);
    }

    /** Returns the slot that the repair keeps. The one that it writes proves the last commit complete, and so must stay. */
    int getKeptSlotIndex() {
        return 1 - freeSlotIndex;
    }

    /** Throws if records that had been synced may follow the record offset {@code offset}. */
    void checkEndsAt(int offset) {
        if (offset < syncedOffset) {
            throw marker.createLossError(segment.getLocation(syncedOffset));
        }
        marker.checkFileSize(segment, image.file.limit());
    }

    /**
     * Leaves a durable file that ends with the last complete commit, which both slots describe. The later records go, because
     * valid ones may follow a torn one, and must not reappear after new ones are written up to them.
     */
    void repairFile() throws IOException {
        Path directory = Objects.requireNonNull(segment.path.getParent());
        if (segment.hasSlots()) {
            truncateFile();
        } else {
            // On a full disk the copy needs their space.
            for (Path freeFile : SegmentWriter.listFreeFiles(directory)) {
                Files.delete(freeFile);
            }
            convertFile();
            DurableFiles.syncDirectory(directory);
        }
        if (Files.deleteIfExists(segment.getPathWithoutSlots())) {
            DurableFiles.syncDirectory(directory);
        }
        try {
            marker.recordSync(segment, endOffset);
        } catch (IOException e) {
            // A full disk must not prevent the start that frees it.
            LOG.warn(
                    "cannot write the sync marker of {}, which the first commit retries: {}",
                    segment.path,
                    e.toString());
        }
    }

    /** A slot counts only if its records are valid with its own copy alone, because the other slot is overwritten next. */
    private void selectSlot(List<CommitSlot.Stored> slots) {
        slots.forEach(
                stored -> syncedOffset = Math.max(syncedOffset, stored.slot().syncedOffset()));
        for (CommitSlot.Stored stored : slots) {
            restorePage(stored.slot());
            if (findFirstInvalidOffset() >= stored.slot().endOffset()) {
                endOffset = stored.slot().endOffset();
                freeSlotIndex = 1 - stored.index();
                return;
            }
        }
    }

    private void restorePage(CommitSlot slot) {
        if (slot.restorePage(records)) {
            LOG.warn(
                    "restores the page at record offset {} of {} from its copy",
                    CommitSlot.getPageOffset(slot.endOffset()),
                    segment.path);
        }
    }

    /** END_SEGMENT counts as invalid, because the next segment does not exist. */
    private int findFirstInvalidOffset() {
        int offset = 0;
        LogRecord record = LogRecord.decode(records, offset, segment.salt);
        while (record != null && record.type() != LogRecord.Type.END_SEGMENT) {
            offset += record.getSize();
            record = LogRecord.decode(records, offset, segment.salt);
        }
        return offset;
    }

    /** Returns whether a batch states that the byte at {@code offset} had been synced. */
    private boolean hasBatchSyncedAfter(int offset) {
        for (int batchOffset = LogRecord.findBatch(records, offset + 1, segment.salt);
                batchOffset >= 0;
                batchOffset = LogRecord.findBatch(records, batchOffset + 1, segment.salt)) {
            if (Objects.requireNonNull(LogRecord.decode(records, batchOffset, segment.salt))
                            .index()
                    > offset) {
                return true;
            }
        }
        return false;
    }

    /** It writes no acknowledged page but the copied one, because a power failure can destroy each page being written. */
    private void truncateFile() throws IOException {
        int fileSize = endOffset == 0 ? 0 : segment.recordsOffset + endOffset;
        UnreadableBlockException readFailure = image.getReadFailure();
        if (readFailure != null) {
            try {
                image.replaceBlocksFrom(fileSize);
            } catch (IOException e) {
                readFailure.addSuppressed(e);
                throw readFailure;
            }
        }
        try (FileChannel channel = FileChannel.open(segment.path, StandardOpenOption.WRITE)) {
            if (endOffset > 0) {
                CommitSlot slot = CommitSlot.createSynced(records.slice(0, endOffset));
                writeSlot(channel, slot, freeSlotIndex);
                writeFully(channel, slot.lastPage(), fileSize - slot.lastPage().limit());
            }
            channel.truncate(fileSize).force(true);
        }
    }

    /** Copies a segment of release 0.6.2 or earlier into a file with slots. Its records keep their offsets. */
    private void convertFile() throws IOException {
        Path path = segment.getPathWithSlots();
        Path temporaryPath = path.resolveSibling("converted.tmp");
        try (FileChannel channel = FileChannel.open(
                temporaryPath,
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.TRUNCATE_EXISTING)) {
            for (int index = 0; index < CommitSlot.SLOT_COUNT; index++) {
                writeSlot(channel, CommitSlot.createSynced(records.slice(0, endOffset)), index);
            }
            writeFully(channel, records.slice(0, endOffset), CommitSlot.HEADER_BYTES);
            channel.force(true);
        }
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    }

    private void writeSlot(FileChannel channel, CommitSlot slot, int index) throws IOException {
        ByteBuffer bytes = slot.encode(ByteBuffer.allocate(CommitSlot.SLOT_BYTES), segment.salt);
        writeFully(channel, bytes, index * CommitSlot.SLOT_BYTES);
    }

    private static void writeFully(FileChannel channel, ByteBuffer bytes, int fileOffset) throws IOException {
        for (int index = 0; index < bytes.limit(); ) {
            int byteCount = Math.min(Segment.MAX_TRANSFER_BYTES, bytes.limit() - index);
            index += channel.write(bytes.slice(index, byteCount), (long) fileOffset + index);
        }
    }
}
