package io.shardfence.fakes;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** What a crash can leave of a state store: its durable image, any later batch, and ingestions ahead of their batch. */
final class StateHistory {
    /** RocksDB flushes by itself, so only this many batches are not durable. */
    private static final int MAX_UNSYNCED_BATCH_COUNT = 32;

    private final List<Batch> unsyncedBatches = new ArrayList<>();
    private final List<EarlyIngestion> ingestions = new ArrayList<>();
    private StateImage durableImage = StateImage.EMPTY;
    private long lastBatchNumber;
    private long ingestionCount;
    private long durableIngestionCount;

    void copyFrom(StateHistory source) {
        unsyncedBatches.clear();
        ingestions.clear();
        unsyncedBatches.addAll(source.unsyncedBatches);
        ingestions.addAll(source.ingestions);
        durableImage = source.durableImage;
        lastBatchNumber = source.lastBatchNumber;
        ingestionCount = source.ingestionCount;
        durableIngestionCount = source.durableIngestionCount;
    }

    StateImage getDurableImage() {
        return durableImage;
    }

    long getLastBatchNumber() {
        return lastBatchNumber;
    }

    void addBatch(StateImage image) {
        unsyncedBatches.add(new Batch(++lastBatchNumber, image));
        persistBatches(lastBatchNumber - MAX_UNSYNCED_BATCH_COUNT);
    }

    /** {@code rangeEmpty} tells that all earlier rows of the table's range have been deleted, perhaps not durably. */
    void addIngestion(StateImage table, boolean rangeEmpty) {
        ingestions.add(new EarlyIngestion(lastBatchNumber + 1, table, rangeEmpty));
        ingestionCount++;
    }

    long getIngestionCount() {
        return ingestionCount;
    }

    /** Makes the first {@code count} ingestions durable, without their batches. */
    void persistIngestions(long count) {
        durableIngestionCount = Math.max(durableIngestionCount, count);
    }

    void persistBatches(long batchNumber) {
        while (!unsyncedBatches.isEmpty() && unsyncedBatches.get(0).number() <= batchNumber) {
            durableImage = unsyncedBatches.remove(0).image();
        }
        ingestions.removeIf(ingestion -> ingestion.batchNumber() <= batchNumber);
    }

    void recover(RandomGenerator random) {
        if (!unsyncedBatches.isEmpty() && random.nextBoolean()) {
            persistBatches(lastBatchNumber - random.nextInt(unsyncedBatches.size()));
        }
        int unsyncedCount = (int) Math.min(ingestions.size(), ingestionCount - durableIngestionCount);
        int lostCount = unsyncedCount == 0 ? 0 : random.nextInt(unsyncedCount + 1);
        for (EarlyIngestion ingestion : ingestions.subList(0, ingestions.size() - lostCount)) {
            if (ingestion.rangeEmpty() && random.nextBoolean()) {
                durableImage = durableImage.deleteRange(ingestion.table().getRange());
            }
            durableImage = durableImage.putAll(ingestion.table());
        }
        unsyncedBatches.clear();
        ingestions.clear();
    }

    private record Batch(long number, StateImage image) {}

    private record EarlyIngestion(long batchNumber, StateImage table, boolean rangeEmpty) {}
}
