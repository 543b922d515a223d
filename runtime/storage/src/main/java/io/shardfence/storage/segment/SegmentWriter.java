package io.shardfence.storage.segment;

import com.google.protobuf.ByteString;
import io.shardfence.config.DurableFiles;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The file operations of the group-commit thread. Writes overwrite existing blocks wherever possible, in recycled files
 * or in zeros written ahead, because an fdatasync that changes no file size needs no file system journal commit.
 */
final class SegmentWriter implements AutoCloseable {
    private static final int PREALLOCATION_BYTES = 256 << 10;
    private static final int MAX_FREE_FILES = 3;
    private static final String FREE_SUFFIX = ".free";

    private final Path directory;
    private final SyncMarker syncMarker;
    private final Deque<Path> freeFiles = new ArrayDeque<>();
    private final ByteBuffer zeros = ByteBuffer.allocateDirect(PREALLOCATION_BYTES);
    /** The bytes of the page of {@link #writtenOffset} that precede that offset. */
    private final ByteBuffer lastPage = ByteBuffer.allocate(CommitSlot.PAGE_BYTES);

    private final ByteBuffer slotBuffer = ByteBuffer.allocateDirect(CommitSlot.SLOT_BYTES);
    private final WriteRetry retry = new WriteRetry(this::deleteFreeFiles);
    private ByteBuffer buffer = ByteBuffer.allocateDirect(64 << 10);
    private Segment segment;
    private FileChannel channel;
    /** The offset at which the file ends. */
    private long fileEndOffset;

    private long writtenOffset;
    private long syncedOffset;
    /** The other slot describes the last commit. */
    private int freeSlotIndex;

    /** A recycled file keeps its old records until they are overwritten, so the files of earlier segments are deleted. */
    private int firstRecyclableNumber;

    private volatile long writtenLocation;

    /** Continues {@code newest} at its byte count, and creates its file if there is none. */
    SegmentWriter(Path directory, Segment newest) throws IOException {
        this.directory = directory;
        syncMarker = new SyncMarker(directory);
        freeFiles.addAll(listFreeFiles(directory));
        openSegment(newest, newest.byteCount);
        freeSlotIndex = newest.recoveredFreeSlotIndex;
        newest.readRange(CommitSlot.getPageOffset(newest.byteCount), lastPage).clear();
    }

