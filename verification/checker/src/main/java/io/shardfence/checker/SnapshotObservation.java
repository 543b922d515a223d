package io.shardfence.checker;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * A shard snapshot that completed without an error.
 *
 * @param mapVersion the map version that the snapshot records; all snapshots with one version form one set
 * @param ranges the positions that the shard claimed
 * @param keys the keys of its rows, without those of other histories
 * @param values the value ids of those rows, in the same order
 */
public record SnapshotObservation(
        int shard,
        long mapVersion,
        long invokeNs,
        long completeNs,
        List<PositionRange> ranges,
        IntList keys,
        LongList values) {}
