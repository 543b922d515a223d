package io.shardfence.storage.rocks.database;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shardfence.config.DurableFiles;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the synced end of the manifest, with a copy of its last page. RocksDB appends in place, so a power failure during an
 * append can destroy the earlier records of that page. RocksDB then fails to open, or takes their loss for a torn write and deletes
 * their table files.
 *
 * <p>Invariant: a record of the manifest has no irreversible effect before the marker covers it. The log keeps the entries of a
 * flush, an ingestion is not reported, and replaced table files stay. So a start may always return to the marked end. The marker
 * describes only bytes that were synced before it was written, so a crash that keeps synced bytes never contradicts it.
 *
 * <p>Thread-safe. See journal/decisions/manifest-tail.md.
 */
public final class ManifestMarker extends AbstractEventListener {
    private static final Logger LOG = LoggerFactory.getLogger(ManifestMarker.class);
    private static final String FILE_NAME = "manifest.tail";
    private static final String EARLIER_FILE_NAME = "manifest.synced";
    private static final int EARLIER_FIELD_BYTES = 2 * Long.BYTES + Integer.BYTES;
    private static final String MANIFEST_PREFIX = "MANIFEST-";
    private static final int PAGE_BYTES = 4 << 10;

    /** Writes alternate between the slots, which share no page, so an interrupted one leaves the previous end. */
    private static final int SLOT_COUNT = 2;

    private static final int SLOT_BYTES = 2 * PAGE_BYTES;

    private final Path directory;
    private @Nullable SyncedEnd savedEnd;
    private int nextSlotIndex;
    private boolean isDirectorySynced;

    /** {@code tail} has the manifest's last {@link #PAGE_BYTES} before {@code length}, or all of a shorter one. */
    private record SyncedEnd(long manifestNumber, long length, ByteBuffer tail) {
        long getPageOffset() {
            return length - length % PAGE_BYTES;
        }

        /** Returns the bytes from {@link #getPageOffset} on. */
        ByteBuffer slicePage() {
            int byteCount = (int) (length % PAGE_BYTES);
            return tail.slice(tail.limit() - byteCount, byteCount);
        }
    }

    public interface Edit {
        void run() throws RocksDBException;
    }

    ManifestMarker(Path directory) {
        super(EnabledEventCallback.ON_COMPACTION_BEGIN, EnabledEventCallback.ON_COMPACTION_COMPLETED);
        this.directory = directory;
    }

    /** RocksDB begins to compact before it returns the open database, whose new manifest has no marker yet. */
    @Override
    public void onCompactionBegin(RocksDB unused, CompactionJobInfo compaction) {
        saveSyncedEnd();
    }

    /** The compaction still refers to its inputs, so RocksDB deletes them only after this call. */
    @Override
    public void onCompactionCompleted(RocksDB unused, CompactionJobInfo compaction) {
        saveSyncedEnd();
    }

    /** Follows the closing of the database. A compaction that ends during that calls no listener. */
    @Override
    public synchronized void close() {
        if (savedEnd != null) {
            saveSyncedEnd();
        }
        super.close();
    }

    /** Runs an edit that removes table files and calls no listener. An open iterator keeps those files until the marker is saved. */
    public void runRemovingEdit(RocksDB database, Edit edit) throws RocksDBException {
        try (RocksIterator unused = database.newIterator()) {
            edit.run();
            saveSyncedEnd();
        }
    }

    /** A failure only deletes the marker, because the records are durable without the marker, and a full disk needs the edits that free it. */
    public synchronized void saveSyncedEnd() {
        try {
            Path manifest =
                    ManifestCheck.findManifest(directory).orElseThrow(() -> new IOException("CURRENT is invalid"));
            long number = parseNumber(manifest);
            long length = Files.size(manifest);
            if (savedEnd != null && savedEnd.manifestNumber() == number && savedEnd.length() == length) {
                return;
            }
            try (FileChannel channel = FileChannel.open(manifest)) {
                // Another thread may have appended a record that it has not synced yet.
                channel.force(false);
            }
            writeSlot(new SyncedEnd(number, length, readTail(manifest, length)));
        } catch (IOException e) {
            LOG.warn("cannot write {}: {}", directory.resolve(FILE_NAME), e.toString());
            deleteMarker();
        }
    }

    /** The later records take effect although the marker does not cover them, so no start may return to its end. */
    private void deleteMarker() {
        savedEnd = null;
        isDirectorySynced = false;
        try {
            Files.deleteIfExists(directory.resolve(FILE_NAME));
            DurableFiles.syncDirectory(directory);
        } catch (IOException e) {
            LOG.warn("cannot delete {}: {}", directory.resolve(FILE_NAME), e.toString());
        }
    }

