package io.shardfence.coordinator.space;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.wire.DiskReport;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;

/**
 * The servers' disks at one moment, with the data that is on its way. Sizes are bytes on disk, unless they are said to be rows.
 * A silent server counts as it last reported, since it must catch up when it returns, and one that never did has unlimited room. See journal/decisions/capacity.md.
 */
public final class DiskSpace {
    /** The shares of a server's usable space up to which it takes optional data, keeps data, and takes data that must go somewhere. */
    public static final double BALANCE_LIMIT = 0.85;

    public static final double SHED_LIMIT = 0.90;
    public static final double HARD_LIMIT = 0.95;

    /** The share up to which a server takes the chunks that make room for a lost replica, if none below {@link #SHED_LIMIT} can. */
    public static final double REPAIR_LIMIT = 0.94;

    /** The store frees the space of moved rows within this time. */
    public static final long RECLAIM_DELAY_MS = 10_000;

    /** A server makes this share of its usable space free beyond what a planned replica needs, so that writes do not use it up. */
    private static final double PLANNED_ROOM_SLACK = 0.02;

    private final Topology topology;
    private final StoredRatios ratios;
    private final Int2ObjectLinkedOpenHashMap<Server> servers = new Int2ObjectLinkedOpenHashMap<>();
    private final long[] rowBytesByShard;
    private final Set<Integer> lostServers;

    /** Directories with different quotas have one device, but not one capacity. */
    private record FileSystemId(String host, long deviceId, long capacityBytes) {}

    private static final class Server {
        final List<ShardInfo> shards = new ArrayList<>();
        DiskReport report = DiskReport.getDefaultInstance();

        /** What rebuilds, copies and planned replicas will add. */
        long pendingBytes;

        /** What the server has reported, but its shards no longer own. */
        long departedBytes;

        /** The part of {@link #pendingBytes} for planned replicas, which arrive only once there is room. */
        long plannedBytes;

        boolean hasPlannedReplica;
    }

    /** {@code getIncomingBytes} gives the rows that copies will bring a shard. */
    public DiskSpace(LeaderContext context, IntToLongFunction getIncomingBytes) {
        topology = context.state().getTopology();
        ratios = new StoredRatios(context);
        lostServers = ServerStates.classifyServers(context, topology).lost();
        rowBytesByShard = new long[topology.getShardsCount()];
        for (ShardInfo shard : topology.getShardsList()) {
            rowBytesByShard[shard.getId()] =
                    context.reports().getByteCount(shard.getId()) + getIncomingBytes.applyAsLong(shard.getId());
            for (int index = 0; index < shard.getReplicasCount(); index++) {
                getServer(shard.getReplicas(index)).shards.add(shard);
            }
        }
        topology.getNodesList().forEach(node -> measureServer(context, node.getId()));
        for (ShardInfo shard : context.state().membership.getTransitionalShards()) {
            if (shard.hasPlannedMove()) {
                Server recipient = getServer(shard.getPlannedMove().getToNode());
                recipient.shards.add(shard);
                recipient.pendingBytes += getReplicaBytes(shard.getId());
                recipient.plannedBytes += getReplicaBytes(shard.getId());
                recipient.hasPlannedReplica = true;
            }
        }
    }

    /** Returns the share of its usable space that a server has filled. At 1 it refuses writes. */
    public static double getFullness(DiskReport report) {
        return getUsableBytes(report) == 0 ? 1 : (double) report.getStoredBytes() / (double) getUsableBytes(report);
    }

    /** The log, other programs' files and the reserve are not usable. */
    static long getUsableBytes(DiskReport report) {
        return Math.max(0, report.getStoredBytes() + report.getFreeBytes() - report.getReserveBytes());
    }

    public long getTopologyVersion() {
        return topology.getVersion();
    }

    public StoredRatios getRatios() {
        return ratios;
    }

    /** Returns the shards that have a replica on {@code server}, or a planned one. */
    public List<ShardInfo> getShards(int server) {
        return getServer(server).shards;
    }

