package io.shardfence.coordinator.balance;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.move.ShardQueue;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.coordinator.state.ChunkMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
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
    /** Fewer bytes between two shards are no backlog, so small chunks keep moving in runs. */
    private static final long BACKLOG_UNIT_BYTES = 4 << 20;

    /**
     * A donor gives away chunks of this size in ascending order, whatever their recipients. Each gap between them would make all its
     * replicas rewrite two table files. See journal/decisions/move-cost.md.
     */
    private static final long LARGE_CHUNK_BYTES = 4 << 20;

    private final LeaderContext context;
    private final ShardLoads loads;
    private final ChunkPicker picker;
    private final IntList shards;
    private final Tolerance tolerance;
    private final IntPredicate canDonate;
    private final IntPredicate canReceive;
    /** The heaviest shards, heaviest first. A load is refreshed when its entry is visited. */
    private final NavigableSet<Donor> donors = new TreeSet<>(Donor.ORDER);
    /** The shards that no search has reached yet, by their negated load. */
    private @Nullable ShardQueue unvisitedDonors;

    /** The shards that have not been found unable to receive, lightest first. Entries are refreshed likewise. */
    private @Nullable ShardQueue recipients;

    private final long ordinaryChunkBytes;
    private final long initialTotalLoad;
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
            IntList shards,
            Tolerance tolerance,
            IntPredicate canDonate,
            IntPredicate canReceive) {
        this.context = context;
        this.loads = loads;
        this.picker = picker;
        this.tolerance = tolerance;
        this.canDonate = canDonate;
        this.canReceive = canReceive;
        long byteCount = 0;
        long chunkCount = 0;
        long load = 0;
        for (int index = 0; index < shards.size(); index++) {
            int shard = shards.getInt(index);
            byteCount += context.reports().getByteCount(shard);
            chunkCount += context.state().map.getChunkCount(shard);
            load += loads.getLoad(shard);
        }
        // Twice the mean, because a move reserves an upper bound on its chunk's size.
        ordinaryChunkBytes = 2 * byteCount / Math.max(1, chunkCount);
        if (loads.expectsFreeSpace()
                || loads.getDiskSpace().getMinShardFreeBytes(DiskSpace.BALANCE_LIMIT) > ordinaryChunkBytes) {
            this.shards = shards;
            initialTotalLoad = load;
        } else {
            // A shard that cannot take its share must not keep the other shards above the mean.
            long meanLoad = load / Math.max(1, shards.size());
            this.shards = IntArrayList.toList(
                    shards.intStream().filter(shard -> loads.getLoad(shard) >= meanLoad || hasFreeSpace(shard)));
            initialTotalLoad = this.shards.intStream().mapToLong(loads::getLoad).sum();
        }
        restart();
    }

    /** Considers all shards again, after {@code canDonate} or {@code canReceive} has come to admit more. */
    void restart() {
        shardCount = shards.size();
        totalLoad = initialTotalLoad;
        donors.clear();
        unvisitedDonors = null;
        recipients = null;
    }

    /** Returns the lightest shard that may receive a chunk, or -1. */
    int findRecipient() {
        if (recipients == null) {
            recipients = new ShardQueue(shards, loads::getMaxLoad);
        }
        while (!recipients.isEmpty() && recipients.getFirstKey() < getMeanLoad()) {
            int shard = recipients.getFirstShard();
            if (recipients.getFirstKey() != loads.getMaxLoad(shard)) {
                recipients.setFirstKey(loads.getMaxLoad(shard));
            } else if (canReceive.test(shard) && !loads.awaitsReplicaMove(shard) && hasFreeSpace(shard)) {
                return shard;
            } else {
                recipients.removeFirstShard();
            }
        }
        return -1;
    }

    /**
     * Returns a chunk for {@code recipient}, or -1. It prefers to extend the run that ends at {@code lastChunk}, and then the
     * run of the best donor, which ends at {@code getLastChunk} of that donor. Large chunks have one run for each donor instead.
     */
    int findChunk(int recipient, int lastChunk, IntUnaryOperator getLastChunk) {
        if (loads.getMaxLoad(recipient) >= getMeanLoad() || !canReceive.test(recipient)) {
            return -1;
        }
        int adjacent = picker.findAdjacentChunk(lastChunk, recipient);
        if (adjacent >= 0 && canExtendRun(adjacent, recipient)) {
            return adjacent;
        }
        for (Donor donor = findDonor(recipient); donor != null; donor = findDonor(recipient)) {
            int chunk = findChunkOnDonor(donor.shard(), recipient, getLastChunk.applyAsInt(donor.shard()));
            if (chunk >= 0) {
                return chunk;
            }
            // Its load cannot move, so it must not keep the other shards below the mean.
            totalLoad -= loads.getLoad(donor.shard());
            shardCount--;
            donors.remove(donor);
        }
        return -1;
    }

    /**
     * Returns the end of a move that begins at {@code start}, a result of {@link #findChunk}. It covers the following tiny chunks for
     * as long as each of them would get a move of its own.
     */
    int findMoveEnd(int start, int recipient) {
        int donor = context.state().map.getOwner(start);
        long maxLoad = Math.min(getMeanLoad() - loads.getMaxLoad(recipient), loads.getMinLoad(donor) - getMeanLoad());
        return picker.findMoveEnd(start, Math.min(maxLoad, getMaxByteCount(donor, recipient)));
    }

    private boolean canExtendRun(int chunk, int recipient) {
        int owner = context.state().map.getOwner(chunk);
        return canDonate.test(owner)
                && !isLarge(owner, chunk)
                && getBacklog(owner, recipient) == 0
                && context.reports().getSizeBound(owner, chunk) <= getMaxByteCount(owner, recipient);
    }

    /**
     * Returns the most loaded of the donors that have the least backlog for {@code recipient}. So a slow pair of shards
     * collects no queue, and other pairs make the moves that it would have made.
     */
    private @Nullable Donor findDonor(int recipient) {
        Donor best = null;
        long minBacklog = Long.MAX_VALUE;
        for (Donor donor = findNextDonor(null); donor != null && minBacklog > 0; donor = findNextDonor(donor)) {
            int shard = donor.shard();
            if (donor.load() != loads.getMinLoad(shard)) {
                donors.remove(donor);
                donors.add(new Donor(loads.getMinLoad(shard), shard));
            } else if (getMaxByteCount(shard, recipient) < 0) {
                break;
            } else if (!canDonate.test(shard)) {
                donors.remove(donor);
            } else if (getBacklog(shard, recipient) < minBacklog) {
                best = donor;
                minBacklog = getBacklog(shard, recipient);
            }
        }
        return best;
    }

    private int findChunkOnDonor(int donor, int recipient, int lastChunk) {
        long maxByteCount = getMaxByteCount(donor, recipient);
        int adjacent = picker.findAdjacentChunk(lastChunk, recipient);
        boolean extendsRun = adjacent >= 0
                && context.state().map.getOwner(adjacent) == donor
                && context.reports().getSizeBound(donor, adjacent) <= maxByteCount;
        if (extendsRun && !isLarge(donor, adjacent)) {
            return adjacent;
        }
        int first = picker.findFirstChunk(donor, maxByteCount);
        if (first < 0 || isLarge(donor, first)) {
            return first;
        }
        return extendsRun ? adjacent : picker.pickRandomChunk(donor, maxByteCount);
    }

    private boolean isLarge(int donor, int chunk) {
        return context.reports().getSizeBound(donor, chunk) >= LARGE_CHUNK_BYTES;
    }

    private long getBacklog(int donor, int recipient) {
        return loads.getSingleMoveBytes(donor, recipient) / BACKLOG_UNIT_BYTES;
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
        return Math.min(difference / 2 - ShardLoads.CHUNK_COST_BYTES, getFreeBytes(recipient));
    }

    /** Returns whether the shard has room for an ordinary chunk. */
    private boolean hasFreeSpace(int shard) {
        return getFreeBytes(shard) > ordinaryChunkBytes;
    }

    private long getFreeBytes(int shard) {
        return loads.getDiskSpace().getShardFreeBytes(shard, DiskSpace.BALANCE_LIMIT);
    }

    private long getMeanLoad() {
        return totalLoad / Math.max(1, shardCount);
    }

    /** Returns the donor after {@code previous}, or the heaviest if that is null. */
    private @Nullable Donor findNextDonor(@Nullable Donor previous) {
        if (unvisitedDonors == null) {
            unvisitedDonors = new ShardQueue(shards, shard -> -loads.getMinLoad(shard));
        }
        Donor next = previous != null ? donors.higher(previous) : donors.isEmpty() ? null : donors.first();
        if (unvisitedDonors.isEmpty()) {
            return next;
        }
        Donor unvisited = new Donor(-unvisitedDonors.getFirstKey(), unvisitedDonors.getFirstShard());
        if (next != null && Donor.ORDER.compare(next, unvisited) < 0) {
            return next;
        }
        unvisitedDonors.removeFirstShard();
        donors.add(unvisited);
        return unvisited;
    }
}
