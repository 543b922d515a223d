package io.shardfence.storage.segment;

import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import org.slf4j.LoggerFactory;

/**
 * An empty file whose name is a location up to which the log was synced. It advances after the first sync of each segment, and so
 * tells a missing or emptied newest segment from a crash before that sync. It may lag, so it needs no sync of its own.
 */
final class SyncMarker {
    private static final String SUFFIX = ".synced";
    private static final int LOCATION_DIGIT_COUNT = 2 * Long.BYTES;

    private final Path directory;
    /** 0 if there is no file. */
    private long location;

    SyncMarker(Path directory) throws IOException {
        this.directory = directory;
        try (DirectoryStream<Path> paths =
                Files.newDirectoryStream(directory, "[0-9a-f]".repeat(LOCATION_DIGIT_COUNT) + SUFFIX)) {
            for (Path path : paths) {
                String name = String.valueOf(path.getFileName());
                location = Math.max(location, HexFormat.fromHexDigitsToLong(name, 0, LOCATION_DIGIT_COUNT));
            }
        }
    }

    /** Throws if a log whose valid records end at {@code endLocation} has lost synced ones. */
    void checkLogEnd(long endLocation) {
        if (endLocation < location) {
            throw StorageException.forCorruption(
                    "the log segment " + HexFormat.of().toHexDigits(Segment.getNumber(location)) + " in " + directory
                            + " is missing, or lacks synced records before offset " + (int) location);
        }
    }

    void recordSync(long syncedLocation) {
        if (Segment.getNumber(syncedLocation) == Segment.getNumber(location)) {
            return;
        }
        try {
            if (Files.exists(getPath(location))) {
                Files.move(getPath(location), getPath(syncedLocation), StandardCopyOption.ATOMIC_MOVE);
            } else {
                Files.createFile(getPath(syncedLocation));
            }
            location = syncedLocation;
        } catch (IOException e) {
            LoggerFactory.getLogger(SyncMarker.class)
                    .debug("cannot create {}, which the next sync retries: {}", getPath(syncedLocation), e.toString());
        }
    }

    private Path getPath(long markedLocation) {
        return directory.resolve(HexFormat.of().toHexDigits(markedLocation) + SUFFIX);
    }
}
