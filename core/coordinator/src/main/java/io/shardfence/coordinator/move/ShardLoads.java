package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.monitor.NodeLiveness;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.coordinator.space.GrowthMonitor;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.wire.OpenMove;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardShares;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Each shard's load: its bytes plus a fixed cost per chunk, less the bytes by which its share exceeds the mean. A copy in flight may or may not commit, so the load is an
 * interval. A move that reduces the imbalance between a donor's minimum and a recipient's maximum does so in any case.
 */
public final class ShardLoads {
    public static final long CHUNK_COST_BYTES = 64 << 10;

    /** A large cluster measures its disks less often, which keeps that work near 1% of the thread. */
    private static final int MEASURED_NODES_PER_MS = 1;

    private final LeaderContext context;
    private final List<Projection> projections = new ArrayList<>();

    private final Long2LongLinkedOpenHashMap singleMoveBytesByPair = new Long2LongLinkedOpenHashMap();
    private final Int2LongLinkedOpenHashMap reservedBytesByServer = new Int2LongLinkedOpenHashMap();
    private final GrowthMonitor growth;
    private double[] weights = {};
    private boolean awaitsWeights = true;
    private IntSet shardsAwaitingReplicas = IntSets.emptySet();
    private long roomExpectedUntilMs = Long.MIN_VALUE;
    private boolean hasReplicaBacklog;
    private boolean hasUnevenServer;
    private long nextDeviationCheckMs = Long.MIN_VALUE;
    private long meanBytes;
    private @Nullable DiskSpace diskSpace;
    private long diskSpaceExpiryMs;

    private static final class Projection {
        long incomingBytes;
        long outgoingBytes;
        long outgoingLoad;
        long incomingLoad;
        int singleMoveCount;
        int keptCopyCount;
        long singleOutgoingLoad;
        long singleIncomingLoad;
    }

    public ShardLoads(LeaderContext context) {
        this.context = context;
        growth = new GrowthMonitor(context);
        // The first plan of a term takes up to half a second among 4,000 shards.
        ShardShares inherited = context.reports().getShares();
        if (inherited.getTopologyVersion() == context.state().getTopology().getVersion()) {
            setShares(inherited);
        }
    }

    /** Takes the result of a plan of the placement. The last known weights stay while the final placement is unknown. */
    public void setShares(ShardShares shares) {
        context.reports().setShares(shares);
        hasReplicaBacklog = shares.getHasReplicaBacklog();
        awaitsWeights = shares.getTopologyVersion() == 0;
        if (!awaitsWeights) {
            weights = shares.getWeightsList().stream()
                    .mapToDouble(Double::doubleValue)
                    .toArray();
        }
        shardsAwaitingReplicas = new IntRBTreeSet(shares.getDueShardsList());
    }

    /** Returns whether a replica of the shard is about to move, which would copy each chunk that arrives now a second time. */
    public boolean awaitsReplicaMove(int shard) {
        return shardsAwaitingReplicas.contains(shard);
    }

    /** Returns whether replica moves may yet give room to a shard that has none. */
    public boolean expectsFreeSpace() {
        return context.getNowMs() < roomExpectedUntilMs;
    }

    /** Returns whether the weights are about to change, so that a chunk moved now might have to move again. */
    public boolean awaitsWeights() {
        return awaitsWeights;
    }

    public void onTick() {
        Membership membership = context.state().membership;
        if (hasReplicaBacklog || membership.getTransitionalShards().stream().anyMatch(ShardInfo::getRebalancing)) {
            roomExpectedUntilMs = context.getNowMs() + DiskSpace.RECLAIM_DELAY_MS;
        }
        meanBytes = context.getTotalByteCount()
                / Math.max(1, membership.getLoadSharingShards().size());
        growth.onTick();
        diskSpace = context.getNowMs() < diskSpaceExpiryMs ? diskSpace : null;
    }

    /** It visits every replica, so it is computed on demand. A running rebalance does not ask. */
    public boolean hasUnevenServer() {
        if (context.getNowMs() >= nextDeviationCheckMs) {
            nextDeviationCheckMs = context.getNowMs() + NodeLiveness.HEARTBEAT_INTERVAL_MS;
            hasUnevenServer = ServerDeviations.hasUnevenServer(context, shard -> getWeight(shard) * (double) meanBytes);
        }
        return hasUnevenServer;
    }

    public long getRecentGrowthBytes() {
        return growth.getRecentGrowthBytes();
    }

    /** Returns the disks as of a recent tick, with the moves proposed since. */
    public DiskSpace getDiskSpace() {
        if (diskSpace == null
                || diskSpace.getTopologyVersion()
                        != context.state().getTopology().getVersion()) {
            diskSpace = createDiskSpace();
            diskSpaceExpiryMs =
                    context.getNowMs() + context.state().getTopology().getNodesCount() / MEASURED_NODES_PER_MS;
        }
        return diskSpace;
    }

    /** Returns a separate instance, on which a plan may reserve space. */
    public DiskSpace createDiskSpace() {
        DiskSpace space = new DiskSpace(context, shard -> getProjection(shard).incomingBytes);
        reservedBytesByServer.forEach(space::reserveOnServer);
        return space;
    }

