package io.shardfence.storage.segment;

import io.shardfence.config.DurableFiles;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file whose name is the end of the newest segment's first sync, so that the loss of that segment or of its slots shows.
 *
 * <p>Releases 0.6.0 to 0.6.2 had no slots. They wrote the end of the last sync into the file, and from 0.6.1 a copy of its last page.
 */
final class SyncMarker {
    private static final Logger LOG = LoggerFactory.getLogger(SyncMarker.class);
    private static final String SUFFIX = ".synced";
    private static final int LOCATION_DIGIT_COUNT = 2 * Long.BYTES;
    private static final int FILE_SIZE_OFFSET = Long.BYTES;
    private static final int LOCATION_CHECKSUM_OFFSET = FILE_SIZE_OFFSET + Long.BYTES;
    private static final int SALT_OFFSET = LOCATION_CHECKSUM_OFFSET + Integer.BYTES;
    private static final int PAGE_OFFSET = SALT_OFFSET + Long.BYTES;
    private static final int PAGE_CHECKSUM_OFFSET = PAGE_OFFSET + CommitSlot.PAGE_BYTES;

    private final Path directory;
    private final ByteBuffer contents = ByteBuffer.allocate(PAGE_CHECKSUM_OFFSET + Integer.BYTES);
    /** The location in the file's name, or -1 if there is no file. */
    private long nameLocation = -1;

    private long location;
    private boolean hasPageCopy;

    /** The minimum file size of the segment of {@link #location}, or 0. Only release 0.6.0 wrote it, because its location could lag. */
    private long fileSize;

    /** The segment for which this process has synced the file's directory entry, or 0. */
    private int durableSegmentNumber;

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

    /** Returns whether no crash removes the file. */
    boolean isDurable() {
        return durableSegmentNumber > 0;
    }

    void checkExists() {
        if (nameLocation < 0) {
            throw StorageException.forCorruption("the file *" + SUFFIX + " is missing from " + directory);
        }
    }

    /** Throws if a log whose valid records end at {@code endLocation} has lost synced ones. */
    void checkLogEnd(long endLocation) {
        if (endLocation < location) {
            throw createLossError(location);
        }
    }

    void checkFileSize(Segment segment, long actualFileSize) {
        if (!segment.hasSlots() && segment.number == Segment.getNumber(location) && actualFileSize < fileSize) {
            throw StorageException.forCorruption(
                    describeSegment(location) + " was truncated from " + fileSize + " to " + actualFileSize + " bytes");
        }
    }

    StorageException createLossError(long syncedLocation) {
        return StorageException.forCorruption(describeSegment(syncedLocation)
                + " is missing, or lacks synced records before offset " + (int) syncedLocation);
    }

    /** Returns the end of the last recorded sync of {@code segment}, or 0. */
    int getSyncedOffset(Segment segment) {
        return Segment.getNumber(location) == segment.number ? (int) location : 0;
    }

    /** Returns the copy that release 0.6.2 wrote, which is empty before the first sync of {@code segment}. */
    Optional<CommitSlot> getPageCopy(Segment segment) {
        int endOffset = contents.getLong(SALT_OFFSET) == segment.salt ? getSyncedOffset(segment) : 0;
        ByteBuffer lastPage = contents.slice(PAGE_OFFSET, endOffset % CommitSlot.PAGE_BYTES);
        return hasPageCopy ? Optional.of(new CommitSlot(endOffset, endOffset, lastPage)) : Optional.empty();
    }

    /** Makes the first sync of {@code segment} durable, and does nothing for a later one. It may be repeated after a failure. */
    void recordSync(Segment segment, int endOffset) throws IOException {
        if (endOffset == 0 || durableSegmentNumber == segment.number) {
            return;
        }
        if (Segment.getNumber(nameLocation) != segment.number) {
            long newLocation = segment.getLocation(endOffset);
            if (Files.exists(getPath(nameLocation))) {
                Files.move(getPath(nameLocation), getPath(newLocation), StandardCopyOption.ATOMIC_MOVE);
            }
            nameLocation = newLocation;
        }
        // An earlier release's copy of a page would outlast the erasure of its entries.
        Files.write(getPath(nameLocation), new byte[0]);
        DurableFiles.syncDirectory(directory);
        durableSegmentNumber = segment.number;
    }

    /** Contents that are torn or unreadable are ignored. */
    private void readContents() {
        try {
            byte[] bytes = Files.readAllBytes(getPath(nameLocation));
            contents.put(0, bytes, 0, Math.min(bytes.length, contents.capacity()));
            if (hasValidChecksum(LOCATION_CHECKSUM_OFFSET) && contents.getLong(0) >= nameLocation) {
                location = contents.getLong(0);
                fileSize = contents.getLong(FILE_SIZE_OFFSET);
                hasPageCopy = hasValidChecksum(PAGE_CHECKSUM_OFFSET);
            }
        } catch (IOException e) {
            LOG.warn("cannot read {}: {}", getPath(nameLocation), e.toString());
        }
    }

    private boolean hasValidChecksum(int checksumOffset) {
        CRC32C checksum = new CRC32C();
        checksum.update(contents.array(), 0, checksumOffset);
        return contents.getInt(checksumOffset) == (int) checksum.getValue();
    }

    private String describeSegment(long segmentLocation) {
        return "the log segment " + HexFormat.of().toHexDigits(Segment.getNumber(segmentLocation)) + " in " + directory;
    }

    private Path getPath(long markedLocation) {
        return directory.resolve(HexFormat.of().toHexDigits(markedLocation) + SUFFIX);
    }
}
