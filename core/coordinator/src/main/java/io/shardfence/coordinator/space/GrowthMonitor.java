package io.shardfence.coordinator.space;

import io.shardfence.coordinator.context.LeaderContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/** Measures how fast writes change the shards' sizes. Reports of different age differ by less than that. */
public final class GrowthMonitor {
    /** Twice the interval between a shard's reports. */
    private static final long SAMPLE_INTERVAL_MS = 2_000;

    private final LeaderContext context;
    private Sample older;
    private Sample newer;

    private record Sample(long timeMs, LongList byteCounts, IntList chunkCounts) {}

    public GrowthMonitor(LeaderContext context) {
        this.context = context;
        newer = takeSample();
        older = newer;
    }

    public void onTick() {
        if (context.getNowMs() - newer.timeMs() >= SAMPLE_INTERVAL_MS) {
            older = newer;
            newer = takeSample();
        }
    }

    /** Returns the recent change of the mean shard or, if larger, of one shard that has neither gained nor lost a chunk. */
    public long getRecentGrowthBytes() {
        long totalGrowth = 0;
        long maxGrowth = 0;
        for (int shard = 0; shard < older.byteCounts().size(); shard++) {
            long growth =
                    context.reports().getByteCount(shard) - older.byteCounts().getLong(shard);
            totalGrowth += growth;
            if (context.state().getChunkCount(shard) == older.chunkCounts().getInt(shard)) {
                maxGrowth = Math.max(maxGrowth, Math.abs(growth));
            }
        }
        return Math.max(
                maxGrowth,
                Math.abs(totalGrowth) / Math.max(1, older.byteCounts().size()));
    }

    private Sample takeSample() {
        int shardCount = context.state().getTopology().getShardsCount();
        long[] byteCounts = new long[shardCount];
        int[] chunkCounts = new int[shardCount];
        Arrays.setAll(byteCounts, context.reports()::getByteCount);
        Arrays.setAll(chunkCounts, context.state()::getChunkCount);
        return new Sample(context.getNowMs(), LongArrayList.wrap(byteCounts), IntArrayList.wrap(chunkCounts));
    }
}