    /** Counts the bytes of a proposed action, which the state shows only once it is applied. The result releases them. */
    public Runnable reserveSpace(Int2LongMap bytesByServer) {
        countReservation(bytesByServer, 1);
        return () -> countReservation(bytesByServer, -1);
    }

    private void countReservation(Int2LongMap bytesByServer, int sign) {
        for (Int2LongMap.Entry entry : bytesByServer.int2LongEntrySet()) {
            reservedBytesByServer.addTo(entry.getIntKey(), sign * entry.getLongValue());
            reservedBytesByServer.remove(entry.getIntKey(), 0);
            diskSpace = null;
        }
    }

    /** Returns the bytes that moves and copies, other than those of reshards, take from the shard. */
    public long getOutgoingBytes(int shard) {
        return getProjection(shard).outgoingBytes;
    }

    public long getLoad(int shard) {
        return getOwnedLoad(shard) - (long) ((getWeight(shard) - 1) * (double) meanBytes);
    }

    private double getWeight(int shard) {
        return shard < weights.length ? weights[shard] : 1;
    }

    public long getOwnedLoad(int shard) {
        return context.reports().getByteCount(shard)
                + CHUNK_COST_BYTES * context.state().map.getChunkCount(shard);
    }

    public long getMinLoad(int shard) {
        return getLoad(shard) - getProjection(shard).outgoingLoad;
    }

    public long getMaxLoad(int shard) {
        return getLoad(shard) + getProjection(shard).incomingLoad;
    }

    /** Returns the shard's proposed and unclosed moves, other than those of reshards. */
    int getSingleMoveCount(int shard) {
        return getProjection(shard).singleMoveCount - getProjection(shard).keptCopyCount;
    }

    /** Counts {@code copy} as one without a move if {@code sign} is 1, and undoes that if {@code sign} is -1. */
    void countKeptCopy(Copy copy, int sign) {
        if (!copy.isReshard()) {
            getProjection(copy.getDonor()).keptCopyCount += sign;
            getProjection(copy.getRecipient()).keptCopyCount += sign;
        }
    }

    /** Returns the load of those moves and copies that leave the shard. */
    public long getSingleOutgoingLoad(int shard) {
        return getProjection(shard).singleOutgoingLoad;
    }

    public long getSingleIncomingLoad(int shard) {
        return getProjection(shard).singleIncomingLoad;
    }

    /** Returns the bytes of those moves and copies that go from {@code donor} to {@code recipient}. */
    public long getSingleMoveBytes(int donor, int recipient) {
        return singleMoveBytesByPair.get(getPairKey(donor, recipient));
    }

    public static long getPairKey(int donor, int recipient) {
        return ((long) donor << Integer.SIZE) | recipient;
    }

    /** Adds a copy to the projection if {@code sign} is 1, and removes it if {@code sign} is -1. */
    public void projectCopy(TrackedCopy tracked, int sign) {
        Copy copy = tracked.copy;
        projectBytes(copy.getDonor(), copy.getRecipient(), sign * tracked.totalByteCount, copy.isReshard());
        projectLoad(
                copy.getDonor(),
                copy.getRecipient(),
                sign * (tracked.totalByteCount + CHUNK_COST_BYTES * copy.getChunkCount()));
        if (!copy.isReshard()) {
            projectSingleMove(copy.getDonor(), copy.getRecipient(), tracked.totalByteCount, sign);
        }
        countKeptCopy(copy, tracked.moveId == 0 ? sign : 0);
    }

    void projectProposal(OpenMove open, int sign) {
        projectBytes(open.getDonor(), open.getRecipient(), sign * open.getByteCount(), false);
        if (sign > 0 && diskSpace != null) {
            diskSpace.reserveOnShard(open.getRecipient(), open.getByteCount());
        }
        projectLoad(
                open.getDonor(),
                open.getRecipient(),
                sign * (open.getByteCount() + CHUNK_COST_BYTES * (1 + open.getExtraChunkCount())));
        projectSingleMove(open.getDonor(), open.getRecipient(), open.getByteCount(), sign);
    }

    private void projectBytes(int donor, int recipient, long byteCount, boolean isReshard) {
        getProjection(donor).outgoingBytes += isReshard ? 0 : byteCount;
        getProjection(recipient).incomingBytes += byteCount;
    }

    private void projectLoad(int donor, int recipient, long load) {
        getProjection(donor).outgoingLoad += load;
        getProjection(recipient).incomingLoad += load;
    }

    /** In the servers' queues a move has the fixed cost of one chunk, however many it covers. */
    private void projectSingleMove(int donor, int recipient, long byteCount, int sign) {
        getProjection(donor).singleMoveCount += sign;
        getProjection(recipient).singleMoveCount += sign;
        getProjection(donor).singleOutgoingLoad += sign * (byteCount + CHUNK_COST_BYTES);
        getProjection(recipient).singleIncomingLoad += sign * (byteCount + CHUNK_COST_BYTES);
        long pairKey = getPairKey(donor, recipient);
        singleMoveBytesByPair.addTo(pairKey, sign * byteCount);
        singleMoveBytesByPair.remove(pairKey, 0);
    }

    private Projection getProjection(int shard) {
        while (projections.size() <= shard) {
            projections.add(new Projection());
        }
        return projections.get(shard);
    }
}
