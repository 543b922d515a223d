package io.shardfence.storage.rocks;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.rocks.database.ManifestCheck;
import io.shardfence.storage.rocks.database.RocksInstance;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a state store that may be damaged, and changes no file. */
public final class DamagedStateReader {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedStateReader.class);
    private static final int OPEN_FILE_COUNT = 64;

    private DamagedStateReader() {}

    /** Returns the values of {@code range} up to the first damage. No range deletion may cover it. */
    public static Map<ByteString, ByteString> readValues(Path directory, KeyRange range) {
        Map<ByteString, ByteString> values = new HashMap<>();
        try (RocksInstance instance = new RocksInstance(directory);
                RocksDB database = openDatabase(instance, directory);
                RocksIterator iterator = database.newIterator()) {
            iterator.seek(range.start());
            for (; iterator.isValid() && Arrays.compareUnsigned(iterator.key(), range.end()) < 0; iterator.next()) {
                values.put(ByteString.copyFrom(iterator.key()), ByteString.copyFrom(iterator.value()));
            }
        } catch (RocksDBException e) {
            LOG.info("cannot open {}: {}", directory, e.getMessage());
        }
        return values;
    }

    /** Reads every block, and returns whether none is damaged. */
    public static boolean isIntact(Path directory) {
        try (RocksInstance instance = new RocksInstance(directory);
                RocksDB database = openDatabase(instance, directory)) {
            ManifestCheck.checkManifest(directory);
            database.verifyChecksum();
            return true;
        } catch (RocksDBException | StorageException e) {
            return false;
        }
    }

    private static RocksDB openDatabase(RocksInstance instance, Path directory) throws RocksDBException {
        return RocksDB.openReadOnly(
                instance.getOptions()
                        .setCreateIfMissing(false)
                        .setParanoidChecks(false)
                        .setSkipStatsUpdateOnDbOpen(true)
                        .setMaxOpenFiles(OPEN_FILE_COUNT),
                directory.toString());
    }
}
