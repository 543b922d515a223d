package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.wire.ShardReport;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Spreads over time the lists that only tell shards of a split. A replica rewrites the size sample of each of its chunks when it applies
 * one, so a server that applied hundreds at once would apply no write for seconds. A shard may apply a split arbitrarily late, and
 * any other reason for a list sends it at once. See journal/bugs/split-stall.md.
 */
final class SplitPacer {
    /** A chunk was measured at 4 us, so this leaves a server five sixths of its time. */
    private static final int CHUNKS_PER_MS = 40;

    /** A replica applies a split in one step whatever its size, and chunks without rows have no sample. */
    private static final long MAX_DELAY_PER_SHARD_MS = 500;

    /** A server takes the lists of this much time at once. It is the leader's tick. */
    private static final long BURST_MS = 50;

    private final LeaderContext context;
    private final IntConsumer markChanged;
    private final IntLinkedOpenHashSet deferredShards = new IntLinkedOpenHashSet();
    private final Int2LongLinkedOpenHashMap busyUntilMsByServer = new Int2LongLinkedOpenHashMap();

    SplitPacer(LeaderContext context, IntConsumer markChanged) {
        this.context = context;
        this.markChanged = markChanged;
        busyUntilMsByServer.defaultReturnValue(Long.MIN_VALUE);
    }

    /** Returns whether the list of {@code shard} must wait. A later tick then passes the shard to {@code markChanged}. */
    boolean deferList(int shard) {
        if (!awaitsOnlySplit(shard) || (!deferredShards.contains(shard) && reserveServers(shard))) {
            deferredShards.remove(shard);
            return false;
        }
        deferredShards.add(shard);
        return true;
    }

    void onTick() {
        for (int shard : deferredShards.toIntArray()) {
            if (!awaitsOnlySplit(shard) || reserveServers(shard)) {
                deferredShards.remove(shard);
                markChanged.accept(shard);
            }
        }
    }

    private boolean awaitsOnlySplit(int shard) {
        ShardReport report = context.reports().getReport(shard);
        int chunkCount = context.reports().getChunkSizes(shard).getChunkCount();
        return chunkCount > 0
                && chunkCount < context.state().getTopology().getChunkCount()
                && report.getByteCount() > 0
                && report.getCopiesCount() == 0
                && report.getOwnershipDoubtId() == 0;
    }

    private boolean reserveServers(int shard) {
        long nowMs = context.getNowMs();
        List<Integer> servers = context.state().getTopology().getShards(shard).getReplicasList();
        if (servers.stream().anyMatch(server -> busyUntilMsByServer.get((int) server) >= nowMs + BURST_MS)) {
            return false;
        }
        long delayMs = Math.min(MAX_DELAY_PER_SHARD_MS, context.state().map.getChunkCount(shard) / CHUNKS_PER_MS);
        for (int server : servers) {
            busyUntilMsByServer.put(server, Math.max(nowMs, busyUntilMsByServer.get(server)) + delayMs);
        }
        return true;
    }
}
