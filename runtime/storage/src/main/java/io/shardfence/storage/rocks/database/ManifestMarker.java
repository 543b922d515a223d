package io.shardfence.storage.rocks.database;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shardfence.config.DurableFiles;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the synced end of the manifest after an ingestion, whose rows the log cannot replay. RocksDB takes the loss of the
 * manifest's last records for a torn write, and deletes their table files. The marker describes only bytes that were synced before
 * it was written, so a crash that keeps synced bytes never contradicts it.
 */
public final class ManifestMarker {
    private static final Logger LOG = LoggerFactory.getLogger(ManifestMarker.class);
    private static final String FILE_NAME = "manifest.synced";
    private static final String MANIFEST_PREFIX = "MANIFEST-";
    private static final int TAIL_BYTES = 4 << 10;
    /** The manifest's number, its synced length, and the checksum of its tail. The checksum of these bytes follows. */
    private static final int PAYLOAD_BYTES = 2 * Long.BYTES + Integer.BYTES;

    private static final int MARKER_BYTES = PAYLOAD_BYTES + Integer.BYTES;

    private ManifestMarker() {}

    /** A failure is only logged, because the ingestion is durable without the marker. */
    public static void writeMarker(Path directory) {
        Path path = directory.resolve(FILE_NAME);
        try {
            String name = Files.readString(directory.resolve("CURRENT"), StandardCharsets.ISO_8859_1);
            Path manifest = directory.resolve(name.strip());
            ByteBuffer marker = ByteBuffer.allocate(MARKER_BYTES).putLong(parseNumber(manifest));
            try (RandomAccessFile file = new RandomAccessFile(manifest.toFile(), "r")) {
                long syncedLength = file.length();
                // A flush or compaction may have appended a record since the ingestion's sync.
                file.getChannel().force(false);
                marker.putLong(syncedLength).putInt(computeTailChecksum(file, syncedLength));
            }
            marker.putInt(computeChecksum(marker.array(), PAYLOAD_BYTES)).flip();
            boolean isNew = Files.notExists(path);
            try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
                while (marker.hasRemaining()) {
                    channel.write(marker);
                }
                channel.force(false);
            }
            if (isNew) {
                DurableFiles.syncDirectory(directory);
            }
        } catch (IOException | NumberFormatException e) {
            LOG.warn("cannot write {}: {}", path, e.toString());
        }
    }

    /** Throws if {@code manifest} lacks the marked bytes. A marker that is missing, damaged or of another manifest is ignored. */
    static void checkSyncedEnd(Path manifest) throws IOException {
        ByteBuffer marker;
        try {
            marker = ByteBuffer.wrap(Files.readAllBytes(manifest.resolveSibling(FILE_NAME)));
        } catch (IOException e) {
            return;
        }
        if (marker.limit() != MARKER_BYTES
                || marker.getInt(PAYLOAD_BYTES) != computeChecksum(marker.array(), PAYLOAD_BYTES)
                || marker.getLong() != parseNumber(manifest)) {
            return;
        }
        long syncedLength = marker.getLong();
        try (RandomAccessFile file = new RandomAccessFile(manifest.toFile(), "r")) {
            if (file.length() < syncedLength || computeTailChecksum(file, syncedLength) != marker.getInt()) {
                throw StorageException.forCorruption(
                        manifest + " has lost synced records before offset " + syncedLength);
            }
        }
    }

    private static long parseNumber(Path manifest) {
        return Long.parseLong(manifest.toFile().getName().replace(MANIFEST_PREFIX, ""));
    }

    private static int computeTailChecksum(RandomAccessFile file, long endOffset) throws IOException {
        byte[] tail = new byte[(int) Math.min(TAIL_BYTES, endOffset)];
        file.seek(endOffset - tail.length);
        file.readFully(tail);
        return computeChecksum(tail, tail.length);
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
