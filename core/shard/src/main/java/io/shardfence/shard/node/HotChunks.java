package io.shardfence.shard.node;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkActivity;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Counts a sample of a shard's operations by chunk. */
final class HotChunks {
    /** A prime, so that a client's regular pattern of keys is sampled evenly. */
    private static final int SAMPLE_STRIDE = 13;
    /** A hot chunk is among the first of an interval, so later chunks may go uncounted. */
    private static final int MAX_COUNTED_CHUNK_COUNT = 1024;

    private static final int REPORTED_CHUNK_COUNT = 8;
    private static final long MIN_INTERVAL_MS = 500;

    /** Each eighth of a chunk is counted separately. */
    private static final int PART_BITS = 3;

    private final Int2ObjectLinkedOpenHashMap<ChunkCounts> sampleCounts = new Int2ObjectLinkedOpenHashMap<>(0);
    private int chunkCount;
    private List<ChunkActivity> hottest = List.of();
    private long intervalBeginMs;
    private int skippedCount;
    private long sampleCount;
    private long operationsPerSecond;

    private static final class ChunkCounts {
        final int[] byPart = new int[1 << PART_BITS];
        int total;
    }

    HotChunks(long nowMs) {
        intervalBeginMs = nowMs;
    }

    /** Returns whether the caller must pass the present operation to {@link #recordSample}. */
    boolean takeSample() {
        skippedCount = (skippedCount + 1) % SAMPLE_STRIDE;
        return skippedCount == 0;
    }

    void recordSample(ChunkSpace space, long position) {
        clearAfterSplit(space);
        int chunk = space.getChunk(position);
        sampleCount++;
        if (sampleCounts.size() < MAX_COUNTED_CHUNK_COUNT || sampleCounts.containsKey(chunk)) {
            ChunkCounts counts = sampleCounts.computeIfAbsent(chunk, unused -> new ChunkCounts());
            counts.total++;
            // The low half of this product is the position's offset in its chunk, as a fraction of 2^64.
            counts.byPart[(int) ((position * chunkCount) >>> (Long.SIZE - PART_BITS))]++;
        }
    }

    /** Ends the interval, unless it is too short to measure a rate, and returns the hottest chunks of the latest one. */
    List<ChunkActivity> collectHottest(ChunkSpace space, long nowMs) {
        clearAfterSplit(space);
        long elapsedMs = nowMs - intervalBeginMs;
        if (elapsedMs >= MIN_INTERVAL_MS) {
            hottest = sampleCounts.int2ObjectEntrySet().stream()
                    .sorted(Comparator.comparingInt(count -> -count.getValue().total))
                    .limit(REPORTED_CHUNK_COUNT)
                    .map(count -> describeActivity(count.getIntKey(), count.getValue(), elapsedMs))
                    .toList();
            operationsPerSecond = computeRate(sampleCount, elapsedMs);
            sampleCount = 0;
            sampleCounts.clear();
            intervalBeginMs = nowMs;
        }
        return hottest;
    }

    /** Returns the rate on all chunks in the interval of the latest {@link #collectHottest}. */
    long getOperationsPerSecond() {
        return operationsPerSecond;
    }

    private void clearAfterSplit(ChunkSpace space) {
        if (chunkCount != space.chunkCount()) {
            chunkCount = space.chunkCount();
            sampleCounts.clear();
            hottest = List.of();
        }
    }

    private static ChunkActivity describeActivity(int chunk, ChunkCounts counts, long elapsedMs) {
        int separableCount = counts.total - Arrays.stream(counts.byPart).max().orElseThrow();
        return ChunkActivity.newBuilder()
                .setChunk(chunk)
                .setOperationsPerSecond(computeRate(counts.total, elapsedMs))
                .setSeparableOperationsPerSecond(computeRate(separableCount, elapsedMs))
                .build();
    }

    private static long computeRate(long count, long elapsedMs) {
        return 1000L * SAMPLE_STRIDE * count / elapsedMs;
    }
}
