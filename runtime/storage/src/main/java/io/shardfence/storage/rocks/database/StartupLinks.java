package io.shardfence.storage.rocks.database;

import io.shardfence.config.DurableFiles;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hard links that keep the table files of a state store until a start has accepted its state. RocksDB opens a truncated
 * manifest as an older state and deletes the later files, before the node can compare that state with its log.
 */
public final class StartupLinks {
    private static final Logger LOG = LoggerFactory.getLogger(StartupLinks.class);

    private final Path stateDirectory;
    private final Path linkDirectory;

    public StartupLinks(Path stateDirectory) {
        this.stateDirectory = stateDirectory;
        linkDirectory = stateDirectory.resolve("startup-links");
    }

    /** Must precede the opening of the store. It first restores the files that a failed start deleted. */
    public void createLinks() {
        try {
            linkTables(linkDirectory, stateDirectory);
            linkTables(stateDirectory, linkDirectory);
        } catch (IOException e) {
            // A full disk must not prevent the start that frees it.
            LOG.warn("cannot link the table files in {}: {}", linkDirectory, e.toString());
        }
    }

    public void deleteLinks() {
        try {
            DurableFiles.deleteDirectory(linkDirectory);
        } catch (IOException e) {
            throw new StorageException("cannot delete " + linkDirectory, e);
        }
    }

    static List<String> listTableNames(Path directory) {
        return Stream.ofNullable(directory.toFile().list())
                .flatMap(Stream::of)
                .filter(name -> name.endsWith(".sst"))
                .toList();
    }

    private static void linkTables(Path source, Path target) throws IOException {
        for (String name : listTableNames(source)) {
            if (Files.notExists(target.resolve(name))) {
                Files.createLink(Files.createDirectories(target).resolve(name), source.resolve(name));
            }
        }
    }
}
