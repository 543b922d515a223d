package io.shardfence.coordinator.balance;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.TimeSlice;
import io.shardfence.coordinator.move.KeptCopies;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.move.ServerTraffic;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.space.ShardWeights;
import io.shardfence.coordinator.state.PlacementRules;
import io.shardfence.protocol.wire.ShardStatus;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Fills the slots that jobs leave free with moves that even out load. See journal/decisions/balancer.md. */
public final class Balancer {
    /**
     * A longer search is followed by a pause of a multiple of the excess, so that searches among thousands of shards leave most of
     * the thread to stops and reports. See journal/decisions/where-the-time-goes.md.
     */
    private static final long MAX_UNPAUSED_SEARCH_MS = 2;

    private static final int PAUSE_FACTOR = 3;
    private static final int FRUITLESS_PAUSE_FACTOR = 15;

    private static final int MAX_RUN_COUNT = 65_536;
    /** Small moves between one pair of shards share their directives, reports and log entries. Five bursts fill the
     * default slots. */
    private static final int MAX_BURST_MOVE_COUNT = 50;

    private static final long MAX_BURST_BYTES = 4 << 20;
    /** Between ticks the balancer waits for this fraction of the slots, so that bursts do not shrink to single moves. */
    private static final int MIN_FREE_SLOT_DIVISOR = 5;

    /** A search that finds nothing still visits every shard, so a large cluster repeats it less often. */
    private static final int IDLE_SHARDS_SEARCHED_PER_MS = 4;

    /** Likewise for any search, which keeps them near 5% of the thread. Among 10,000 shards a free slot waits up to 0.1 s. */
    private static final int SHARDS_SEARCHED_PER_MS = 100;

    private final LeaderContext context;
    private final MoveOpener opener;
    private final ShardLoads loads;
    private final KeptCopies keptCopies;
    private final ChunkRepair repair;
    private final TimeSlice slice;
    private final RuleCursor ruleCursor = new RuleCursor();

    /** The last rule under which the previous search opened a move. The next search has it too, whatever its batch. */
    private PlacementRules.@Nullable Rule busyRule;

    private long nextSearchMs = Long.MIN_VALUE;
    private final Int2IntLinkedOpenHashMap lastChunkByRecipient = new Int2IntLinkedOpenHashMap();
    /** A recipient alternates between donors when their servers' queues fill, so each pair has a run of its own. */
    private final Long2IntLinkedOpenHashMap lastChunkByPair = new Long2IntLinkedOpenHashMap();

    public Balancer(
            LeaderContext context, MoveOpener opener, ShardLoads loads, KeptCopies keptCopies, ChunkRepair repair) {
        this.context = context;
        this.opener = opener;
        this.loads = loads;
        this.keptCopies = keptCopies;
        this.repair = repair;
        slice = new TimeSlice(context.env().scheduler());
        lastChunkByPair.defaultReturnValue(-1);
    }

    public boolean isWindowOpen() {
        return context.isWindowOpen();
    }

    public void openMoves(boolean fillsEverySlot) {
        if (!context.canOpenMoves("") || opener.getFreeSlotCount() <= 0) {
            return;
        }
        boolean isWindowOpen = isWindowOpen();
        keptCopies.resumeCopies("", () -> isWindowOpen && opener.getFreeSlotCount() > 0);
        if (fillsEverySlot) {
            repair.openMoves(isWindowOpen);
        }
        int minFreeCount = fillsEverySlot ? 1 : Math.max(1, opener.getMaxSlotCount() / MIN_FREE_SLOT_DIVISOR);
        if (opener.getFreeSlotCount() < minFreeCount
                || !isWindowOpen
                || loads.awaitsWeights()
                || context.getNowMs() < nextSearchMs) {
            return;
        }
        long startUs = context.env().scheduler().getNowUs();
        boolean hasOpened = searchMoves(minFreeCount, startUs);
        long excessMs = (context.env().scheduler().getNowUs() - startUs) / 1_000 - MAX_UNPAUSED_SEARCH_MS;
        nextSearchMs = context.getNowMs() + Math.max(0, excessMs) * (hasOpened ? PAUSE_FACTOR : FRUITLESS_PAUSE_FACTOR);
        boolean isIdle = !isBalancing() && ruleCursor.isAtStart();
        nextSearchMs += context.state().getTopology().getShardsCount()
                / (isIdle ? IDLE_SHARDS_SEARCHED_PER_MS : SHARDS_SEARCHED_PER_MS);
    }

