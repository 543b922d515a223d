package io.shardfence.storage.rocks.database;

import io.shardfence.config.DurableFiles;
import io.shardfence.storage.StorageException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hard links that keep the table files which a state store's manifest does not name, until a start has accepted its state. RocksDB opens a truncated
 * manifest as an older state and deletes the later files, before the node can compare that state with its log.
 */
public final class StartupLinks {
    private static final Logger LOG = LoggerFactory.getLogger(StartupLinks.class);

    private static final int OPEN_FILE_COUNT = 20;

    private final Path stateDirectory;
    private final Path linkDirectory;

    public StartupLinks(Path stateDirectory) {
        this.stateDirectory = stateDirectory;
        linkDirectory = stateDirectory.resolve("startup-links");
    }

    /** Must precede the opening of the store. It first restores the files that a failed start deleted. */
    public void createLinks() {
        try {
            linkTables(listTableNames(linkDirectory), linkDirectory, stateDirectory);
            linkTables(listUnnamedTables(), stateDirectory, linkDirectory);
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

    /** Reading the manifest takes a third of the CPU time of a link for each file, and writes nothing. */
    private Set<String> listUnnamedTables() {
        Set<String> names = new HashSet<>(listTableNames(stateDirectory));
        if (names.isEmpty()) {
            return names;
        }
        try (RocksInstance instance = new RocksInstance(stateDirectory)) {
            Options options = instance.getOptions()
                    .setMaxOpenFiles(OPEN_FILE_COUNT)
                    .setSkipStatsUpdateOnDbOpen(true)
                    .setParanoidChecks(false);
            try (RocksDB database = RocksDB.openReadOnly(options, stateDirectory.toString())) {
                database.getLiveFilesMetaData().forEach(file -> names.remove(new File(file.fileName()).getName()));
            }
        } catch (RocksDBException e) {
            // The store's own opening reports it.
            LOG.debug("linking all table files, because the manifest of {} is unreadable", stateDirectory, e);
        }
        return names;
    }

    private static void linkTables(Collection<String> names, Path source, Path target) throws IOException {
        for (String name : names) {
            if (Files.notExists(target.resolve(name))) {
                Files.createLink(Files.createDirectories(target).resolve(name), source.resolve(name));
            }
        }
    }
}