    public boolean hasPlannedReplica(int server) {
        return getServer(server).hasPlannedReplica;
    }

    /** Returns the share of the usable space of {@code server} that {@code byteCount} would fill. */
    public double toFullness(int server, double byteCount) {
        DiskReport report = getServer(server).report;
        return report.getCapacityBytes() == 0 ? 0 : byteCount / (double) Math.max(1, getUsableBytes(report));
    }

    /** Returns what {@code server} can take before it is filled to {@code limit}. */
    public long getServerFreeBytes(int server, double limit) {
        Server entry = getServer(server);
        return entry.report.getCapacityBytes() == 0
                ? Long.MAX_VALUE
                : Math.max(
                        0,
                        (long) (limit * (double) getUsableBytes(entry.report))
                                - entry.report.getStoredBytes()
                                - entry.pendingBytes);
    }

    /** Returns each set of two or more servers that share a file system. */
    public List<List<Integer>> listSharedDisks() {
        Map<FileSystemId, List<Integer>> serversByFileSystem = new LinkedHashMap<>();
        for (NodeInfo node : topology.getNodesList()) {
            DiskReport report = getServer(node.getId()).report;
            if (report.getDeviceId() != 0 && !lostServers.contains(node.getId())) {
                serversByFileSystem
                        .computeIfAbsent(
                                new FileSystemId(node.getHost(), report.getDeviceId(), report.getCapacityBytes()),
                                id -> new ArrayList<>())
                        .add(node.getId());
            }
        }
        return serversByFileSystem.values().stream()
                .filter(sharing -> sharing.size() > 1)
                .toList();
    }

    /** Returns what {@code sharingServers} can take together before their one file system is filled to {@code limit}. */
    public long getSharedFreeBytes(List<Integer> sharingServers, double limit) {
        long storedBytes = 0;
        long pendingBytes = 0;
        long spareBytes = Long.MAX_VALUE;
        for (int server : sharingServers) {
            Server entry = getServer(server);
            storedBytes += entry.report.getStoredBytes();
            pendingBytes += entry.pendingBytes;
            spareBytes = Math.min(spareBytes, entry.report.getFreeBytes() - entry.report.getReserveBytes());
        }
        return Math.max(0, (long) (limit * (double) (storedBytes + spareBytes)) - storedBytes - pendingBytes);
    }

    /** Lowers {@code limit} to the fullness at which {@code server} accepts no more table files. That matters on small disks. */
    public double getTransferLimit(int server, double limit) {
        long reserveBytes = getServer(server).report.getReserveBytes();
        return Math.min(
                limit, 1 - toFullness(server, (double) (DiskUsage.getMarginBytes(reserveBytes) - reserveBytes)));
    }

    /** Returns the size of a new replica of the shard, with the rows that the shard will receive. */
    public long getReplicaBytes(int shard) {
        return ratios.toStoredBytes(shard, rowBytesByShard[shard]);
    }

    /** Returns the rows for which the shard's fullest replica has room. A lost server would block moves for ever, so it does not count. */
    public long getShardFreeBytes(int shard, double limit) {
        return shard < topology.getShardsCount() ? computeShardFreeBytes(shard, server -> limit) : Long.MAX_VALUE;
    }

    /** Returns a lower bound on {@link #getShardFreeBytes} of every shard, without visiting the shards. */
    public long getMinShardFreeBytes(double limit) {
        long roomBytes = Long.MAX_VALUE;
        for (NodeInfo node : topology.getNodesList()) {
            roomBytes = Math.min(roomBytes, getServerFreeBytes(node.getId(), limit));
        }
        return (long) ((double) roomBytes / ratios.getMedianRatio());
    }

