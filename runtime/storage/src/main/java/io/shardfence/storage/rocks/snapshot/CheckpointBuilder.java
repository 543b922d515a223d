package io.shardfence.storage.rocks.snapshot;

import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreRecord;
import io.shardfence.storage.rocks.view.PreservedRows;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Writes a database with the store's files of one range. RocksDB's own checkpoint would link every file of the store on the writer
 * thread. See journal/decisions/dense-servers.md.
 */
final class CheckpointBuilder {
    private final StateDatabase database;
    private final String manifestName;
    private final int manifestByteCount;

    /** Runs on the writer thread, with empty memtables. The store deletes no file until {@link #writeCheckpoint} has ended. */
    CheckpointBuilder(StateDatabase database) throws RocksDBException {
        this.database = database;
        database.rocks.disableFileDeletions();
        try {
            RocksDB.LiveFiles files = database.rocks.getLiveFiles(false);
            manifestName = files.files.stream()
                    .filter(name -> name.startsWith("/MANIFEST-"))
                    .findFirst()
                    .orElseThrow()
                    .substring(1);
            manifestByteCount = Math.toIntExact(files.manifestFileSize);
        } catch (RocksDBException e) {
            database.rocks.enableFileDeletions();
            throw e;
        }
    }

    /** Any thread may call it, once. {@code directory} appears only when it is complete and durable. */
    void writeCheckpoint(Path directory, KeyRange range) throws RocksDBException, IOException {
        Path temporaryDirectory = directory.resolveSibling(directory.getFileName() + ".tmp");
        try {
            DurableFiles.deleteDirectory(temporaryDirectory);
            DurableFiles.createDirectories(temporaryDirectory);
            try (InputStream manifest = Files.newInputStream(database.directory.resolve(manifestName))) {
                Files.write(temporaryDirectory.resolve(manifestName), manifest.readNBytes(manifestByteCount));
            }
            Files.writeString(temporaryDirectory.resolve("CURRENT"), manifestName + "\n");
            for (LiveFileMetaData file : removeOtherRanges(temporaryDirectory, range)) {
                String name = file.fileName().substring(1);
                Files.createLink(temporaryDirectory.resolve(name), database.directory.resolve(name));
            }
            DurableFiles.syncDirectory(temporaryDirectory);
            Files.move(temporaryDirectory, directory);
            DurableFiles.syncDirectory(directory.resolveSibling(""));
        } finally {
            database.rocks.enableFileDeletions();
            DurableFiles.deleteDirectory(temporaryDirectory);
        }
    }

    /** Opens the manifest without any table file, which replaces it by a durable one. Returns the files that this one names. */
    private List<LiveFileMetaData> removeOtherRanges(Path directory, KeyRange range) throws RocksDBException {
        try (Options options = new Options(database.checkpointOptions)
                        .setParanoidChecks(false)
                        .setInfoLogLevel(InfoLogLevel.FATAL_LEVEL);
                RocksDB checkpoint = RocksDB.open(options, directory.toString())) {
            checkpoint.disableFileDeletions();
            byte[] recordEnd =
                    KeyRange.createClosed(StoreRecord.KEY, StoreRecord.KEY).end();
            checkpoint.deleteFilesInRanges(
                    checkpoint.getDefaultColumnFamily(),
                    List.of(recordEnd, range.start(), range.end(), PreservedRows.createFirstReservedKey()),
                    false);
            return checkpoint.getLiveFilesMetaData();
        }
    }
}
