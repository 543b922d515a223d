package io.shardfence.server.migration;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.directory.DataDirectory;
import io.shardfence.storage.directory.DirectoryFormat;
import io.shardfence.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts a data directory of an older format in place, before its node starts. Each step finds in the data itself what
 * remains to be done, so a migration that was killed continues. See journal/decisions/migration.md.
 */
public final class Migration {
    private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
    private static final int PAGE_BYTES = 16 << 20;
    /** The node serves nobody yet. */
    private static final long UNLIMITED_BYTES_PER_SECOND = 4L << 30;

    /** At its present rate the migration would take at least this long to fill the disk. */
    private static final Duration MIN_DISK_FILL_TIME = Duration.ofSeconds(12);

    private Migration() {}

    public static void migrateIfNeeded(DataDirectory directory) {
        if (!directory.needsMigration()) {
            return;
        }
        long startNs = System.nanoTime();
        MigrationCheck.checkRequirements(directory);
        if (directory.getFormat().isBefore(DirectoryFormat.VERSION_3)) {
            migrateToFormat3(directory);
        }
        // The current format reads the rows, log entries and table files of formats 3 to 7 as they are.
        directory.setFormat(DirectoryFormat.CURRENT);
        LOG.info("migrated the data directory in {} ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
    }

    private static void migrateToFormat3(DataDirectory directory) {
        LOG.info("migrating the data directory to format 3; this reads every row, and continues after a restart");
        directory.setFormat(DirectoryFormat.MIGRATING_TO_3);
        CallbackQueue callbacks = new CallbackQueue();
        // Opening the state store also loads RocksDB's native library, which the conversion of the log needs.
        try (RocksStateStore store = directory.openStateStore(callbacks)) {
            store.setBackgroundRate(UNLIMITED_BYTES_PER_SECOND);
            LogConversion.convertLog(directory, callbacks);
            migrateState(
                    store,
                    new Pager(PAGE_BYTES, () -> callbacks.waitForCallback(store::flush), () -> waitForSpace(store)));
        } catch (IOException e) {
            throw new StorageException("cannot convert " + directory.getLogDirectory(), e);
        }
        directory.setFormat(DirectoryFormat.VERSION_3);
    }

    /**
     * Limits the write rate by the free space, because the store frees a page's old copy only seconds later. Compaction
     * goes first where space is short: each page adds to what its next step must hold twice.
     */
    private static void waitForSpace(StateStore store) {
        DiskUsage usage;
        do {
            long pageCount = Math.max(1, store.getDiskUsage().freeBytes() / PAGE_BYTES);
            LockSupport.parkNanos(MIN_DISK_FILL_TIME.dividedBy(pageCount).toNanos());
            usage = store.getDiskUsage();
        } while (usage.compactionDebtBytes() > usage.freeBytes());
    }

    static void migrateState(StateStore store, Pager pager) {
        GenerationRemoval generations = new GenerationRemoval(store, pager);
        generations.deleteGroupsWithoutCheckpoint();
        for (int group : generations.listGroups()) {
            LOG.info("migrating group {}", Groups.formatName(group));
            generations.moveToGenerationZero(group);
            if (group != Groups.COORDINATOR) {
                ShardConversion.convertShard(store, group, pager);
            }
        }
        pager.flush();
    }
}