    /**
     * Returns the rows that {@code recipient} can take from {@code donor}. A server of both ends no fuller, so it needs room
     * only during the move, and its planned replicas do not count.
     */
    public long getMoveFreeBytes(int donor, int recipient, double limit) {
        List<Integer> donorServers = Topologies.getPlannedReplicas(topology.getShards(donor));
        return computeShardFreeBytes(
                recipient,
                server -> donorServers.contains(server)
                        ? limit + toFullness(server, (double) getServer(server).plannedBytes)
                        : limit);
    }

    private long computeShardFreeBytes(int shard, IntToDoubleFunction getLimit) {
        ShardInfo info = topology.getShards(shard);
        int plannedServer = info.getPlannedMove().getToNode();
        long roomBytes = info.hasPlannedMove()
                ? getServerFreeBytes(plannedServer, getLimit.applyAsDouble(plannedServer))
                : Long.MAX_VALUE;
        for (int index = 0; index < info.getReplicasCount(); index++) {
            int server = info.getReplicas(index);
            if (!lostServers.contains(server)) {
                roomBytes = Math.min(roomBytes, getServerFreeBytes(server, getLimit.applyAsDouble(server)));
            }
        }
        return (long) ((double) roomBytes / ratios.getMedianRatio());
    }

    /** Returns what must leave {@code server} to bring it down to {@link #SHED_LIMIT}, with its planned replicas. */
    public long getExcessBytes(int server) {
        Server entry = getServer(server);
        if (entry.report.getCapacityBytes() == 0) {
            return 0;
        }
        double liveBytes = Math.min(
                (double) entry.report.getStoredBytes(), StoredRatios.MAX_RATIO * (double) entry.report.getRowBytes());
        double limit = SHED_LIMIT;
        if (entry.hasPlannedReplica) {
            liveBytes += (double) entry.pendingBytes;
            limit = Math.min(limit, getTransferLimit(server, HARD_LIMIT) - PLANNED_ROOM_SLACK);
        }
        return Math.max(0, (long) (liveBytes - limit * (double) getUsableBytes(entry.report)) - entry.departedBytes);
    }

    public void reserveOnServer(int server, long byteCount) {
        getServer(server).pendingBytes += byteCount;
    }

    public void reserveOnShard(int shard, long rowBytes) {
        if (shard < topology.getShardsCount()) {
            ShardInfo info = topology.getShards(shard);
            long byteCount = (long) (ratios.getMedianRatio() * (double) rowBytes);
            info.getReplicasList().forEach(server -> reserveOnServer(server, byteCount));
            if (info.hasPlannedMove()) {
                reserveOnServer(info.getPlannedMove().getToNode(), byteCount);
            }
        }
    }

    /** What a server's shards own beyond its own report covers new replicas, lagging ones and the report's age. */
    private void measureServer(LeaderContext context, int node) {
        Server server = getServer(node);
        server.report = context.liveness().getLatestDisk(node);
        long missingRowBytes = -server.report.getRowBytes();
        for (ShardInfo shard : server.shards) {
            missingRowBytes += rowBytesByShard[shard.getId()];
        }
        for (ShardInfo shard : server.shards) {
            if (Topologies.isChangingReplicas(shard)
                    && !Topologies.getPreviousReplicas(shard).contains(node)) {
                // A replica reports no rows before its rebuild ends, but those that have arrived are on its disk.
                long rowBytes = Math.max(0, Math.min(missingRowBytes, rowBytesByShard[shard.getId()]));
                missingRowBytes -= rowBytes;
                server.pendingBytes += ratios.toStoredBytes(
                        shard.getId(),
                        Math.max(
                                0,
                                rowBytes
                                        - context.liveness()
                                                .getMemberHealth(shard.getId(), node)
                                                .getRebuild()
                                                .getReceivedByteCount()));
            }
        }
        long missingBytes = (long) (ratios.getMedianRatio() * (double) missingRowBytes);
        server.pendingBytes += Math.max(0, missingBytes);
        server.departedBytes = Math.max(0, -missingBytes);
    }

    private Server getServer(int node) {
        return servers.computeIfAbsent(node, id -> new Server());
    }
}
