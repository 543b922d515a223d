package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ChunkMap;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses moves among one set of shards, from those above their mean load to those below it. A chunk moves only if its
 * load is at most half the difference between the two shards. So each move lowers the sum of squared loads and leaves
 * the donor at least as heavy as the recipient, and no sequence of moves can oscillate.
 */
final class BalanceRound {
    private final LeaderContext context;
    private final ShardLoads loads;
    private final ChunkPicker picker;
    private final List<Integer> shards;
    private final Tolerance tolerance;
    private final IntPredicate canDonate;
    private final IntPredicate canReceive;
    /** Heaviest first. A load is refreshed when its entry reaches the front. */
    private @Nullable NavigableSet<Donor> donors;

    private final long ordinaryChunkBytes;
    private long totalLoad;
    private int shardCount;

    private record Donor(long load, int shard) {
        static final Comparator<Donor> ORDER =
                Comparator.comparingLong(Donor::load).reversed().thenComparingInt(Donor::shard);
    }

    BalanceRound(
            LeaderContext context,
            ShardLoads loads,
            ChunkPicker picker,
            List<Integer> shards,
            Tolerance tolerance,
            IntPredicate canDonate,
            IntPredicate canReceive) {
        this.context = context;
        this.loads = loads;
        this.picker = picker;
        this.tolerance = tolerance;
        this.canDonate = canDonate;
        this.canReceive = canReceive;
        ordinaryChunkBytes = estimateChunkBytes(context, shards);
        // A shard that cannot take its share must not keep the other shards above the mean.
        long meanLoad = shards.stream().mapToLong(loads::getLoad).sum() / Math.max(1, shards.size());
        this.shards = shards.stream()
                .filter(shard -> loads.getLoad(shard) >= meanLoad || hasRoom(shard))
                .toList();
        shardCount = this.shards.size();
        for (int shard : this.shards) {
            totalLoad += loads.getLoad(shard);
        }
    }

    /** Returns the lightest shard that may receive a chunk, or -1. */
    int findRecipient() {
        int lightest = -1;
        long minLoad = getMeanLoad();
        for (int shard : shards) {
            long load = loads.getMaxLoad(shard);
            if (load < minLoad && canReceive.test(shard) && hasRoom(shard)) {
                lightest = shard;
                minLoad = load;
            }
        }
        return lightest;
    }

    /**
     * Returns a chunk for {@code recipient}, or -1. It prefers to extend the run that ends at {@code lastChunk}, and then the
     * run of the most loaded donor, which ends at {@code getLastChunk} of that donor.
     */
    int findChunk(int recipient, int lastChunk, IntUnaryOperator getLastChunk) {
        if (loads.getMaxLoad(recipient) >= getMeanLoad() || !canReceive.test(recipient)) {
            return -1;
        }
        int adjacent = picker.findAdjacentChunk(lastChunk, recipient);
        if (adjacent >= 0) {
            int owner = context.state().map.getOwner(adjacent);
            if (canDonate.test(owner)
                    && context.reports().getSizeBound(owner, adjacent) <= getMaxByteCount(owner, recipient)) {
                return adjacent;
            }
        }
        return findChunkOnMostLoadedDonor(recipient, getLastChunk);
    }

    private int findChunkOnMostLoadedDonor(int recipient, IntUnaryOperator getLastChunk) {
        NavigableSet<Donor> queue = getDonors();
        while (!queue.isEmpty()) {
            int donor = queue.first().shard();
            if (queue.first().load() != loads.getMinLoad(donor)) {
                queue.pollFirst();
                queue.add(new Donor(loads.getMinLoad(donor), donor));
                continue;
            }
            long maxByteCount = getMaxByteCount(donor, recipient);
            if (maxByteCount < 0) {
                return -1;
            }
            if (canDonate.test(donor)) {
                int adjacent = picker.findAdjacentChunk(getLastChunk.applyAsInt(donor), recipient);
                boolean extendsRun = adjacent >= 0
                        && context.state().map.getOwner(adjacent) == donor
                        && context.reports().getSizeBound(donor, adjacent) <= maxByteCount;
                int chunk = extendsRun ? adjacent : picker.pickRandomChunk(donor, maxByteCount);
                if (chunk >= 0) {
                    return chunk;
                }
                // Its load cannot move, so it must not keep the other shards below the mean.
                totalLoad -= loads.getLoad(donor);
                shardCount--;
            }
            queue.pollFirst();
        }
        return -1;
    }

    /** Returns the size of the largest chunk that may move between the two shards. It is negative if none may. */
    private long getMaxByteCount(int donor, int recipient) {
        long donorLoad = loads.getMinLoad(donor);
        long difference = donorLoad - loads.getMaxLoad(recipient);
        ChunkMap map = context.state().map;
        if (donorLoad <= getMeanLoad()
                || difference
                        <= tolerance.getMaxDifference(
                                getMeanLoad(), map.getChunkCount(donor), map.getChunkCount(recipient))) {
            return -1;
        }
        return Math.min(difference / 2 - ShardLoads.CHUNK_COST_BYTES, getRoom(recipient));
    }

    /** Returns whether the shard has room for an ordinary chunk. */
    private boolean hasRoom(int shard) {
        return getRoom(shard) > ordinaryChunkBytes;
    }

    private static long estimateChunkBytes(LeaderContext context, List<Integer> shards) {
        long byteCount = 0;
        long chunkCount = 0;
        for (int shard : shards) {
            byteCount += context.reports().getReport(shard).getByteCount();
            chunkCount += context.state().map.getChunkCount(shard);
        }
        // Twice the mean, because a move reserves an upper bound on its chunk's size.
        return 2 * byteCount / Math.max(1, chunkCount);
    }

    private long getRoom(int shard) {
        return loads.getDiskSpace().getShardRoom(shard, DiskSpace.BALANCE_LIMIT);
    }

    private long getMeanLoad() {
        return totalLoad / Math.max(1, shardCount);
    }

    private NavigableSet<Donor> getDonors() {
        if (donors == null) {
            donors = new TreeSet<>(Donor.ORDER);
            for (int shard : shards) {
                donors.add(new Donor(loads.getMinLoad(shard), shard));
            }
        }
        return donors;
    }
}
