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
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that records how far the log was synced, and so tells lost records from a torn write. Its name is the end of the newest
 * segment's first sync. Its contents are the end of the last sync, and a copy of the page in which that sync ended.
 *
 * <p>The next commit rewrites that page, so a power failure can destroy it. The marker is written only while the segment is synced,
 * and the segment only while the marker is synced, so one of them is always intact. See journal/bugs/torn-1.md.
 */
final class SyncMarker implements AutoCloseable {
    static final int PAGE_BYTES = 4 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(SyncMarker.class);
    private static final String SUFFIX = ".synced";
    private static final int LOCATION_DIGIT_COUNT = 2 * Long.BYTES;
    private static final int FILE_SIZE_OFFSET = Long.BYTES;
    private static final int LOCATION_CHECKSUM_OFFSET = FILE_SIZE_OFFSET + Long.BYTES;
    private static final int SALT_OFFSET = LOCATION_CHECKSUM_OFFSET + Integer.BYTES;
    private static final int PAGE_OFFSET = SALT_OFFSET + Long.BYTES;
    private static final int PAGE_CHECKSUM_OFFSET = PAGE_OFFSET + PAGE_BYTES;
    /** Whole pages, so that a write neither reads the old ones nor changes the file's size. */
    private static final int CONTENT_BYTES = 2 * PAGE_BYTES;

    private final Path directory;
    private final ByteBuffer contents = ByteBuffer.allocate(CONTENT_BYTES);
    private @Nullable FileChannel channel;
    /** The location in the file's name, or -1 if there is no file. */
    private long nameLocation = -1;

    private long location;
    /** Whether the file has a copy of the page of {@link #location}. Without one, later records may be acknowledged. */
    private boolean hasPageCopy;

    /** The minimum file size of the segment of {@link #location}, or 0. Only release 0.6.0 wrote it, because its location could lag. */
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
        if (Segment.getNumber(endLocation) == Segment.getNumber(location) && actualFileSize < fileSize) {
            throw StorageException.forCorruption(
                    segment + " was truncated from " + fileSize + " to " + actualFileSize + " bytes");
        }
    }

    /** Must precede a truncation of the newest segment. It empties the file if a full disk has kept {@link #recordSync} from replacing the size. */
    void clearFileSize() throws IOException {
        if (fileSize > 0) {
            getChannel().truncate(0).force(true);
            fileSize = 0;
        }
    }

    /** Returns the end of the last recorded sync of {@code segment}, or 0. */
    int getSyncedOffset(Segment segment) {
        return Segment.getNumber(location) == segment.number ? (int) location : 0;
    }

    boolean hasPageCopy() {
        return hasPageCopy;
    }

    static int getPageOffset(int offset) {
        return offset - offset % PAGE_BYTES;
    }

    /** Writes the copied page into {@code bytes}, the contents of {@code segment}, unless they end before it does. */
    void restorePage(Segment segment, ByteBuffer bytes) {
        int endOffset = getSyncedOffset(segment);
        if (hasPageCopy && contents.getLong(SALT_OFFSET) == segment.salt && endOffset <= bytes.limit()) {
            ByteBuffer copy = contents.slice(PAGE_OFFSET, endOffset % PAGE_BYTES);
            ByteBuffer page = bytes.slice(getPageOffset(endOffset), copy.limit());
            if (!page.equals(copy)) {
                LOG.warn(
                        "restores the page at offset {} of {} from the sync marker",
                        getPageOffset(endOffset),
                        segment.path);
                page.put(copy);
            }
        }
    }

    /**
     * Makes the end of a sync durable. It may be repeated after a failure, which empties the file so that it gets new blocks.
     *
     * @param lastPage begins with the bytes of the page of {@code endOffset} that precede that offset
     */
    void recordSync(Segment segment, int endOffset, ByteBuffer lastPage) throws IOException {
        long newLocation = segment.getLocation(endOffset);
        boolean isWritten = hasPageCopy && newLocation == location;
        if (endOffset == 0 || (isWritten && isDurable)) {
            return;
        }
        if (Segment.getNumber(nameLocation) != segment.number) {
            renameFile(newLocation);
        }
        FileChannel file = getChannel();
        hasPageCopy = false;
        try {
            if (!isWritten) {
                encodeContents(segment, endOffset, lastPage);
                while (contents.hasRemaining()) {
                    file.write(contents, contents.position());
                }
            }
            file.force(false);
        } catch (IOException e) {
            file.truncate(0);
            throw e;
        }
        location = newLocation;
        fileSize = 0;
        hasPageCopy = true;
        if (!isDurable) {
            DurableFiles.syncDirectory(directory);
            isDurable = true;
        }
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
            byte[] bytes = Files.readAllBytes(getPath(nameLocation));
            contents.put(0, bytes, 0, Math.min(bytes.length, CONTENT_BYTES));
            if (hasValidChecksum(LOCATION_CHECKSUM_OFFSET) && contents.getLong(0) >= nameLocation) {
                location = contents.getLong(0);
                fileSize = contents.getLong(FILE_SIZE_OFFSET);
                hasPageCopy = hasValidChecksum(PAGE_CHECKSUM_OFFSET);
            }
        } catch (IOException e) {
            LOG.warn("cannot read {}: {}", getPath(nameLocation), e.toString());
        }
    }

    private void encodeContents(Segment segment, int endOffset, ByteBuffer lastPage) {
        Arrays.fill(contents.array(), (byte) 0);
        contents.clear().putLong(0, segment.getLocation(endOffset));
        contents.putInt(LOCATION_CHECKSUM_OFFSET, computeChecksum(LOCATION_CHECKSUM_OFFSET));
        contents.putLong(SALT_OFFSET, segment.salt).put(PAGE_OFFSET, lastPage, 0, endOffset % PAGE_BYTES);
        contents.putInt(PAGE_CHECKSUM_OFFSET, computeChecksum(PAGE_CHECKSUM_OFFSET));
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

    private boolean hasValidChecksum(int checksumOffset) {
        return contents.getInt(checksumOffset) == computeChecksum(checksumOffset);
    }

    private int computeChecksum(int byteCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(contents.array(), 0, byteCount);
        return (int) checksum.getValue();
    }

    private Path getPath(long markedLocation) {
        return directory.resolve(HexFormat.of().toHexDigits(markedLocation) + SUFFIX);
    }
}
