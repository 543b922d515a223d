package io.shardfence.storage.directory;

import io.shardfence.storage.segment.SegmentedLogStore;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds the disk space that a start needs, mainly for a new manifest of the state store. A node on a full disk
 * deletes it, so that it can start and free its own garbage. See journal/bugs/sector-4.md.
 */
public final class StartupReserve {
    private static final Logger LOG = LoggerFactory.getLogger(StartupReserve.class);
    private static final int PIECE_BYTES = 1 << 20;

    /** The file is created only if it takes less than this share of the free space. */
    private static final int FREE_SPACE_DIVISOR = 16;

    private final Path dataDirectory;
    private final Path path;

    public StartupReserve(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        path = dataDirectory.resolve("startup-reserve");
    }

    /** Returns the free space with which a start does not fail for lack of space. */
    public long getRequiredBytes() {
        File[] manifests = dataDirectory
                .resolve(DataDirectory.STATE_DIRECTORY)
                .toFile()
                .listFiles((directory, name) -> name.startsWith("MANIFEST-"));
        return 2 * PIECE_BYTES
                + Stream.ofNullable(manifests)
                        .flatMap(Stream::of)
                        .mapToLong(File::length)
                        .max()
                        .orElse(0);
    }

    /** Names the free space that a start waits for. The copy of an old log segment has no reserve, because only one start needs it. */
    public String describeRequiredSpace() {
        long copyBytes = SegmentedLogStore.getMaxConversionBytes(dataDirectory.resolve(DataDirectory.LOG_DIRECTORY));
        return getRequiredBytes() + " bytes are free"
                + (copyBytes == 0
                        ? ""
                        : ", and needs up to " + copyBytes + " more to convert the log of an earlier release");
    }

    /** A data directory that could not be created counts as being on the file system of its nearest ancestor. */
    public boolean isDiskTooFull() {
        File existing = dataDirectory.toAbsolutePath().toFile();
        while (!existing.exists()) {
            existing = existing.getParentFile();
        }
        return existing.getTotalSpace() > 0 && existing.getUsableSpace() < getRequiredBytes();
    }

    /** Creates or extends the file if the disk has the space. A failure only costs the reserve. */
    public void createFile() {
        long requiredBytes = getRequiredBytes();
        if (path.toFile().length() >= requiredBytes
                || dataDirectory.toFile().getUsableSpace() / FREE_SPACE_DIVISOR < requiredBytes) {
            return;
        }
        byte[] piece = new byte[PIECE_BYTES];
        try (OutputStream output = Files.newOutputStream(path)) {
            for (long byteCount = 0; byteCount < requiredBytes; byteCount += PIECE_BYTES) {
                // A compressing file system would store zeros without blocks.
                ThreadLocalRandom.current().nextBytes(piece);
                output.write(piece);
            }
        } catch (IOException e) {
            LOG.warn("cannot write {}: {}", path, e.toString());
        }
    }

    public void deleteFile() throws IOException {
        Files.deleteIfExists(path);
    }
}
