package io.shardfence.storage.segment;

import io.shardfence.config.DurableFiles;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that records how far the log was synced, and so tells lost records from a torn write. Its name is the end of the newest
 * segment's first sync. Its contents are the end of the last sync, and that segment's file size.
 *
 * <p>The location is written after each sync, and may lag after a power failure. The file size is durable before any record
 * beyond the previous size is acknowledged, so a truncation is detected even then.
 */
final class SyncMarker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SyncMarker.class);
    private static final String SUFFIX = ".synced";
    private static final int LOCATION_DIGIT_COUNT = 2 * Long.BYTES;
    private static final int CHECKSUM_OFFSET = 2 * Long.BYTES;
    private static final int CONTENT_BYTES = CHECKSUM_OFFSET + Integer.BYTES;

    private final Path directory;
    private @Nullable FileChannel channel;
    /** The location in the file's name, or -1 if there is no file. */
    private long nameLocation = -1;

    private long location;
    /** The minimum file size of the segment of {@link #location}. */
    private long fileSize;

    private boolean isDurable;

    /** Only reads. The file stays open from the first write until {@link #close}. */
    SyncMarker(Path directory) throws IOException {
        this.directory = directory;
        try (DirectoryStream<Path> paths =
                Files.newDirectoryStream(directory, "[0-9a-f]".repeat(LOCATION_DIGIT_COUNT) + SUFFIX)) {
            for (Path path : paths) {
                String name = String.valueOf(path.getFileName());
                nameLocation = Math.max(nameLocation, HexFormat.fromHexDigitsToLong(name, 0, LOCATION_DIGIT_COUNT));
            }
        }
        if (nameLocation >= 0) {
            location = nameLocation;
            readContents();
        }
    }

    /** Returns whether this process has synced the file's directory entry, so that no crash removes the file. */
    boolean isDurable() {
        return isDurable;
    }

    void checkExists() {
        if (nameLocation < 0) {
            throw StorageException.forCorruption("the file *" + SUFFIX + " is missing from " + directory);
        }
    }

    /** Throws if a log whose valid records end at {@code endLocation}, in a file of {@code actualFileSize} bytes, has lost synced ones. */
    void checkLogEnd(long endLocation, long actualFileSize) {
        String segment =
                "the log segment " + HexFormat.of().toHexDigits(Segment.getNumber(location)) + " in " + directory;
        if (endLocation < location) {
            throw StorageException.forCorruption(
                    segment + " is missing, or lacks synced records before offset " + (int) location);
        }
        if (isSameSegment(endLocation, location) && actualFileSize < fileSize) {
            throw StorageException.forCorruption(
                    segment + " was truncated from " + fileSize + " to " + actualFileSize + " bytes");
        }
    }

    /** A failure does not stop the log, which must work on a full disk. */
    void recordSync(long syncedLocation, long syncedFileSize) {
        boolean exceedsFileSize = !isSameSegment(syncedLocation, location) || (int) syncedLocation > fileSize;
        try {
            if (!isSameSegment(syncedLocation, nameLocation)) {
                renameFile(syncedLocation);
            }
            long newFileSize = exceedsFileSize ? syncedFileSize : fileSize;
            writeContents(syncedLocation, newFileSize);
            if (exceedsFileSize) {
                getChannel().force(false);
            }
            if (!isDurable) {
                DurableFiles.syncDirectory(directory);
                isDurable = true;
            }
            location = syncedLocation;
            fileSize = newFileSize;
        } catch (IOException e) {
            fileSize = 0;
            LOG.debug("cannot write the sync marker in {}, which the next sync retries: {}", directory, e.toString());
        }
    }

    /** Must precede each truncation of the newest segment. */
    void clearFileSize() throws IOException {
        if (nameLocation < 0) {
            return;
        }
        FileChannel file = getChannel();
        fileSize = 0;
        try {
            writeContents(location, 0);
        } catch (IOException e) {
            if (file.size() > 0) {
                throw e;
            }
        }
        file.force(false);
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
            channel = null;
        }
    }

    /** Contents that are torn or unreadable are ignored. */
    private void readContents() {
        try {
            ByteBuffer contents = ByteBuffer.wrap(Files.readAllBytes(getPath(nameLocation)));
            if (contents.limit() >= CONTENT_BYTES
                    && contents.getInt(CHECKSUM_OFFSET) == computeChecksum(contents)
                    && contents.getLong(0) >= nameLocation) {
                location = contents.getLong();
                fileSize = contents.getLong();
            }
        } catch (IOException e) {
            LOG.warn("cannot read {}: {}", getPath(nameLocation), e.toString());
        }
    }

    /** A failed write empties the file, so that the next one gets a new block. */
    private void writeContents(long newLocation, long newFileSize) throws IOException {
        ByteBuffer contents =
                ByteBuffer.allocate(CONTENT_BYTES).putLong(newLocation).putLong(newFileSize);
        contents.putInt(computeChecksum(contents)).flip();
        FileChannel file = getChannel();
        try {
            while (contents.hasRemaining()) {
                file.write(contents, contents.position());
            }
        } catch (IOException e) {
            file.truncate(0);
            throw e;
        }
    }

    private void renameFile(long newLocation) throws IOException {
        close();
        if (Files.exists(getPath(nameLocation))) {
            Files.move(getPath(nameLocation), getPath(newLocation), StandardCopyOption.ATOMIC_MOVE);
        } else {
            Files.createFile(getPath(newLocation));
        }
        nameLocation = newLocation;
    }

    private FileChannel getChannel() throws IOException {
        if (channel == null) {
            channel = FileChannel.open(getPath(nameLocation), StandardOpenOption.WRITE);
        }
        return channel;
    }

    private static int computeChecksum(ByteBuffer contents) {
        CRC32C checksum = new CRC32C();
        checksum.update(contents.slice(0, CHECKSUM_OFFSET));
        return (int) checksum.getValue();
    }

    private static boolean isSameSegment(long firstLocation, long secondLocation) {
        return Segment.getNumber(firstLocation) == Segment.getNumber(secondLocation);
    }

    private Path getPath(long markedLocation) {
        return directory.resolve(HexFormat.of().toHexDigits(markedLocation) + SUFFIX);
    }
}