    /** Returns the files that wait to be recycled. They hold no needed record. */
    static List<Path> listFreeFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(path -> path.toString().endsWith(FREE_SUFFIX)).toList();
        }
    }

    /** Every record below this location can be read from its file. */
    long getWrittenLocation() {
        return writtenLocation;
    }

    /** Ends any wait for disk space with a failure, so that the thread can be joined. */
    void cancelWaiting() {
        retry.cancel();
    }

    void commitBatches(List<Batch> batches) {
        try {
            // This writes only if the recovery could not.
            recordSync();
            for (Batch batch : batches) {
                writeBatch(batch);
            }
            writeBuffer();
            preallocate();
            writeFreeSlot();
            syncFile();
            freeSlotIndex = 1 - freeSlotIndex;
            // This tells later damage to the commit from a torn write. Without a second sync, a power failure can lose
            // it.
            writeFreeSlot();
            if (batches.stream().anyMatch(batch -> batch.needsSecondSync)) {
                syncFile();
                freeSlotIndex = 1 - freeSlotIndex;
            }
            recordSync();
            for (Batch batch : batches) {
                for (Segment obsolete : batch.obsoleteSegments) {
                    freeSegment(obsolete);
                }
            }
        } catch (IOException e) {
            throw new StorageException("cannot write or sync " + segment.path, e);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void writeBatch(Batch batch) throws IOException {
        if (batch.segment != segment) {
            // No slot describes these records, so a recovery discards them unless the next segment exists.
            encodeRecord(LogRecord.createWithoutPayload(LogRecord.Type.END_SEGMENT, 0, 0));
            writeBuffer();
            syncFile();
            channel.close();
            if (batch.endsRecycling) {
                firstRecyclableNumber = batch.segment.number;
                deleteFreeFiles();
            }
            retry.run(() -> createFile(batch.segment.path));
            openSegment(batch.segment, 0);
        }
        int flags = syncMarker.isDurable() ? LogRecord.HAS_SYNC_MARKER : 0;
        encodeRecord(new LogRecord(LogRecord.Type.BEGIN_BATCH, flags, syncedOffset, segment.salt, ByteString.EMPTY));
        for (LogRecord record : batch.records) {
            encodeRecord(record);
        }
    }

    private void createFile(Path path) throws IOException {
        if (freeFiles.isEmpty()) {
            Files.createFile(path);
        } else {
            Files.move(freeFiles.getLast(), path, StandardCopyOption.ATOMIC_MOVE);
            freeFiles.removeLast();
        }
    }

    private void deleteFreeFiles() throws IOException {
        while (!freeFiles.isEmpty()) {
            Files.delete(freeFiles.remove());
        }
    }

    private void openSegment(Segment newSegment, int offset) throws IOException {
        segment = newSegment;
        channel = FileChannel.open(newSegment.path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        DurableFiles.syncDirectory(directory);
        fileEndOffset = channel.size() - newSegment.recordsOffset;
        writtenOffset = offset;
        syncedOffset = offset;
        writtenLocation = newSegment.getLocation(offset);
    }

    private void encodeRecord(LogRecord record) throws IOException {
        if (record.getSize() > buffer.remaining()) {
            writeBuffer();
            if (record.getSize() > buffer.capacity()) {
                buffer = ByteBuffer.allocateDirect(Integer.highestOneBit(record.getSize()) * 2);
            }
        }
        record.encode(buffer, segment.salt);
    }

    private void writeBuffer() throws IOException {
        writtenOffset = writeFully(buffer.flip(), writtenOffset);
        int pageByteCount = (int) (writtenOffset % CommitSlot.PAGE_BYTES);
        int addedByteCount = Math.min(pageByteCount, buffer.limit());
        lastPage.put(pageByteCount - addedByteCount, buffer, buffer.limit() - addedByteCount, addedByteCount);
        buffer.clear();
        writtenLocation = segment.getLocation(Math.toIntExact(writtenOffset));
    }

    /** A large commit amortizes the journal commit, and zeros would only halve its bandwidth. */
    private void preallocate() throws IOException {
        if (writtenOffset > fileEndOffset) {
            boolean smallCommit = writtenOffset - syncedOffset < PREALLOCATION_BYTES / 8;
            fileEndOffset = smallCommit ? writeFully(zeros.clear(), writtenOffset) : writtenOffset;
        }
    }

    private void syncFile() throws IOException {
        channel.force(false);
        syncedOffset = writtenOffset;
    }

    private void recordSync() throws IOException {
        retry.run(() -> syncMarker.recordSync(segment, Math.toIntExact(syncedOffset)));
    }

    private void writeFreeSlot() throws IOException {
        int endOffset = Math.toIntExact(writtenOffset);
        new CommitSlot(Math.toIntExact(syncedOffset), endOffset, lastPage.slice(0, endOffset % CommitSlot.PAGE_BYTES))
                .encode(slotBuffer, segment.salt);
        retry.run(() -> {
            while (slotBuffer.hasRemaining()) {
                channel.write(slotBuffer, (long) freeSlotIndex * CommitSlot.SLOT_BYTES + slotBuffer.position());
            }
        });
    }

    /** Returns the offset after the bytes. */
    private long writeFully(ByteBuffer bytes, long offset) throws IOException {
        long endOffset = offset + bytes.remaining();
        retry.run(() -> {
            while (bytes.hasRemaining()) {
                writeOrTruncate(bytes, endOffset - bytes.remaining());
            }
        });
        return endOffset;
    }

    /** Overwriting part of an unreadable block fails each time. Nothing above {@code offset} is needed, so the retry gets new blocks. */
    private void writeOrTruncate(ByteBuffer bytes, long offset) throws IOException {
        try {
            channel.write(bytes, segment.recordsOffset + offset);
        } catch (IOException e) {
            fileEndOffset = Math.min(fileEndOffset, offset);
            channel.truncate(segment.recordsOffset + offset);
            throw e;
        }
    }

    /** The directory is synced each time, so that a crash never leaves a gap in the numbers. */
    private void freeSegment(Segment obsolete) throws IOException {
        Files.deleteIfExists(obsolete.getSummaryPath());
        if (freeFiles.size() < MAX_FREE_FILES && obsolete.number >= firstRecyclableNumber) {
            Path freePath = directory.resolve(obsolete.path.getFileName() + FREE_SUFFIX);
            retry.run(() -> freeFiles.add(Files.move(obsolete.path, freePath, StandardCopyOption.ATOMIC_MOVE)));
        } else {
            Files.delete(obsolete.path);
        }
        DurableFiles.syncDirectory(directory);
    }
}
