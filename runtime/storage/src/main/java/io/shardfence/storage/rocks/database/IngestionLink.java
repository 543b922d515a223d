package io.shardfence.storage.rocks.database;

import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.env.KeyRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.LoggerFactory;

/**
 * The hard link through which RocksDB ingests a table file, and which it removes if that succeeds. If the manifest's sync fails,
 * RocksDB deletes its own link, although the manifest may name it. This one must then stay until a later manifest is durable.
 */
public record IngestionLink(Path directory, Path path) {
    static IngestionLink forDirectory(Path directory) {
        return new IngestionLink(directory, directory.resolve("ingestion.link"));
    }

    public void createLink(Path table) throws IOException {
        deleteLink();
        Files.createLink(path, table);
    }

    public void deleteLink() throws IOException {
        Files.deleteIfExists(path);
    }

    /** Links the file back if the manifest names it. Call it before the database opens, and so begins to compact. */
    void restoreMissingTable(Options options, Function<Path, Optional<KeyRange>> rangeReader)
            throws RocksDBException, IOException {
        if (!Files.isRegularFile(path)) {
            return;
        }
        long byteCount = Files.size(path);
        try (RocksDB database = RocksDB.openReadOnly(options, directory.toString())) {
            for (LiveTable table :
                    database.getLiveFilesMetaData().stream().map(LiveTable::new).toList()) {
                // RocksDB also compares the file's unique id with the manifest's, whenever it opens the file.
                if (Files.notExists(table.path())
                        && table.byteCount() == byteCount
                        && rangeReader.apply(path).equals(Optional.of(table.range()))) {
                    LoggerFactory.getLogger(IngestionLink.class)
                            .warn("restoring {}, which a failed ingestion deleted", table.path());
                    Files.createLink(table.path(), path);
                }
            }
        }
        DurableFiles.syncDirectory(directory);
        deleteLink();
    }
}
