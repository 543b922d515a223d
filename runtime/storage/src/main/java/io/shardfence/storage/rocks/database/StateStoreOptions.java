package io.shardfence.storage.rocks.database;

import java.time.Duration;

/**
 * The settings of a {@code RocksStateStore}.
 *
 * @param memoryBudgetBytes covers committed batches that wait, memtables, indexes, filters and the block cache
 * @param partitionsTables whether each table prefix gets files of its own, which suits only keys with few such prefixes
 * @param erasurePeriod deleted and overwritten values leave the table files after this time, or at worst after four times as long
 */
public record StateStoreOptions(long memoryBudgetBytes, boolean partitionsTables, Duration erasurePeriod) {
    private static final Duration DEFAULT_ERASURE_PERIOD = Duration.ofDays(7);

    public StateStoreOptions(long memoryBudgetBytes, boolean partitionsTables) {
        this(memoryBudgetBytes, partitionsTables, DEFAULT_ERASURE_PERIOD);
    }
}
