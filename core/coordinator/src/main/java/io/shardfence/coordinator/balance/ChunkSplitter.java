package io.shardfence.coordinator.balance;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.OperationRates;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.job.DrainDriver;
import io.shardfence.protocol.wire.ChunkSizes;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Split;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Proposes a split when the chunks have grown, or when one chunk has load that could be spread. See journal/decisions/chunk-splits.md. */
public final class ChunkSplitter {
    /** Bounds the coordinator's memory, and the time for which a split occupies its event loop. */
    private static final int MAX_CHUNK_COUNT = 1 << 24;

    /** Chunks never merge, so load alone adds no more than this. */
    private static final int MAX_HOT_CHUNKS_PER_SHARD = 1_024;

    /** {@link HotChunkMover} gets a turn with the latest rates first, because chunks never merge. Most terms must be longer. */
    private static final long LOAD_SPLIT_DELAY_MS = 3 * HotChunkMover.INTERVAL_MS / 2;

    private final LeaderContext context;
    private final Proposer proposer;
    private final OperationRates rates;
    /** Since when in this term a split could spread some shard's load, or null. */
    private @Nullable Long separableSinceMs;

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
        checkLoad(isWindowOpen && areReplicasSettled);
        if (!proposing
                && isWindowOpen
                && context.state().splits.findBlocker() == null
                && (hasLastingSeparableLoad() || hasOversizedChunks(context))) {
            proposing = true;
            separableSinceMs = null;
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

    private boolean hasLastingSeparableLoad() {
        return separableSinceMs != null && context.getNowMs() - separableSinceMs >= LOAD_SPLIT_DELAY_MS;
    }

    private void checkLoad(boolean canMoveHotChunks) {
        int shardCount = context.state().membership.getActiveShards().size();
        boolean isSeparable = canMoveHotChunks
                && shardCount > 1
                && allowsSplit(context, MAX_HOT_CHUNKS_PER_SHARD * shardCount)
                && context.canOpenMoves("")
                && !context.state().copies.hasBalancerCopy()
                && rates.getSeparableShards().stream().anyMatch(this::canSpreadHottestChunk);
        if (!isSeparable) {
            separableSinceMs = null;
        } else if (separableSinceMs == null) {
            separableSinceMs = context.getNowMs();
        }
    }

    private boolean canSpreadHottestChunk(int shard) {
        ChunkSizes report = context.reports().getChunkSizes(shard);
        return report.getHottestChunksCount() > 0
                && context.isResponsive(shard)
                && DrainDriver.getAllowedRecipients(
                                        context.state(),
                                        report.getHottestChunks(0).getChunk(),
                                        -1)
                                .size()
                        > 1;
    }
}
