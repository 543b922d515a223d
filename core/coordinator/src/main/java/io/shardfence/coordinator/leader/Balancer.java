package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.PlacementRules;
import io.shardfence.protocol.wire.ShardStatus;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fills the slots that jobs leave free with moves that even out load. See journal/balancer.md. */
final class Balancer {
    /** The limit applies while other shards can use the free slots. */
    private static final int PREFERRED_MAX_MOVES_PER_SHARD = 64;
    /** Small moves between one pair of shards share their directives, reports and log entries. */
    private static final int MAX_BURST_MOVE_COUNT = 16;

    private static final long MAX_BURST_BYTES = 4 << 20;
    /** Between ticks the balancer waits for this fraction of the slots, so that bursts do not shrink to single moves. */
    private static final int MIN_FREE_SLOT_DIVISOR = 16;

    private final LeaderContext context;
    private final MoveOpener opener;
    private final ShardLoads loads;
    private final Int2IntLinkedOpenHashMap lastChunkByRecipient = new Int2IntLinkedOpenHashMap();

    Balancer(LeaderContext context, MoveOpener opener, ShardLoads loads) {
        this.context = context;
        this.opener = opener;
        this.loads = loads;
    }

    boolean isWindowOpen() {
        return DailySchedule.isOpen(
                context.state().getSettings().getSchedule(),
                context.env().scheduler().getWallTimeUs());
    }

    void openMoves(boolean fillsEverySlot) {
        if (!context.state().canOpenMoves("")) {
            // The hold aborted the moves at the ends of the runs.
            lastChunkByRecipient.clear();
            return;
        }
        int minFreeCount = fillsEverySlot
                ? 1
                : Math.max(1, context.state().getSettings().getMaxConcurrentMoves() / MIN_FREE_SLOT_DIVISOR);
        if (opener.getFreeSlotCount() < minFreeCount || !isWindowOpen()) {
            return;
        }
        fillSlots(shard -> isUsable(shard) && loads.getSingleMoveCount(shard) < PREFERRED_MAX_MOVES_PER_SHARD);
        if (context.state().membership.getActiveShards().stream()
                .anyMatch(shard -> loads.getSingleMoveCount(shard) >= PREFERRED_MAX_MOVES_PER_SHARD)) {
            fillSlots(this::isUsable);
        }
    }

    /** Returns whether a move would reduce the imbalance if no hold, window or silent shard prevented it. */
    boolean hasUsefulMove() {
        return createRounds(shard -> true).anyMatch(round -> {
            int recipient = round.findRecipient();
            return recipient >= 0 && round.findChunk(recipient, -1) >= 0;
        });
    }

    private void fillSlots(IntPredicate isAvailable) {
        if (opener.getFreeSlotCount() <= 0) {
            return;
        }
        createRounds(isAvailable).forEachOrdered(round -> {
            boolean opened = true;
            while (opened && opener.getFreeSlotCount() > 0) {
                int recipient = round.findRecipient();
                opened = recipient >= 0 && openBurst(round, recipient) > 0;
            }
        });
    }

    private int openBurst(BalanceRound round, int recipient) {
        int moveCount = 0;
        long byteCount = 0;
        while (moveCount < MAX_BURST_MOVE_COUNT && byteCount < MAX_BURST_BYTES && opener.getFreeSlotCount() > 0) {
            int chunk = round.findChunk(
                    recipient,
                    lastChunkByRecipient.getOrDefault(
                            recipient, context.state().map.getLastReceivedChunk(recipient)));
            if (chunk < 0) {
                break;
            }
            lastChunkByRecipient.put(recipient, chunk);
            byteCount += opener.openSingleMove(chunk, recipient, "");
            moveCount++;
        }
        return moveCount;
    }

    /** One round for the chunks that no rule governs, over all shards, and one for each rule, over its shards. */
    private Stream<BalanceRound> createRounds(IntPredicate isAvailable) {
        Stream<BalanceRound> ruled = context.state().placementRules.getRules().stream()
                .filter(rule -> rule.shards().size() > 1)
                .map(rule -> createRound(rule, rule.shards().stream(), isAvailable));
        Stream<Integer> allShards = IntStream.range(
                        0, context.state().getTopology().getShardsCount())
                .boxed();
        return Stream.concat(Stream.of(createRound(null, allShards, isAvailable)), ruled);
    }

    private BalanceRound createRound(
            PlacementRules.@Nullable Rule rule, Stream<Integer> shards, IntPredicate isAvailable) {
        return new BalanceRound(
                context,
                loads,
                new ChunkPicker(context, opener, rule),
                shards.filter(this::sharesLoad).toList(),
                isAvailable);
    }

    /** A forming shard counts toward the mean, so that the first shards to form do not take its share. */
    private boolean sharesLoad(int shard) {
        ShardStatus status = context.state().membership.getStatus(shard);
        return status == ShardStatus.SHARD_STATUS_ACTIVE || status == ShardStatus.SHARD_STATUS_FORMING;
    }

    private boolean isUsable(int shard) {
        return context.state().membership.getStatus(shard) == ShardStatus.SHARD_STATUS_ACTIVE
                && context.isResponsive(shard);
    }
}
