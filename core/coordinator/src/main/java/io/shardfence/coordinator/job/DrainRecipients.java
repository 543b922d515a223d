package io.shardfence.coordinator.job;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.move.ShardQueue;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.coordinator.state.PlacementRules;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Chooses the recipients of one drain. Among many shards it ranks all of them once, and makes many choices among the best. */
final class DrainRecipients {
    /** Also the number of choices after which the shards are ranked again. */
    private static final int MAX_CANDIDATE_COUNT = 64;

    private static final long RANKING_LIFETIME_MS = 500;

    /** A large cluster sums the loads less often. */
    private static final int SUMMED_SHARDS_PER_MS = 64;

    private final LeaderContext context;
    private final MoveOpener opener;
    private final ShardLoads loads;
    private final Shared shared;

    /** The latest ranking that was made for a chunk of this drain. */
    private @Nullable Ranking ownRanking;

    /** The results of visits to all shards, which concurrent drains share. */
    static final class Shared {
        private @Nullable Ranking latestRanking;
        private int turnRankingCount;
        private int activeCount;
        private long activeLoad;
        private long activeLoadExpiryMs = Long.MIN_VALUE;

        void beginTurn() {
            turnRankingCount = 0;
        }
    }

    private final class Ranking {
        final PlacementRules.@Nullable Rule rule;
        final List<Integer> candidates;
        final long topologyVersion = context.state().getTopology().getVersion();
        final long expiryMs = context.getNowMs() + RANKING_LIFETIME_MS;
        int choiceCount;

        Ranking(PlacementRules.@Nullable Rule rule, List<Integer> candidates) {
            this.rule = rule;
            this.candidates = candidates;
        }

        /** Counts a choice for a chunk under {@code chunkRule}, or returns false if that needs another ranking. */
        boolean admitChoice(PlacementRules.@Nullable Rule chunkRule) {
            return Objects.equals(rule, chunkRule)
                    && topologyVersion == context.state().getTopology().getVersion()
                    && context.getNowMs() < expiryMs
                    && ++choiceCount < MAX_CANDIDATE_COUNT;
        }
    }

    DrainRecipients(LeaderContext context, MoveOpener opener, ShardLoads loads, Shared shared) {
        this.context = context;
        this.opener = opener;
        this.loads = loads;
        this.shared = shared;
    }

    /** A stop waits for the turn, so the choices of all drains end with its second ranking. */
    boolean canChooseInThisTurn() {
        return shared.turnRankingCount < 2;
    }

    /** Returns the mean load of the active shards once the drain of {@code drainedShard} has finished. */
    long getTargetLoad(int drainedShard) {
        IntList active = context.state().membership.getActiveShards();
        if (context.getNowMs() >= shared.activeLoadExpiryMs || shared.activeCount != active.size()) {
            shared.activeLoadExpiryMs = context.getNowMs() + active.size() / SUMMED_SHARDS_PER_MS;
            shared.activeCount = active.size();
            shared.activeLoad = active.intStream().mapToLong(loads::getLoad).sum();
        }
        return (shared.activeLoad + loads.getOwnedLoad(drainedShard)) / active.size();
    }

    /** Returns the lightest shard for {@code chunk} of {@code drainedShard} that is not excluded, or -1. */
    int chooseRecipient(int chunk, int drainedShard, IntPredicate isExcluded) {
        long byteCount = context.reports().getSizeBound(drainedShard, chunk);
        PlacementRules.Rule rule = context.state().placementRules.findRule(chunk);
        if (ownRanking != null && ownRanking.admitChoice(rule)) {
            return chooseAmong(ownRanking.candidates, byteCount, isExcluded);
        }
        if (shared.latestRanking != null && shared.latestRanking.admitChoice(rule)) {
            // It was made for a chunk of another size, so only a candidate with room settles the choice.
            int recipient = chooseAmong(shared.latestRanking.candidates, byteCount, isExcluded);
            if (recipient >= 0 && hasFreeSpace(recipient, byteCount, DiskSpace.BALANCE_LIMIT)) {
                return recipient;
            }
        }
        List<Integer> allowed = DrainDriver.getAllowedRecipients(context.state(), chunk, drainedShard);
        if (allowed.size() <= MAX_CANDIDATE_COUNT) {
            return chooseAmong(allowed, byteCount, isExcluded);
        }
        ownRanking = new Ranking(rule, rankShards(allowed, byteCount));
        shared.latestRanking = ownRanking;
        shared.turnRankingCount++;
        return chooseAmong(ownRanking.candidates, byteCount, isExcluded);
    }

    private int chooseAmong(List<Integer> candidates, long byteCount, IntPredicate isExcluded) {
        return candidates.stream()
                .filter(shard -> canReceive(shard, byteCount) && !isExcluded.test(shard))
                .min(createOrder(byteCount))
                .orElse(-1);
    }

    boolean canReceive(int recipient, long byteCount) {
        return opener.canAddCopy(recipient) && hasFreeSpace(recipient, byteCount, DiskSpace.HARD_LIMIT);
    }

    boolean hasFreeSpace(int recipient, long byteCount, double limit) {
        return loads.getDiskSpace().getShardFreeBytes(recipient, limit) >= byteCount;
    }

    private Comparator<Integer> createOrder(long byteCount) {
        return Comparator.<Integer, Boolean>comparing(shard -> !hasFreeSpace(shard, byteCount, DiskSpace.BALANCE_LIMIT))
                .thenComparing(opener.getRecipientHealth()::isUnfitRecipient)
                .thenComparingLong(loads::getMaxLoad);
    }

    /** Returns the first of {@code allowed} by {@link #createOrder}. It examines only the lightest, unless those have no room or are avoided. */
    private List<Integer> rankShards(List<Integer> allowed, long byteCount) {
        ShardQueue queue = new ShardQueue(new IntArrayList(allowed), loads::getMaxLoad);
        List<Integer> preferred = new ArrayList<>();
        List<Integer> avoided = new ArrayList<>();
        List<Integer> nearlyFull = new ArrayList<>();
        while (!queue.isEmpty() && preferred.size() < MAX_CANDIDATE_COUNT) {
            int shard = queue.removeFirstShard();
            if (!canReceive(shard, byteCount)) {
                continue;
            }
            if (!hasFreeSpace(shard, byteCount, DiskSpace.BALANCE_LIMIT)) {
                nearlyFull.add(shard);
            } else {
                (opener.getRecipientHealth().isUnfitRecipient(shard) ? avoided : preferred).add(shard);
            }
        }
        preferred.addAll(avoided);
        preferred.addAll(nearlyFull);
        return List.copyOf(preferred.subList(0, Math.min(preferred.size(), MAX_CANDIDATE_COUNT)));
    }
}
