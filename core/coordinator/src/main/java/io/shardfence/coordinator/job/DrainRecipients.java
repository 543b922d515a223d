package io.shardfence.coordinator.job;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.move.ShardQueue;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.coordinator.state.PlacementRules;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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

    private final LeaderContext context;
    private final MoveOpener opener;
    private final ShardLoads loads;
    private @Nullable Ranking ranking;
    private int choiceCount;
    private long rankingCount;

    private record Ranking(
            PlacementRules.@Nullable Rule rule, long topologyVersion, long expiryMs, List<Integer> candidates) {}

    DrainRecipients(LeaderContext context, MoveOpener opener, ShardLoads loads) {
        this.context = context;
        this.opener = opener;
        this.loads = loads;
    }

    /** Returns how often all shards have been ranked. */
    long getRankingCount() {
        return rankingCount;
    }

    /** Returns the lightest shard for {@code chunk} of {@code drainedShard} that is not excluded, or -1. */
    int chooseRecipient(int chunk, int drainedShard, IntPredicate isExcluded) {
        long byteCount = context.reports().getSizeBound(drainedShard, chunk);
        return listCandidates(chunk, drainedShard, byteCount).stream()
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

    private List<Integer> listCandidates(int chunk, int drainedShard, long byteCount) {
        PlacementRules.Rule rule = context.state().placementRules.findRule(chunk);
        long topologyVersion = context.state().getTopology().getVersion();
        if (ranking != null
                && Objects.equals(ranking.rule(), rule)
                && ranking.topologyVersion() == topologyVersion
                && context.getNowMs() < ranking.expiryMs()
                && ++choiceCount < MAX_CANDIDATE_COUNT) {
            return ranking.candidates();
        }
        List<Integer> allowed = DrainDriver.getAllowedRecipients(context.state(), chunk, drainedShard);
        if (allowed.size() <= MAX_CANDIDATE_COUNT) {
            return allowed;
        }
        ranking = new Ranking(
                rule, topologyVersion, context.getNowMs() + RANKING_LIFETIME_MS, rankShards(allowed, byteCount));
        choiceCount = 0;
        rankingCount++;
        return ranking.candidates();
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
