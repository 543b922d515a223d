package io.shardfence.protocol;

import io.shardfence.protocol.wire.LatencyCounts;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The buckets of {@link LatencyCounts}, two for each doubling, and the arithmetic on such histograms. */
public final class LatencyBuckets {
    /** The last bucket has no upper bound. */
    public static final int COUNT = 32;

    private static final long FIRST_BOUND_US = 125;
    private static final long[] BOUNDS_US = IntStream.range(0, COUNT - 1)
            .mapToLong(bucket -> Math.round(FIRST_BOUND_US * Math.pow(2, bucket / 2.0)))
            .toArray();

    private LatencyBuckets() {}

    public static int findBucket(long durationUs) {
        int index = Arrays.binarySearch(BOUNDS_US, durationUs);
        return index >= 0 ? index : -index - 1;
    }

    /** The bound is inclusive. {@code bucket} must not be the last. */
    public static long getUpperBoundUs(int bucket) {
        return BOUNDS_US[bucket];
    }

    public static long getCount(LatencyCounts counts, int bucket) {
        return bucket < counts.getBucketCountsCount() ? counts.getBucketCounts(bucket) : 0;
    }

    /** Interpolates within a bucket. {@code bucketCounts} must have an operation. */
    public static long estimateQuantileUs(long[] bucketCounts, double quantile) {
        double remainingCount = quantile * (double) Arrays.stream(bucketCounts).sum();
        for (int bucket = 0; bucket < COUNT - 1; bucket++) {
            if (remainingCount <= (double) bucketCounts[bucket]) {
                long lowerBoundUs = bucket == 0 ? 0 : BOUNDS_US[bucket - 1];
                return lowerBoundUs
                        + Math.round((double) (BOUNDS_US[bucket] - lowerBoundUs)
                                * remainingCount
                                / (double) bucketCounts[bucket]);
            }
            remainingCount -= (double) bucketCounts[bucket];
        }
        return BOUNDS_US[COUNT - 2];
    }
}
