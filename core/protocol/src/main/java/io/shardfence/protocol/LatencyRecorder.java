package io.shardfence.protocol;

import io.shardfence.protocol.wire.LatencyCounts;
import io.shardfence.protocol.wire.LatencySource;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Counts users' reads and writes by their duration. Recording allocates nothing, and is as thread-safe as the {@link Counter}s. */
public final class LatencyRecorder {
    private static final int FAILURE_INDEX = LatencyBuckets.COUNT;
    private static final int TOTAL_INDEX = FAILURE_INDEX + 1;

    private final LatencySource source;
    private final Histogram reads;
    private final Histogram writes;

    /** A sum. Only the runtime may supply one that is safe for several threads. */
    public interface Counter {
        void add(long value);

        long getSum();
    }

    /** For one thread. */
    public LatencyRecorder(LatencySource source) {
        this(source, PlainCounter::new);
    }

    public LatencyRecorder(LatencySource source, Supplier<Counter> counterFactory) {
        this.source = source;
        reads = new Histogram(false, counterFactory);
        writes = new Histogram(true, counterFactory);
    }

    public void recordOperation(boolean isWrite, long durationUs, boolean isFailure) {
        Counter[] counters = (isWrite ? writes : reads).counters;
        counters[LatencyBuckets.findBucket(durationUs)].add(1);
        counters[TOTAL_INDEX].add(durationUs);
        if (isFailure) {
            counters[FAILURE_INDEX].add(1);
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

    private static final class PlainCounter implements Counter {
        private long sum;

        @Override
        public void add(long value) {
            sum += value;
        }

        @Override
        public long getSum() {
            return sum;
        }
    }

    private final class Histogram {
        final Counter[] counters;
        private final boolean isWrite;
        private long[] takenValues = new long[TOTAL_INDEX + 1];

        Histogram(boolean isWrite, Supplier<Counter> counterFactory) {
            counters = Stream.generate(counterFactory).limit(TOTAL_INDEX + 1).toArray(Counter[]::new);
            this.isWrite = isWrite;
        }

        long[] readValues() {
            return Arrays.stream(counters).mapToLong(Counter::getSum).toArray();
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
