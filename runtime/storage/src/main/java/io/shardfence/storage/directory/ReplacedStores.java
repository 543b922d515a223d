package io.shardfence.storage.directory;

import io.shardfence.config.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * Replaces the log and the state store of a data directory by empty ones. A running node only makes the request, by creating
 * a subdirectory. Its next start moves both stores there, so no crash leaves one of them in use without the other.
 */
public final class ReplacedStores {
    private static final String KEEP_REQUEST = "damaged.moving";
    private static final String DELETE_REQUEST = "discarded.moving";

    private final Path directory;
    private final List<String> storeNames;
    private final Path keptPath;
    private final Path discardedPath;

    ReplacedStores(Path directory, List<String> storeNames) {
        this.directory = directory;
        this.storeNames = storeNames;
        keptPath = directory.resolve("damaged");
        discardedPath = directory.resolve("discarded");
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

    public void deleteKeptStores() throws IOException {
        renameIfPresent(keptPath, discardedPath);
        DurableFiles.deleteDirectory(discardedPath);
    }

    /** Must precede the opening of the stores. */
    void completeRequests() throws IOException {
        DurableFiles.deleteDirectory(discardedPath);
        moveStores(directory.resolve(KEEP_REQUEST), keptPath);
        moveStores(directory.resolve(DELETE_REQUEST), discardedPath);
        DurableFiles.deleteDirectory(discardedPath);
    }

    private void moveStores(Path request, Path target) throws IOException {
        if (Files.exists(request)) {
            for (String name : storeNames) {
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
