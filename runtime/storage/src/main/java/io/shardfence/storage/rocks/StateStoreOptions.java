package io.shardfence.storage.rocks;

/**
 * The settings of a {@link RocksStateStore}.
 *
 * @param memoryBudgetBytes covers committed batches that wait, memtables, indexes, filters and the block cache
 * @param partitionsTables whether each table prefix gets files of its own, which suits only keys with few such prefixes
 */
public record StateStoreOptions(long memoryBudgetBytes, boolean partitionsTables) {}
