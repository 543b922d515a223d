package io.shardfence.storage.rocks;

import java.io.File;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.LoggerFactory;

/**
 * Reserves disk space for a second copy of the table files. A universal compaction may rewrite all of them before it
 * deletes any, and RocksDB starts it without checking the free space, also after each restart.
 */
final class DiskSpaceGuard {
    /** For the log and the flushes that are in progress when load is first refused. */
    private static final long MARGIN_BYTES = 1L << 30;
    /** The margin on a small disk is only this fraction of its size. */
    private static final double MAX_MARGIN_FRACTION = 0.1;
    /** A full compaction is worth its cost if more than this fraction of the table bytes is newer than the last one. */
    private static final double MIN_UNMERGED_FRACTION = 0.1;

    private static final long DEFAULT_PERIODIC_COMPACTION_S =
            Duration.ofDays(30).toSeconds();

    private enum Mode {
        NORMAL,
        /** Load is refused, and a full compaction starts, which drops old versions. This mode lasts one sample. */
        RECLAIMING,
        /** Load is refused. */
        NEARLY_FULL,
        /** Load is refused, and compactions are disabled because they might not fit. */
        COMPACTIONS_DISABLED
    }

    private final File directory;
    private Mode mode = Mode.NORMAL;

    /** Must precede the opening of the database with {@code options}, which may start a compaction at once. */
    DiskSpaceGuard(File directory, Options options) {
        this.directory = directory;
        if (directory.getUsableSpace() < sumTableFileBytes()) {
            enterMode(Mode.COMPACTIONS_DISABLED);
            options.setDisableAutoCompactions(true);
        }
    }

    boolean isNearlyFull() {
        return mode != Mode.NORMAL;
    }

    /** Samples the free space, and adapts the compactions of {@code database} to it. */
    void checkFreeSpace(RocksDB database) throws RocksDBException {
        Mode newMode = selectMode(database);
        if (newMode != mode) {
            database.setOptions(MutableColumnFamilyOptions.builder()
                    .setDisableAutoCompactions(newMode == Mode.COMPACTIONS_DISABLED)
                    // compactRange would flush the memtable between two checkpoints.
                    .setPeriodicCompactionSeconds(newMode == Mode.RECLAIMING ? 1 : DEFAULT_PERIODIC_COMPACTION_S)
                    .build());
            enterMode(newMode);
        }
    }

    private Mode selectMode(RocksDB database) throws RocksDBException {
        long marginBytes = Math.min(MARGIN_BYTES, (long) (MAX_MARGIN_FRACTION * directory.getTotalSpace()));
        if (directory.getUsableSpace() - database.getLongProperty("rocksdb.live-sst-files-size") >= marginBytes) {
            return Mode.NORMAL;
        }
        // Table files that are not live count as free: a running compaction's output, or a finished one's input.
        long capacityBytes = sumTableFileBytes() + directory.getUsableSpace();
        ColumnFamilyMetaData liveFiles = database.getColumnFamilyMetaData();
        long spareBytes = capacityBytes - 2 * liveFiles.size();
        if (spareBytes >= marginBytes) {
            return Mode.NORMAL;
        } else if (spareBytes < 0) {
            return Mode.COMPACTIONS_DISABLED;
        }
        List<LevelMetaData> levels = liveFiles.levels();
        long unmergedBytes = liveFiles.size() - levels.get(levels.size() - 1).size();
        boolean reclaims = mode != Mode.RECLAIMING
                && database.getLongProperty("rocksdb.num-running-compactions") == 0
                && spareBytes >= marginBytes / 4
                && unmergedBytes > MIN_UNMERGED_FRACTION * liveFiles.size();
        return reclaims ? Mode.RECLAIMING : Mode.NEARLY_FULL;
    }

    private void enterMode(Mode newMode) {
        if (mode == Mode.NORMAL) {
            LoggerFactory.getLogger(RocksStateStore.class)
                    .warn(
                            "the disk of {} has only {} MiB free, and a compaction may need {} MiB; new load is refused",
                            directory,
                            directory.getUsableSpace() >> 20,
                            sumTableFileBytes() >> 20);
        }
        mode = newMode;
    }

    private long sumTableFileBytes() {
        File[] files = directory.listFiles((parent, name) -> name.endsWith(".sst"));
        return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
    }
}
