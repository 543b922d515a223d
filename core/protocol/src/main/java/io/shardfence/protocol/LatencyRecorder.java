package io.shardfence.protocol;

import io.shardfence.protocol.wire.LatencyCounts;
import io.shardfence.protocol.wire.LatencySource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts users' reads and writes by their duration. Any thread may record, without a lock or an allocation. */
public final class LatencyRecorder {
    private static final int FAILURE_INDEX = LatencyBuckets.COUNT;
    private static final int TOTAL_INDEX = FAILURE_INDEX + 1;

    private final LatencySource source;
    private final Histogram reads = new Histogram(false);
    private final Histogram writes = new Histogram(true);

    public LatencyRecorder(LatencySource source) {
        this.source = source;
    }

    public void recordOperation(boolean isWrite, long durationUs, boolean isFailure) {
        LongAdder[] counters = (isWrite ? writes : reads).counters;
        counters[LatencyBuckets.findBucket(durationUs)].increment();
        counters[TOTAL_INDEX].add(durationUs);
        if (isFailure) {
            counters[FAILURE_INDEX].increment();
        }
    }

    /** Returns the reads and the writes since the start. */
    public List<LatencyCounts> getTotals() {
        return Stream.of(reads, writes)
                .map(histogram -> histogram.encodeValues(histogram.readValues()))
                .toList();
    }

    /** Returns the non-empty histograms of the operations since the previous call. Only one thread may call it. */
    public List<LatencyCounts> takeIncrements() {
        return Stream.of(reads, writes)
                .map(Histogram::takeIncrement)
                .filter(counts -> counts.getBucketCountsCount() > 0)
                .toList();
    }

    private final class Histogram {
        final LongAdder[] counters =
                Stream.generate(LongAdder::new).limit(TOTAL_INDEX + 1).toArray(LongAdder[]::new);
        private final boolean isWrite;
        private long[] takenValues = new long[counters.length];

        Histogram(boolean isWrite) {
            this.isWrite = isWrite;
        }

        long[] readValues() {
            return Arrays.stream(counters).mapToLong(LongAdder::sum).toArray();
        }

        LatencyCounts takeIncrement() {
            long[] increments = takenValues;
            takenValues = readValues();
            Arrays.setAll(increments, index -> takenValues[index] - increments[index]);
            return encodeValues(increments);
        }

        LatencyCounts encodeValues(long[] values) {
            int bucketCount = LatencyBuckets.COUNT;
            while (bucketCount > 0 && values[bucketCount - 1] == 0) {
                bucketCount--;
            }
            LatencyCounts.Builder counts = LatencyCounts.newBuilder()
                    .setSource(source)
                    .setWrite(isWrite)
                    .setFailureCount(values[FAILURE_INDEX])
                    .setTotalUs(values[TOTAL_INDEX]);
            Arrays.stream(values, 0, bucketCount).forEach(counts::addBucketCounts);
            return counts.build();
        }
    }
}