    /**
     * Returns the manifest to the marked end, if the marked part of its last page is damaged or a later record is. Must precede every
     * opening of the database. It leaves any earlier damage to {@link ManifestCheck} and RocksDB.
     */
    static void repairManifest(Path directory) throws IOException {
        Path manifest;
        try {
            manifest = ManifestCheck.findManifest(directory).orElse(null);
        } catch (IOException e) {
            // The opening meets the same error, and reports it.
            return;
        }
        SyncedEnd end = manifest == null ? null : loadSyncedEnd(manifest).orElse(null);
        if (manifest == null
                || end == null
                || !Files.isRegularFile(manifest)
                || Files.size(manifest) < end.getPageOffset()
                || isIntactFrom(manifest, end)) {
            return;
        }
        LOG.warn(
                "restoring the last page of {} up to offset {}, because a write to it was interrupted",
                manifest,
                end.length());
        try (FileChannel channel = FileChannel.open(manifest, WRITE)) {
            // The write of a whole page does not read the old one, which may be unreadable.
            writeFully(
                    channel,
                    ByteBuffer.allocate(PAGE_BYTES).put(end.slicePage()).clear(),
                    end.getPageOffset());
            channel.truncate(end.length());
            channel.force(true);
        }
    }

    /** Throws if {@code manifest} lacks the marked bytes. A marker that is missing, damaged or of another manifest is ignored. */
    static void checkSyncedEnd(Path manifest) throws IOException {
        SyncedEnd end = loadSyncedEnd(manifest).orElse(null);
        if (end != null && !hasTail(manifest, end)) {
            throw createLossError(manifest, end.length());
        }
        checkEarlierMarker(manifest);
    }

    /** Release 0.7.0 writes the manifest's number, its synced length, the checksum of its tail, and the checksum of those. */
    private static void checkEarlierMarker(Path manifest) throws IOException {
        ByteBuffer marker;
        try {
            marker = readBytes(manifest.resolveSibling(EARLIER_FILE_NAME), 0, EARLIER_FIELD_BYTES + Integer.BYTES);
        } catch (IOException e) {
            return;
        }
        if (marker.getInt(EARLIER_FIELD_BYTES) == computeChecksum(marker.slice(0, EARLIER_FIELD_BYTES))
                && marker.getLong() == parseNumber(manifest)) {
            long length = marker.getLong();
            if (Files.size(manifest) < length || computeChecksum(readTail(manifest, length)) != marker.getInt()) {
                throw createLossError(manifest, length);
            }
        }
    }

    private static StorageException createLossError(Path manifest, long syncedLength) {
        return StorageException.forCorruption(manifest + " has lost synced records before offset " + syncedLength);
    }

    private static boolean isIntactFrom(Path manifest, SyncedEnd end) {
        try {
            return hasTail(manifest, end) && ManifestCheck.hasValidRecordsAfter(manifest, end.length());
        } catch (IOException e) {
            return false;
        }
    }

    private static boolean hasTail(Path manifest, SyncedEnd end) throws IOException {
        return Files.size(manifest) >= end.length()
                && readTail(manifest, end.length()).equals(end.tail());
    }

    private void writeSlot(SyncedEnd end) throws IOException {
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES)
                .position(Integer.BYTES)
                .putLong(end.manifestNumber())
                .putLong(end.length())
                .put(end.tail().duplicate())
                .clear();
        slot.putInt(0, computeSlotChecksum(slot));
        try (FileChannel channel = FileChannel.open(directory.resolve(FILE_NAME), CREATE, WRITE)) {
            writeFully(channel, slot, (long) nextSlotIndex * SLOT_BYTES);
            channel.force(false);
        }
        if (!isDirectorySynced) {
            DurableFiles.syncDirectory(directory);
            isDirectorySynced = true;
        }
        nextSlotIndex = (nextSlotIndex + 1) % SLOT_COUNT;
        savedEnd = end;
    }

    /** Each opening begins a new manifest, so the slots of an earlier process never compete with those of a later one. */
    private static Optional<SyncedEnd> loadSyncedEnd(Path manifest) {
        return IntStream.range(0, SLOT_COUNT)
                .mapToObj(index -> readSlot(manifest.resolveSibling(FILE_NAME), index))
                .flatMap(Optional::stream)
                .filter(end -> end.manifestNumber() == parseNumber(manifest))
                .max(Comparator.comparingLong(SyncedEnd::length));
    }

    private static Optional<SyncedEnd> readSlot(Path path, int slotIndex) {
        ByteBuffer slot;
        try {
            slot = readBytes(path, (long) slotIndex * SLOT_BYTES, SLOT_BYTES);
        } catch (IOException e) {
            return Optional.empty();
        }
        if (slot.getInt() != computeSlotChecksum(slot)) {
            return Optional.empty();
        }
        long manifestNumber = slot.getLong();
        long length = slot.getLong();
        return Optional.of(
                new SyncedEnd(manifestNumber, length, slot.slice(slot.position(), (int) Math.min(PAGE_BYTES, length))));
    }

    private static long parseNumber(Path manifest) {
        return Long.parseLong(manifest.toFile().getName().replace(MANIFEST_PREFIX, ""));
    }

    private static ByteBuffer readTail(Path manifest, long endOffset) throws IOException {
        int byteCount = (int) Math.min(PAGE_BYTES, endOffset);
        return readBytes(manifest, endOffset - byteCount, byteCount);
    }

    private static ByteBuffer readBytes(Path path, long offset, int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(offset);
            file.readFully(bytes);
        }
        return ByteBuffer.wrap(bytes);
    }

    private static void writeFully(FileChannel channel, ByteBuffer bytes, long offset) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes, offset + bytes.position());
        }
    }

    private static int computeSlotChecksum(ByteBuffer slot) {
        return computeChecksum(slot.slice(Integer.BYTES, SLOT_BYTES - Integer.BYTES));
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
