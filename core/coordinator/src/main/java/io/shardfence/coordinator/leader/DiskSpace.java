package io.shardfence.coordinator.leader;

import io.shardfence.protocol.wire.DiskReport;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.IntToLongFunction;

/**
 * The servers' disks at one moment, with the rows that are on their way. Sizes are bytes of rows, as shards report them.
 * A silent server counts as it last reported, since it must catch up when it returns, and one that never did has unlimited room. See journal/capacity.md.
 */
final class DiskSpace {
    /** The shares of a server's usable space up to which it takes optional data, keeps data, and takes data that must go somewhere. */
    static final double BALANCE_LIMIT = 0.85;

    static final double SHED_LIMIT = 0.90;
    static final double HARD_LIMIT = 0.95;

    /** With fewer rows on each server, memtables distort the ratio of stored bytes to rows. */
    private static final long MIN_RATIO_SAMPLE_BYTES = 1L << 30;

    private static final double MIN_STORED_RATIO = 0.2;
    /** Stored bytes beyond this multiple of the rows are deleted or overwritten rows, which the store reclaims by itself. */
    private static final double MAX_STORED_RATIO = 2;

    private final Topology topology;
    private final Int2ObjectLinkedOpenHashMap<DiskReport> reports = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2LongLinkedOpenHashMap pendingBytesByNode = new Int2LongLinkedOpenHashMap();
    /** The rows that a server has reported, but that its shards no longer own. */
    private final Int2LongLinkedOpenHashMap departedBytesByNode = new Int2LongLinkedOpenHashMap();

    private final long[] bytesByShard;
    private final double storedRatio;

    /** {@code getIncomingBytes} gives the bytes that copies will bring a shard. */
    DiskSpace(LeaderContext context, IntToLongFunction getIncomingBytes) {
        topology = context.state().getTopology();
        bytesByShard = new long[topology.getShardsCount()];
        long storedBytes = 0;
        long rowBytes = 0;
        for (NodeInfo node : topology.getNodesList()) {
            DiskReport report = context.liveness().getLatestDisk(node.getId());
            if (report.getCapacityBytes() > 0) {
                reports.put(node.getId(), report);
                pendingBytesByNode.put(node.getId(), -report.getRowBytes());
                storedBytes += report.getStoredBytes();
                rowBytes += report.getRowBytes();
            }
        }
        storedRatio = rowBytes < MIN_RATIO_SAMPLE_BYTES * Math.max(1, reports.size())
                ? 1
                : Math.max(MIN_STORED_RATIO, Math.min(MAX_STORED_RATIO, (double) storedBytes / (double) rowBytes));
        // What a server's shards own beyond its own report covers new replicas, lagging ones and the report's age.
        for (ShardInfo shard : topology.getShardsList()) {
            bytesByShard[shard.getId()] =
                    context.reports().getReport(shard.getId()).getByteCount()
                            + getIncomingBytes.applyAsLong(shard.getId());
            reserveOnShard(shard.getId(), bytesByShard[shard.getId()]);
        }
        for (Int2LongMap.Entry pending : pendingBytesByNode.int2LongEntrySet()) {
            departedBytesByNode.put(pending.getIntKey(), Math.max(0, -pending.getLongValue()));
            pending.setValue(Math.max(0, pending.getLongValue()));
        }
    }

    /** Returns the share of its usable space that a server has filled. At 1 it refuses writes. */
    static double getFullness(DiskReport report) {
        return getUsableBytes(report) == 0 ? 1 : (double) report.getStoredBytes() / (double) getUsableBytes(report);
    }

    /** Returns the bytes of rows that {@code server} can take before it is filled to {@code limit}. */
    long getServerRoom(int server, double limit) {
        DiskReport report = reports.get(server);
        if (report == null) {
            return Long.MAX_VALUE;
        }
        double roomBytes = (limit * (double) getUsableBytes(report) - (double) report.getStoredBytes()) / storedRatio;
        return Math.max(0, (long) roomBytes - pendingBytesByNode.get(server));
    }

    /** Returns the rows that the shard owns or will receive. */
    long getShardBytes(int shard) {
        return bytesByShard[shard];
    }

    /** Returns the room of the shard's fullest replica. */
    long getShardRoom(int shard, double limit) {
        long roomBytes = Long.MAX_VALUE;
        for (int index = 0;
                shard < topology.getShardsCount()
                        && index < topology.getShards(shard).getReplicasCount();
                index++) {
            roomBytes =
                    Math.min(roomBytes, getServerRoom(topology.getShards(shard).getReplicas(index), limit));
        }
        return roomBytes;
    }

    /** Returns the bytes of rows that must leave {@code server} to bring it down to {@link #SHED_LIMIT}. */
    long getExcessBytes(int server) {
        DiskReport report = reports.get(server);
        if (report == null) {
            return 0;
        }
        double liveBytes = Math.min((double) report.getStoredBytes(), MAX_STORED_RATIO * (double) report.getRowBytes());
        return Math.max(
                0,
                (long) ((liveBytes - SHED_LIMIT * (double) getUsableBytes(report)) / storedRatio)
                        - departedBytesByNode.get(server));
    }

    void reserveOnServer(int server, long byteCount) {
        pendingBytesByNode.addTo(server, byteCount);
    }

    void reserveOnShard(int shard, long byteCount) {
        if (shard < topology.getShardsCount()) {
            topology.getShards(shard).getReplicasList().forEach(server -> reserveOnServer(server, byteCount));
        }
    }

    /** The log, other programs' files and the reserve are not usable. */
    static long getUsableBytes(DiskReport report) {
        return Math.max(0, report.getStoredBytes() + report.getFreeBytes() - report.getReserveBytes());
    }
}
