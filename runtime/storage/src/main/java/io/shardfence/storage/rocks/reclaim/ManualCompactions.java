package io.shardfence.storage.rocks.reclaim;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.BackgroundErrors;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.monitor.BackgroundMonitor;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** The compactions that the store starts itself. Each call blocks until its compaction has ended. Thread-safe. */
public final class ManualCompactions {
    private final StateDatabase database;
    private final BackgroundErrors errors;
    private final BackgroundMonitor monitor;
    private final CompactRangeOptions rangeOptions;
    private final CompactRangeOptions deferrableOptions;

    public ManualCompactions(StateDatabase database, BackgroundErrors errors, BackgroundMonitor monitor) {
        this.database = database;
        this.errors = errors;
        this.monitor = monitor;
        rangeOptions = createRangeOptions(database);
        deferrableOptions = createRangeOptions(database);
    }

    private static CompactRangeOptions createRangeOptions(StateDatabase database) {
        return database.instance
                .registerResource(new CompactRangeOptions())
                .setAllowWriteStall(true)
                .setMaxSubcompactions(StateDatabase.COMPACTION_THREAD_COUNT)
                // The last level can hold tombstones, and versions that a closed snapshot needed.
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
    }

    /** Merges {@code range} from the memtable down to the last level, and returns whether that succeeded. */
    public boolean compactRange(KeyRange range) throws RocksDBException {
        return runCompaction(range, rangeOptions);
    }

    /** Like {@link #compactRange}, but {@link #updateCancellation} can end it early. */
    boolean compactUnlessDeferred(KeyRange range) throws RocksDBException {
        updateCancellation();
        return runCompaction(range, deferrableOptions);
    }

    boolean isDeferred() {
        return database.moves.isActive() && !monitor.isSpaceLow();
    }

    /** Must run periodically, so that a long compaction does not reach into the next moves. */
    public void updateCancellation() {
        deferrableOptions.setCanceled(isDeferred());
    }

    private boolean runCompaction(KeyRange range, CompactRangeOptions options) throws RocksDBException {
        monitor.beginReclaiming();
        try {
            database.rocks.compactRange(database.rocks.getDefaultColumnFamily(), range.start(), range.end(), options);
            return true;
        } catch (RocksDBException e) {
            handleError(e);
            return false;
        } finally {
            monitor.endReclaiming();
        }
    }

    /**
     * Rewrites adjacent {@code tables} of one level into files of {@code fileBytes} in that level. Returns the count of new files,
     * which is 0 if another compaction has taken one of them, or the count of {@code tables} after an error.
     */
    int rewriteTables(List<LiveTable> tables, long fileBytes) throws RocksDBException {
        try (CompactionOptions options = new CompactionOptions()) {
            // This value selects the level's own codec.
            options.setCompression(CompressionType.DISABLE_COMPRESSION_OPTION).setOutputFileSizeLimit(fileBytes);
            List<String> paths =
                    tables.stream().map(table -> table.path().toString()).toList();
            List<String> outputs = new ArrayList<>();
            database.manifestMarker.runRemovingEdit(
                    database.rocks,
                    () -> outputs.addAll(database.rocks.compactFiles(
                            options, paths, tables.get(0).level(), 0, null)));
            return outputs.size();
        } catch (RocksDBException e) {
            return handleError(e) ? tables.size() : 0;
        }
    }

    /** Returns false if RocksDB only declined the compaction, as it does after a conflict and during a shutdown. */
    private boolean handleError(RocksDBException error) throws RocksDBException {
        boolean failed =
                StateDatabase.hasCode(error, Status.Code.IOError) || StateDatabase.isCorruption(error.getStatus());
        if (failed) {
            errors.handleError(error);
        }
        return failed;
    }
}