    /** Finds out whether a move would reduce the imbalance if no hold, window, growth or silent shard prevented it. */
    public final class UsefulMoveSearch {
        private final RuleCursor cursor = new RuleCursor();
        private boolean hasUsefulMove;

        /** Searches under the next batch of rules, and returns whether the result is known. */
        public boolean runStep() {
            Tolerance tolerance = createTolerance(0);
            hasUsefulMove = listSearchedRules(cursor, tolerance).stream().anyMatch(rule -> {
                BalanceRound round = createRound(rule, tolerance, shard -> true, shard -> true);
                int recipient = round.findRecipient();
                return recipient >= 0 && round.findChunk(recipient, -1, donor -> -1) >= 0;
            });
            return hasUsefulMove || cursor.isAtStart();
        }

        public boolean hasUsefulMove() {
            return hasUsefulMove;
        }
    }

    public UsefulMoveSearch createUsefulMoveSearch() {
        return new UsefulMoveSearch();
    }

    /** Estimates the load that each shard has yet to give away, beyond its open moves and whatever the rules say. */
    public Int2LongLinkedOpenHashMap estimateSurplusLoads() {
        IntList shards = context.state().membership.getLoadSharingShards();
        long meanLoad = shards.intStream().mapToLong(loads::getLoad).sum() / Math.max(1, shards.size());
        Int2LongLinkedOpenHashMap surplusByShard = new Int2LongLinkedOpenHashMap();
        shards.intStream()
                .filter(shard -> loads.getMinLoad(shard) > meanLoad)
                .forEach(shard -> surplusByShard.put(shard, loads.getMinLoad(shard) - meanLoad));
        return surplusByShard;
    }

    /** Returns whether it has opened a move. */
    private boolean searchMoves(int minFreeCount, long startUs) {
        ServerTraffic queued = new ServerTraffic(context);
        for (int shard : context.state().membership.getActiveShards()) {
            if (loads.getSingleOutgoingLoad(shard) != 0 || loads.getSingleIncomingLoad(shard) != 0) {
                queued.addSent(shard, loads.getSingleOutgoingLoad(shard));
                queued.addReceived(shard, loads.getSingleIncomingLoad(shard));
            }
        }
        QueueLimit limit = new QueueLimit();
        Tolerance tolerance = createTolerance(loads.getRecentGrowthBytes());
        List<PlacementRules.@Nullable Rule> rules = listSearchedRules(ruleCursor, tolerance);
        if (busyRule != null
                && !rules.contains(busyRule)
                && busyRule.equals(context.state().placementRules.findRule(busyRule.start()))) {
            rules.add(1, busyRule);
        }
        busyRule = null;
        List<BalanceRound> rounds = rules.stream()
                .map(rule -> createRound(
                        rule,
                        tolerance,
                        shard -> isUsable(shard) && limit.admitLoad(queued.getSentLoad(shard)),
                        shard -> isUsable(shard)
                                && !opener.getRecipientHealth().isUnfitRecipient(shard)
                                && limit.admitLoad(queued.getReceivedLoad(shard))))
                .toList();
        slice.restart(context.env().scheduler().getNowUs() - startUs);
        int initialFreeCount = opener.getFreeSlotCount();
        // Each search begins at the lowest limit, so it may not end before it has opened a move.
        do {
            rounds.forEach(round -> fillSlots(round, queued, minFreeCount));
        } while (opener.getFreeSlotCount() >= minFreeCount
                && (opener.getFreeSlotCount() == initialFreeCount || slice.hasTimeLeft())
                && limit.raiseLimit());
        return opener.getFreeSlotCount() < initialFreeCount;
    }

