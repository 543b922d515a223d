package io.shardfence.shard.node;

import io.shardfence.protocol.LatencyRecorder;
import io.shardfence.protocol.NodeAddresses;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.DiskReport;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.LatencySource;
import io.shardfence.protocol.wire.RebuildStatus;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.TokenRedemption;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.host.RaftHost;
import java.util.List;
import java.util.function.Supplier;

/** Tells the coordinators the state of this server, and notes when it has last heard from them. */
final class ServerHeartbeats {
    private static final int MAX_REPORTED_ARCHIVE_COUNT = 8;
    private static final long HEARTBEAT_INTERVAL_MS = 500;
    /** Long enough for an acknowledgement to arrive through a relay. */
    private static final long COORDINATOR_SILENCE_TIMEOUT_MS = 4_000;

    /** XFS refuses writes while it still reports a few free blocks. */
    private static final long MAX_UNUSABLE_FREE_BYTES = 1 << 20;

    private static final int CAPACITY_PER_UNUSABLE_BYTE = 1_024;

    private final ServerServices server;
    private final RaftHost raftHost;
    private final NodeHistory history;
    private final CoordinatorLinks coordinatorLinks;
    private final TransferControl transferControl;
    private final Supplier<List<ShardView>> shardViews;
    private final Topology configuredTopology;
    private final ReplicaSizes replicaSizes;
    private LatencyRecorder routerLatencies = new LatencyRecorder(LatencySource.LATENCY_SOURCE_ROUTER);
    private List<Integer> savedCoordinators = List.of();
    private long coordinatorHeartbeatTimeMs;
    private long leaderHeartbeatExpiryMs = Long.MIN_VALUE;

    ServerHeartbeats(
            ServerServices server,
            RaftHost raftHost,
            NodeHistory history,
            CoordinatorLinks coordinatorLinks,
            TransferControl transferControl,
            Supplier<List<ShardView>> shardViews,
            Topology configuredTopology) {
        this.configuredTopology = configuredTopology;
        this.server = server;
        this.raftHost = raftHost;
        this.history = history;
        this.coordinatorLinks = coordinatorLinks;
        this.transferControl = transferControl;
        this.shardViews = shardViews;
        replicaSizes = new ReplicaSizes(server);
    }

    void start() {
        coordinatorHeartbeatTimeMs = server.getNowMs();
        server.env().scheduler().repeat(HEARTBEAT_INTERVAL_MS, this::sendHeartbeat);
        sendHeartbeat();
    }

    /** Notes that {@code topology} is durable on this server. */
    void recordSavedTopology(Topology topology) {
        savedCoordinators = Topologies.listStartedCoordinators(topology);
    }

    void recordCoordinatorHeartbeat(boolean isFromLeader) {
        coordinatorHeartbeatTimeMs = server.getNowMs();
        if (isFromLeader) {
            leaderHeartbeatExpiryMs = server.getNowMs() + COORDINATOR_SILENCE_TIMEOUT_MS;
        }
    }

    boolean hearsLeader() {
        return server.getNowMs() < leaderHeartbeatExpiryMs;
    }

    void setRouterLatencies(LatencyRecorder recorder) {
        routerLatencies = recorder;
    }

    LatencyRecorder getRouterLatencies() {
        return routerLatencies;
    }

    void sendHeartbeat() {
        transferControl.reportOpenMoves(shardViews.get());
        List<String> savedFiles = server.savedRows().listFiles();
        for (TokenRedemption request : raftHost.getShutdownTokens().takeRequests()) {
            server.directory()
                    .getCoordinators()
                    .forEach(node -> server.send(
                            node, Lane.CONTROL, Envelope.newBuilder().setTokenRedemption(request)));
        }
        ServerHeartbeat.Builder heartbeat = ServerHeartbeat.newBuilder();
        NodeAddresses.findChangedAddress(server.env().nodeId(), configuredTopology, getTopology())
                .ifPresent(heartbeat::setChangedAddress);
        coordinatorLinks.sendHeartbeat(heartbeat
                .setTopologyVersion(getTopology().getVersion())
                .setTopologyLeadershipId(getTopology().getLeadershipId())
                .setHistoryNumber(getTopology().getHistoryNumber())
                .setPlacementDecision(getTopology().getPlacementDecision())
                .setUnverified(!history.isVerified())
                .addAllSavedCoordinators(savedCoordinators)
                .setLegacyPlacement(server.directory().getLegacyPlacement())
                .setVersion(server.env().version().getReport())
                .setDisk(describeDisk())
                .setTransferLimit(transferControl.describeLimit())
                .addAllWaitingReplicas(raftHost.getWaitingReplicas())
                .addAllDamagedShards(raftHost.listDamagedGroups())
                .addAllRebuildingShards(raftHost.describeRebuilds().stream()
                        .map(RebuildStatus::getGroup)
                        .toList())
                .setStoreDamaged(raftHost.isStoreDamaged())
                .setStalled(isStalled())
                .addAllUnlinkedPeers(raftHost.checkIsolation())
                .setSlowResource(raftHost.getSlowResource())
                .addAllRowArchives(server.savedRows().listRowArchives().stream()
                        .limit(MAX_REPORTED_ARCHIVE_COUNT)
                        .toList())
                .addAllLatencies(routerLatencies.takeIncrements())
                .addAllLatencies(server.replies().getLatencies().takeIncrements())
                .addAllShardsAwaitingCompaction(shardViews.get().stream()
                        .filter(ShardView::awaitsCompaction)
                        .map(ShardView::shard)
                        .toList())
                .addAllPinnedCuts(server.backupWork().listPinnedCuts())
                .setSavedFileCount(savedFiles.size())
                .setFirstSavedFile(savedFiles.isEmpty() ? "" : savedFiles.get(0))
                .addAllLedGroups(raftHost.describeLedGroups()));
    }

    private DiskReport describeDisk() {
        DiskUsage usage = server.store().getDiskUsage();
        return DiskReport.newBuilder()
                .setCapacityBytes(usage.capacityBytes())
                .setFreeBytes(usage.freeBytes())
                .setReserveBytes(usage.reserveBytes())
                .setDeviceId(usage.deviceId())
                .setStoredBytes(usage.liveTableBytes())
                .addAllReplicaSizes(replicaSizes.collectSizes(shardViews.get()))
                .setRowBytes(shardViews.get().stream()
                        .mapToLong(view -> view.state().getByteCount())
                        .sum())
                .build();
    }

    /** A full disk need not hang, because leaders stop sending entries before it is full. */
    private boolean isStalled() {
        DiskUsage usage = server.store().getDiskUsage();
        return raftHost.isDiskHung()
                || (usage.capacityBytes() > 0
                        && usage.freeBytes()
                                <= Math.min(
                                        MAX_UNUSABLE_FREE_BYTES, usage.capacityBytes() / CAPACITY_PER_UNUSABLE_BYTE))
                || server.getNowMs() - coordinatorHeartbeatTimeMs >= COORDINATOR_SILENCE_TIMEOUT_MS;
    }

    private Topology getTopology() {
        return server.directory().getTopology();
    }
}
