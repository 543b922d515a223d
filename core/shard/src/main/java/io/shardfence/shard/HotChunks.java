package io.shardfence.shard;

import io.shardfence.protocol.wire.ChunkActivity;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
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

    private final Int2IntLinkedOpenHashMap sampleCounts = new Int2IntLinkedOpenHashMap(0);
    private List<ChunkActivity> hottest = List.of();
    private long intervalBeginMs;
    private int skippedCount;
    private long sampleCount;
    private long operationsPerSecond;

    HotChunks(long nowMs) {
        intervalBeginMs = nowMs;
    }

    /** Returns whether the caller must pass the present operation to {@link #recordSample}. */
    boolean takeSample() {
        skippedCount = (skippedCount + 1) % SAMPLE_STRIDE;
        return skippedCount == 0;
    }

    void recordSample(int chunk) {
        sampleCount++;
        if (sampleCounts.size() < MAX_COUNTED_CHUNK_COUNT || sampleCounts.containsKey(chunk)) {
            sampleCounts.addTo(chunk, 1);
        }
    }

    /** Ends the interval, unless it is too short to measure a rate, and returns the hottest chunks of the latest one. */
    List<ChunkActivity> collectHottest(long nowMs) {
        long elapsedMs = nowMs - intervalBeginMs;
        if (elapsedMs >= MIN_INTERVAL_MS) {
            hottest = sampleCounts.int2IntEntrySet().stream()
                    .sorted(Comparator.comparingInt(count -> -count.getIntValue()))
                    .limit(REPORTED_CHUNK_COUNT)
                    .map(count -> ChunkActivity.newBuilder()
                            .setChunk(count.getIntKey())
                            .setOperationsPerSecond(1000L * SAMPLE_STRIDE * count.getIntValue() / elapsedMs)
                            .build())
                    .toList();
            operationsPerSecond = 1000L * SAMPLE_STRIDE * sampleCount / elapsedMs;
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
}
