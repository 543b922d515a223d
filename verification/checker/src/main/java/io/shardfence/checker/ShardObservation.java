package io.shardfence.checker;

import java.util.List;

/**
 * What a shard itself said that it owns, reduced to a digest because a long run reads millions of ranges.
 *
 * @param firstRanges the first few ranges, for the description of a violation
 */
record ShardObservation(int shard, long invokeNs, long completeNs, long digest, List<PositionRange> firstRanges) {
    private static final int MAX_RETAINED_RANGES = 8;

    static ShardObservation create(int shard, long invokeNs, long completeNs, List<PositionRange> ranges) {
        List<PositionRange> firstRanges =
                ranges.stream().limit(MAX_RETAINED_RANGES).toList();
        return new ShardObservation(shard, invokeNs, completeNs, PositionRange.computeDigest(ranges), firstRanges);
    }
}
