package io.shardfence.storage.directory;

import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.env.DamagedStores;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.DamagedStateReader;
import io.shardfence.storage.segment.DamagedLogReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Replaces the log and the state store of a data directory by empty ones. A running node only makes the request, by creating
 * a subdirectory. Its next start moves both stores there, so no crash leaves one of them in use without the other.
 */
public final class ReplacedStores {
    private static final String KEEP_REQUEST = "damaged.moving";
    private static final String DELETE_REQUEST = "discarded.moving";
    private static final String UNASSIGNED_REQUEST = "unassigned.moving";
    private static final String RESTORE_REQUEST = "damaged.restoring";
    private static final String KEEP_MARKER = "keep";
    private static final DateTimeFormatter ARCHIVE_NAME = DateTimeFormatter.ofPattern(
                    "'damaged-'yyyyMMdd'T'HHmmss'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);
    private static final List<String> STORE_NAMES = List.of(DataDirectory.LOG_DIRECTORY, DataDirectory.STATE_DIRECTORY);

    private final Path directory;
    private final Path keptPath;
    private final Path discardedPath;
    private final Path deletingPath;
    private final LongSupplier freeBytes;

    ReplacedStores(Path directory) {
        this(directory, directory.toFile()::getUsableSpace);
    }

    ReplacedStores(Path directory, LongSupplier freeBytes) {
        this.directory = directory;
        this.freeBytes = freeBytes;
        keptPath = directory.resolve("damaged");
        discardedPath = directory.resolve("discarded");
        deletingPath = directory.resolve("discarded.deleting");
    }

    public Path getKeptPath() {
        return keptPath;
    }

    public boolean hasKeptStores() {
        return Files.exists(keptPath);
    }

    /** {@code keepsStores} requires that {@link #hasKeptStores} is false. */
    public void requestReplacement(boolean keepsStores) throws IOException {
        DurableFiles.createDirectories(directory.resolve(keepsStores ? KEEP_REQUEST : DELETE_REQUEST));
    }

    /** The next start deletes the present stores, and counts that as no damage. On a full disk the reserve makes room for the request. */
    public void requestDeletion() throws IOException {
        new StartupReserve(directory).deleteFile();
        DurableFiles.createDirectories(directory.resolve(UNASSIGNED_REQUEST));
    }

    /** The next start deletes the present stores, and runs on the kept ones. */
    public void requestRestoration() throws IOException {
        renameIfPresent(keptPath, directory.resolve(RESTORE_REQUEST));
    }

    public DamagedStores.Records readKeptRecords(KeyRange stateRange) {
        DamagedLogReader log = DamagedLogReader.readLog(keptPath.resolve(DataDirectory.LOG_DIRECTORY));
        return new DamagedStores.Records(
                log.getMetadata(),
                log.getLogEnds(),
                DamagedStateReader.readValues(keptPath.resolve(DataDirectory.STATE_DIRECTORY), stateRange));
    }

    /** Reads both stores completely. */
    public boolean areKeptStoresIntact() {
        return DamagedLogReader.isIntact(keptPath.resolve(DataDirectory.LOG_DIRECTORY))
                && DamagedStateReader.isIntact(keptPath.resolve(DataDirectory.STATE_DIRECTORY));
    }

    /** It does nothing if an operator has taken the kept stores away. */
    public void preventDeletion() throws IOException {
        if (hasKeptStores()) {
            DurableFiles.createDirectories(keptPath.resolve(KEEP_MARKER));
        }
    }

    public boolean isDeletionPrevented() {
        return Files.exists(keptPath.resolve(KEEP_MARKER));
    }

    /** Moves the kept stores to a directory that no node uses, and returns it. */
    public Path archiveKeptStores() throws IOException {
        return archiveStores(keptPath);
    }

    /** As {@link #archiveKeptStores}, if there are discarded stores. */
    public synchronized Optional<Path> archiveDiscardedStores() throws IOException {
        return Files.exists(discardedPath) ? Optional.of(archiveStores(discardedPath)) : Optional.empty();
    }

    public synchronized void discardKeptStores() throws IOException {
        renameIfPresent(keptPath, chooseDiscardedPath());
        deleteDiscardedStoresIfSpaceIsShort();
    }

    /** It renames them first, because the rebuild of another replica may add its rows while the files are deleted. */
    public synchronized void deleteDiscardedStores() throws IOException {
        DurableFiles.deleteDirectory(deletingPath);
        renameIfPresent(discardedPath, deletingPath);
        DurableFiles.deleteDirectory(deletingPath);
    }

    /** Must precede the opening of the stores. Returns whether it has replaced them. */
    boolean completeRequests() throws IOException {
        boolean replacesStores =
                Files.exists(directory.resolve(KEEP_REQUEST)) || Files.exists(directory.resolve(DELETE_REQUEST));
        DurableFiles.deleteDirectory(deletingPath);
        moveStores(directory.resolve(UNASSIGNED_REQUEST), deletingPath);
        DurableFiles.deleteDirectory(deletingPath);
        restoreStores(directory.resolve(RESTORE_REQUEST));
        moveStores(directory.resolve(KEEP_REQUEST), keptPath);
        moveStores(directory.resolve(DELETE_REQUEST), chooseDiscardedPath());
        if (replacesStores) {
            deleteDiscardedStoresIfSpaceIsShort();
        }
        return replacesStores;
    }

    /** Earlier stores that still await their comparison may have a row that the later ones lack, so those go into a subdirectory. */
    private Path chooseDiscardedPath() {
        Path path = discardedPath;
        for (int index = 1; Files.exists(path); index++) {
            path = discardedPath.resolve(Integer.toString(index));
        }
        return path;
    }

    /**
     * The rebuild after a replacement needs the size of the stores again, and must not make the disk look full to the coordinator.
     * No other start needs that space. See journal/bugs/voters-1.md.
     */
    private void deleteDiscardedStoresIfSpaceIsShort() throws IOException {
        if (!Files.isDirectory(discardedPath)) {
            return;
        }
        long byteCount;
        try (Stream<Path> paths = Files.walk(discardedPath)) {
            byteCount = paths.mapToLong(path -> path.toFile().length()).sum();
        }
        if (freeBytes.getAsLong() < 2 * byteCount) {
            deleteDiscardedStores();
        }
    }

    private Path archiveStores(Path stores) throws IOException {
        // Two shards can have their rows archived within one second.
        Path archive = Stream.iterate(Instant.now(), time -> time.plusSeconds(1))
                .map(time -> directory.resolve(ARCHIVE_NAME.format(time)))
                .filter(path -> !Files.exists(path))
                .findFirst()
                .orElseThrow();
        renameIfPresent(stores, archive);
        return archive;
    }

    private void restoreStores(Path request) throws IOException {
        for (String name : STORE_NAMES) {
            if (Files.exists(request.resolve(name))) {
                DurableFiles.deleteDirectory(directory.resolve(name));
                renameIfPresent(request.resolve(name), directory.resolve(name));
                DurableFiles.syncDirectory(request);
            }
        }
        DurableFiles.deleteDirectory(request);
    }

    private void moveStores(Path request, Path target) throws IOException {
        if (Files.exists(request)) {
            for (String name : STORE_NAMES) {
                renameIfPresent(directory.resolve(name), request.resolve(name));
            }
            DurableFiles.syncDirectory(request);
            renameIfPresent(request, target);
        }
    }

    private void renameIfPresent(Path source, Path target) throws IOException {
        if (Files.exists(source)) {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncDirectory(directory);
        }
    }
}
