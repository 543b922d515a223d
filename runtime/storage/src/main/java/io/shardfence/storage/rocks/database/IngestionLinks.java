package io.shardfence.storage.rocks.database;

import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StateStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.LoggerFactory;

/**
 * The hard links through which RocksDB ingests table files, and which it removes if that succeeds. If the manifest's sync fails,
 * RocksDB deletes its own links, although the manifest may name them. These must then stay until a later manifest is durable.
 */
public record IngestionLinks(Path directory) {
    public void createLinks(List<Path> tables) throws IOException {
        if (tables.size() > StateStore.MAX_INGESTED_FILE_COUNT) {
            throw new IllegalArgumentException(
                    "expected at most " + StateStore.MAX_INGESTED_FILE_COUNT + " files, but got " + tables.size());
        }
        deleteLinks();
        for (int index = 0; index < tables.size(); index++) {
            Files.createLink(getPath(index), tables.get(index));
        }
    }

    public List<String> listPaths(int fileCount) {
        return IntStream.range(0, fileCount)
                .mapToObj(index -> getPath(index).toString())
                .toList();
    }

    public void deleteLinks() throws IOException {
        for (int index = 0; index < StateStore.MAX_INGESTED_FILE_COUNT; index++) {
            Files.deleteIfExists(getPath(index));
        }
    }

    /** Links each file back that the manifest names. Call it before the database opens, and so begins to compact. */
    void restoreMissingTables(Options options, Function<Path, Optional<KeyRange>> rangeReader)
            throws RocksDBException, IOException {
        List<Path> links = IntStream.range(0, StateStore.MAX_INGESTED_FILE_COUNT)
                .mapToObj(this::getPath)
                .filter(Files::isRegularFile)
                .toList();
        if (links.isEmpty()) {
            return;
        }
        try (RocksDB database = RocksDB.openReadOnly(options, directory.toString())) {
            for (LiveTable table :
                    database.getLiveFilesMetaData().stream().map(LiveTable::new).toList()) {
                for (Path link : links) {
                    // RocksDB also compares the file's unique id with the manifest's, whenever it opens the file.
                    if (table.byteCount() == Files.size(link)
                            && Files.notExists(table.path())
                            && rangeReader.apply(link).equals(Optional.of(table.range()))) {
                        LoggerFactory.getLogger(IngestionLinks.class)
                                .warn("restoring {}, which a failed ingestion deleted", table.path());
                        Files.createLink(table.path(), link);
                    }
                }
            }
        }
        DurableFiles.syncDirectory(directory);
        deleteLinks();
    }

    private Path getPath(int index) {
        return directory.resolve(index == 0 ? "ingestion.link" : "ingestion.link." + index);
    }
}