    private void fillSlots(BalanceRound round, ServerTraffic queued, int minFreeCount) {
        round.restart();
        boolean opened = true;
        while (opened && opener.getFreeSlotCount() >= minFreeCount) {
            int recipient = round.findRecipient();
            opened = recipient >= 0 && openBurst(round, recipient, queued) > 0 && slice.hasTimeLeft();
        }
    }

    private int openBurst(BalanceRound round, int recipient, ServerTraffic queued) {
        int moveCount = 0;
        long byteCount = 0;
        while (moveCount < MAX_BURST_MOVE_COUNT && byteCount < MAX_BURST_BYTES && opener.getFreeSlotCount() > 0) {
            int chunk = round.findChunk(
                    recipient,
                    lastChunkByRecipient.getOrDefault(
                            recipient, context.state().map.getLastReceivedChunk(recipient)),
                    donor -> lastChunkByPair.get(ShardLoads.getPairKey(donor, recipient)));
            if (chunk < 0) {
                break;
            }
            int donor = context.state().map.getOwner(chunk);
            int end = round.findMoveEnd(chunk, recipient);
            lastChunkByRecipient.put(recipient, end - 1);
            lastChunkByPair.putAndMoveToLast(ShardLoads.getPairKey(donor, recipient), end - 1);
            if (lastChunkByPair.size() > MAX_RUN_COUNT) {
                lastChunkByPair.removeFirstInt();
            }
            long chunkBytes = opener.openMove(chunk, end, recipient, "");
            PlacementRules.Rule rule = context.state().placementRules.findRule(chunk);
            busyRule = rule == null ? busyRule : rule;
            queued.addCopy(donor, recipient, chunkBytes + ShardLoads.CHUNK_COST_BYTES);
            byteCount += chunkBytes;
            moveCount++;
        }
        return moveCount;
    }

    private boolean isBalancing() {
        return opener.getSlotCount("") > 0 || context.state().copies.hasBalancerCopy();
    }

    private Tolerance createTolerance(long noiseBytes) {
        return new Tolerance(
                isBalancing() || loads.hasUnevenServer() ? Tolerance.STOP_PERCENT : Tolerance.START_PERCENT,
                noiseBytes);
    }

    /** Returns null, which stands for the chunks that no rule governs, and then the next rules of {@code cursor}. */
    private List<PlacementRules.@Nullable Rule> listSearchedRules(RuleCursor cursor, Tolerance tolerance) {
        List<PlacementRules.@Nullable Rule> rules = new ArrayList<>();
        rules.add(null);
        if (context.state().placementRules.getRules().isEmpty() || areAllShardsEven(tolerance)) {
            cursor.restart();
        } else {
            rules.addAll(cursor.takeBatch(context.state().placementRules));
        }
        return rules;
    }

    /** Returns whether no two shards differ enough for a move, so that no set of them needs a search. */
    private boolean areAllShardsEven(Tolerance tolerance) {
        LongSummaryStatistics range = context.state()
                .membership
                .getLoadSharingShards()
                .intStream()
                .mapToLong(loads::getLoad)
                .summaryStatistics();
        long difference = range.getMax() - range.getMin();
        return difference < 2 * ShardLoads.CHUNK_COST_BYTES || difference <= tolerance.getMinDifference(range.getMin());
    }

    /** Returns the round for the chunks of {@code rule}, over its shards, or for those of no rule, over all shards. */
    private BalanceRound createRound(
            PlacementRules.@Nullable Rule rule, Tolerance tolerance, IntPredicate canDonate, IntPredicate canReceive) {
        IntList shards = rule == null ? context.state().membership.getLoadSharingShards() : listLoadSharingShards(rule);
        return new BalanceRound(
                context, loads, new ChunkPicker(context, opener, rule), shards, tolerance, canDonate, canReceive);
    }

    private IntList listLoadSharingShards(PlacementRules.Rule rule) {
        return IntArrayList.toList(rule.shards().stream()
                .mapToInt(Integer::intValue)
                .filter(shard ->
                        ShardWeights.sharesLoad(context.state().getTopology().getShards(shard))));
    }

    private boolean isUsable(int shard) {
        return context.state().membership.getStatus(shard) == ShardStatus.SHARD_STATUS_ACTIVE
                && opener.canAddCopy(shard);
    }
}
