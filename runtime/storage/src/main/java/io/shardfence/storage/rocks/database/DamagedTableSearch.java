package io.shardfence.storage.rocks.database;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Finds the table files behind a corruption error that names no file. RocksDB reports damage in a file's properties in that
 * way, because it parses them before it checks their checksum. Any thread may call it. See journal/bugs/witness-1.md.
 */
final class DamagedTableSearch {
    private Set<String> damagedFileNames = Set.of();

    /** Opens every file of {@code liveFiles}, unless one that an earlier search found is still among them. */
    synchronized Set<String> findFileNames(RocksDB database, List<LiveFileMetaData> liveFiles) {
        if (liveFiles.stream().map(LiveFileMetaData::fileName).noneMatch(damagedFileNames::contains)) {
            try (Options options =
                    new Options().setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true))) {
                damagedFileNames = selectNames(liveFiles, file -> failsToOpen(file, options));
            }
            if (damagedFileNames.isEmpty()) {
                damagedFileNames = selectNames(liveFiles, file -> failsToRead(database, file));
            }
        }
        return damagedFileNames;
    }

    private static Set<String> selectNames(List<LiveFileMetaData> files, Predicate<LiveFileMetaData> filter) {
        return files.stream().filter(filter).map(LiveFileMetaData::fileName).collect(Collectors.toUnmodifiableSet());
    }

    /** No checksum covers the sequence number of an ingested file. Only the database compares it, with its manifest. */
    private static boolean failsToRead(RocksDB database, LiveFileMetaData file) {
        try {
            database.get(file.smallestKey());
            database.get(file.largestKey());
            return false;
        } catch (RocksDBException e) {
            return StateDatabase.isCorruption(e.getStatus());
        }
    }

    /** A file that a compaction has deleted meanwhile fails with another code. */
    private static boolean failsToOpen(LiveFileMetaData file, Options options) {
        try (SstFileReader reader = new SstFileReader(options)) {
            reader.open(Path.of(file.path(), file.fileName()).toString());
            return false;
        } catch (RocksDBException e) {
            return StateDatabase.isCorruption(e.getStatus());
        }
    }
}
