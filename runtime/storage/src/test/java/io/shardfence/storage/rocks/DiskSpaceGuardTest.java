package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** The database holds two versions of one 2 MiB row, on a disk whose size the test sets. */
@Timeout(300)
class DiskSpaceGuardTest {
    private static final int MIB = 1 << 20;

    @TempDir
    private Path directory;

    private long diskBytes = 100 * MIB;
    private RocksInstance instance;
    private RocksDB database;
    private DiskSpaceGuard guard;

    @BeforeEach
    void writeTableFiles() throws RocksDBException {
        openDatabase();
        for (int version = 0; version < 2; version++) {
            database.put(
                    instance.registerResource(new WriteOptions()).setDisableWAL(true), new byte[1], new byte[2 * MIB]);
            database.flush(instance.registerResource(new FlushOptions()));
        }
    }

    @AfterEach
    void closeDatabase() {
        instance.close();
    }

    @Test
    void loadIsRefusedWhileAFullCompactionStillFitsAndResumesAfterIt() throws Exception {
        long initialPeriodS = database.getOptions().periodicCompactionSeconds();
        diskBytes = 8 * MIB + MIB / 2;

        guard.checkFreeSpace(database);
        assertThat(guard.isNearlyFull()).isTrue();
        while (guard.isNearlyFull() || database.getColumnFamilyMetaData().fileCount() > 1) {
            Thread.sleep(10);
            guard.checkFreeSpace(database);
        }

        assertThat(database.getColumnFamilyMetaData().size()).isLessThan(3 * MIB);
        assertThat(database.getOptions().periodicCompactionSeconds()).isEqualTo(initialPeriodS);
    }

    @Test
    void outputOfARunningCompactionIsNotReservedTwice() throws IOException, RocksDBException {
        diskBytes = 10 * MIB;
        Files.write(directory.resolve("999999.sst"), new byte[3 * MIB]);

        guard.checkFreeSpace(database);

        assertThat(guard.isNearlyFull()).isFalse();
    }

    @Test
    void compactionsThatMayNotFitStayDisabledAcrossARestartUntilTheDiskGrows() throws RocksDBException {
        diskBytes = 7 * MIB;
        guard.checkFreeSpace(database);
        assertThat(database.getOptions().disableAutoCompactions()).isTrue();

        closeDatabase();
        openDatabase();
        assertThat(database.getOptions().disableAutoCompactions()).isTrue();
        assertThat(guard.isNearlyFull()).isTrue();

        diskBytes = 10 * MIB;
        guard.checkFreeSpace(database);
        assertThat(database.getOptions().disableAutoCompactions()).isFalse();
        assertThat(guard.isNearlyFull()).isFalse();
    }

    private void openDatabase() {
        instance = new RocksInstance(directory);
        RocksStateStore.configureOptions(instance, instance.registerResource(BackgroundMonitor.createRateLimiter()));
        guard = new DiskSpaceGuard(new SmallDiskDirectory(), instance.getOptions());
        database = instance.openDatabase();
    }

    @SuppressWarnings("serial")
    private final class SmallDiskDirectory extends File {
        SmallDiskDirectory() {
            super(directory.toString());
        }

        @Override
        public long getTotalSpace() {
            return diskBytes;
        }

        @Override
        public long getUsableSpace() {
            File[] tableFiles = listFiles((parent, name) -> name.endsWith(".sst"));
            return diskBytes - Arrays.stream(tableFiles).mapToLong(File::length).sum();
        }
    }
}
