package io.shardfence.coordinator.balance;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.OperationRates;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.job.DrainDriver;
import io.shardfence.protocol.wire.ChunkActivity;
import io.shardfence.protocol.wire.ChunkSizes;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Split;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Proposes a split when the chunks have grown, or when one chunk has load that could be spread. See journal/decisions/chunk-splits.md. */
public final class ChunkSplitter {
    /** Bounds the coordinator's memory, and the time for which a split occupies its event loop. */
    private static final int MAX_CHUNK_COUNT = 1 << 24;

    /** Chunks never merge, so load alone adds no more than this. */
    private static final int MAX_HOT_CHUNKS_PER_SHARD = 1_024;

    /** The share of a hot shard's operations that splitting its hottest chunk must make movable. */
    private static final double MIN_SEPARABLE_SHARE = 0.25;

    private static final long LOAD_SAMPLE_INTERVAL_MS = 1_000;

    private final LeaderContext context;
    private final Proposer proposer;
    private final OperationRates rates;
    private final Map<Integer, Long> separableSinceMsByShard = new TreeMap<>();
    private long nextLoadSampleMs = Long.MIN_VALUE;
    private boolean proposing;

    public ChunkSplitter(LeaderContext context, Proposer proposer, OperationRates rates) {
        this.context = context;
        this.proposer = proposer;
        this.rates = rates;
    }

    public static List<String> describePendingWork(LeaderContext context, boolean isWindowOpen) {
        if (!hasOversizedChunks(context)) {
            return List.of();
        }
        String blocker = isWindowOpen ? context.state().splits.findBlocker() : "the next daily window";
        return List.of(
                "the mean chunk exceeds the split size" + (blocker == null ? "" : "; the split waits for " + blocker));
    }

    public void proposeSplitIfDue(boolean isWindowOpen, boolean areReplicasSettled) {
        sampleLoad(isWindowOpen && areReplicasSettled);
        if (!proposing
                && isWindowOpen
                && context.state().splits.findBlocker() == null
                && (hasLastingSeparableLoad() || hasOversizedChunks(context))) {
            proposing = true;
            separableSinceMsByShard.clear();
            Split.Builder split = Split.newBuilder()
                    .setChunkCount(context.state().getTopology().getChunkCount());
            proposer.submitAction(CoordinatorAction.newBuilder().setSplit(split), result -> proposing = false);
        }
    }

    private static boolean hasOversizedChunks(LeaderContext context) {
        Topology topology = context.state().getTopology();
        return allowsSplit(context, MAX_CHUNK_COUNT)
                && context.rules()
                        .exceedsSplitSize(
                                context.getTotalByteCount(),
                                topology.getChunkCount(),
                                context.state().getSettings().getSplitChunkBytes());
    }

    private static boolean allowsSplit(LeaderContext context, int maxChunkCount) {
        return context.state().getSettings().getSplitChunkBytes() != 0
                && 2 * context.state().getTopology().getChunkCount() <= maxChunkCount;
    }

    /** The period begins once a shard counts as hot, so that moving leaders and whole chunks is tried first. */
    private boolean hasLastingSeparableLoad() {
        return separableSinceMsByShard.values().stream()
                .anyMatch(sinceMs -> context.getNowMs() - sinceMs >= OperationRates.PERIOD_MS);
    }

    private void sampleLoad(boolean canMoveHotChunks) {
        if (context.getNowMs() < nextLoadSampleMs) {
            return;
        }
        nextLoadSampleMs = context.getNowMs() + LOAD_SAMPLE_INTERVAL_MS;
        List<Integer> shards = context.state().membership.getActiveShards();
        boolean canSpread = canMoveHotChunks
                && shards.size() > 1
                && allowsSplit(context, MAX_HOT_CHUNKS_PER_SHARD * shards.size())
                && context.canOpenMoves("")
                && !context.state().copies.hasBalancerCopy();
        List<Integer> separable =
                canSpread ? shards.stream().filter(this::hasSeparableLoad).toList() : List.of();
        separableSinceMsByShard.keySet().retainAll(separable);
        separable.forEach(shard -> separableSinceMsByShard.putIfAbsent(shard, context.getNowMs()));
    }

    /** Only the hottest chunk counts, because the others can move whole. */
    private boolean hasSeparableLoad(int shard) {
        ChunkSizes report = context.reports().getChunkSizes(shard);
        if (!rates.isHot(shard) || report.getHottestChunksCount() == 0 || !context.isResponsive(shard)) {
            return false;
        }
        ChunkActivity hottest = report.getHottestChunks(0);
        return (double) hottest.getSeparableOperationsPerSecond()
                        >= MIN_SEPARABLE_SHARE
                                * (double) Math.max(rates.getRate(shard).minRate(), report.getOperationsPerSecond())
                && DrainDriver.getAllowedRecipients(context.state(), hottest.getChunk(), -1)
                                .size()
                        > 1;
    }
}
