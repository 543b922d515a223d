package io.shardfence.shard.node;

import io.shardfence.protocol.CoordinatorTokens;
import io.shardfence.protocol.LatencyRecorder;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.TopologyDeltas;
import io.shardfence.protocol.Verification;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.DamagedStores;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.HistoryStore;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.LoadWorkers;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.env.MarkerStore;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.protocol.env.SavedRows;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.DiskReport;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.LatencySource;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.RebuildStatus;
import io.shardfence.protocol.wire.Relay;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.TokenRedemption;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.RaftOptions;
import io.shardfence.raft.Replica;
import io.shardfence.raft.StateMachine;
import io.shardfence.raft.context.ShutdownTokens;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.raft.volume.MarkerKeeper;
import io.shardfence.shard.backup.BackupWork;
import io.shardfence.shard.context.ReportBatcher;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.context.ShardDirectory;
import io.shardfence.shard.copy.CopyReceiver;
import io.shardfence.shard.copy.CopyScheduler;
import io.shardfence.shard.load.TableBuilds;
import io.shardfence.shard.query.QueryHandler;
import io.shardfence.shard.query.RetainedShards;
import io.shardfence.shard.request.ClientReplies;
import io.shardfence.shard.request.LeaderWatches;
import io.shardfence.shard.request.PendingOperation;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.transfer.Detours;
import io.shardfence.transfer.Direction;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The logic of one server process: any number of shard replicas, without I/O and on one thread. */
public final class ServerNode implements Endpoint {
    private static final int MAX_REPORTED_ARCHIVE_COUNT = 8;
    private static final long HEARTBEAT_INTERVAL_MS = 500;
    /** Long enough for an acknowledgement to arrive through a relay. */
    private static final long COORDINATOR_SILENCE_TIMEOUT_MS = 4_000;

    /** XFS refuses writes while it still reports a few free blocks. */
    private static final long MAX_UNUSABLE_FREE_BYTES = 1 << 20;

    private static final int CAPACITY_PER_UNUSABLE_BYTE = 1_024;
    private static final byte[] TOPOLOGY_KEY = {'t'};

    private final NodeHistory history;
    private final Verification verification;
    private final RecoveryResponder recoveryResponder;
    private final ServerServices server;
    private final TransferControl transferControl;
    private final HostedShards shards;
    private final JobWorker jobWorker;
    private final LeaderWatches leaderWatches;
    private final RaftHost raftHost;
    private final MarkerKeeper markerKeeper;
    private final RelayedClients relayedClients;
    private final CoordinatorLinks coordinatorLinks;
    private final ReplicaSizes replicaSizes;
    private final RetainedShards retainedShards;
    private final LatencyRecorder routerLatencies = new LatencyRecorder(LatencySource.LATENCY_SOURCE_ROUTER);
    private Consumer<Topology> topologyListener = topology -> {};
    private List<Integer> savedCoordinators = List.of();
    private List<Integer> assignedShards = List.of();
    private int unsavedTopologyCount;
    private boolean hasReplacedStores;
    private long coordinatorHeartbeatTimeMs;
    private long leaderHeartbeatExpiryMs = Long.MIN_VALUE;

    /** {@code seed} has version 0 and supplies addresses until a coordinator sends the topology. */
    public ServerNode(
            Environment env,
            LogStore logStore,
            StateStore stateStore,
            HistoryStore historyStore,
            MarkerStore markerStore,
            SavedRows savedRows,
            Topology seed,
            ShardRules rules,
            RaftOptions options) {
        history = new NodeHistory(historyStore, env.network());
        ShardDirectory directory = new ShardDirectory(seed);
        relayedClients = new RelayedClients(env.network());
        coordinatorLinks = new CoordinatorLinks(env.withNetwork(relayedClients), directory, history::getId);
        raftHost = new RaftHost(env, logStore, stateStore, new ShardFactory(), options);
        BackupWork backupWork = new BackupWork(env.scheduler());
        server = new ServerServices(
                env.withNetwork(coordinatorLinks),
                rules,
                stateStore,
                savedRows,
                raftHost.getTransfers(),
                raftHost.getPacer(),
                directory,
                new ReportBatcher(env.withNetwork(coordinatorLinks), directory),
                new ClientReplies(env.withNetwork(relayedClients)),
                backupWork,
                new TableBuilds(env, stateStore, backupWork.getSecrets()),
                new CopyScheduler(
                        env.scheduler(),
                        raftHost.getPacer(),
                        stateStore.getTableFiles().getMaxExportCount()));
        verification = new Verification(server.env(), history, raftHost::isKnownMember);
        leaderWatches = new LeaderWatches(server.replies());
        transferControl = new TransferControl(server);
        shards = new HostedShards(server);
        jobWorker = new JobWorker(server, this::findServingShard);
        recoveryResponder = new RecoveryResponder(server, shards, history, verification, raftHost.getShutdownTokens());
        stateStore.setCorruptionListener(range -> shards.onCorruption(range, raftHost));
        replicaSizes = new ReplicaSizes(server);
        retainedShards = new RetainedShards(server, raftHost);
        markerKeeper = new MarkerKeeper(
                server.env(),
                markerStore,
                history,
                raftHost,
                this::getTopology,
                coordinatorLinks::listCoordinators,
                false);
    }

    /** It must precede {@link #start}. */
    public void enableStoreReplacement(DamagedStores stores) {
        raftHost.enableStoreReplacement(stores, this::findAssignedShards);
    }

    public void start() {
        byte[] stored = raftHost.getNodeStore().get(TOPOLOGY_KEY);
        if (stored != null) {
            server.directory().setTopology(Protos.parse(Topology.parser(), stored));
            server.env().version().activateVersion(Topologies.getClusterVersion(getTopology()));
        }
        history.joinHistoryOf(getTopology());
        savedCoordinators = Topologies.listCoordinators(getTopology());
        publishTopology();
        markerKeeper.start(this::startReplicas);
    }

    private void startReplicas() {
        coordinatorHeartbeatTimeMs = server.getNowMs();
        raftHost.start();
        shards.applyTopology(getTopology(), raftHost);
        server.env().scheduler().repeat(ServerContext.TICK_INTERVAL_MS, this::runTick);
        server.env().scheduler().repeat(HEARTBEAT_INTERVAL_MS, this::sendHeartbeats);
        sendHeartbeats();
        history.addListener(this::onHistoryChange);
        verification.start();
    }

    /** Ends the Raft traffic and leaves a shutdown token, if the coordinators can grant it. Otherwise the peers revoke this server. */
    public void sealReplicas(Runnable onDurable) {
        if (!markerKeeper.isParked()
                && CoordinatorTokens.canGrantTokens(
                        Topologies.listCoordinators(getTopology()).size())) {
            raftHost.sealReplicas(
                    ShutdownTokens.createServerToken(
                            history.getId(), server.env().random().nextLong()),
                    onDurable);
        } else {
            onDurable.run();
        }
    }

    public NodeHistory getHistory() {
        return history;
    }

    public MarkerKeeper getMarkerKeeper() {
        return markerKeeper;
    }

    public RaftHost getRaftHost() {
        return raftHost;
    }

    public Topology getTopology() {
        return server.directory().getTopology();
    }

    /** The server also contacts those coordinators in {@code nodes} that were added after its topology. */
    public void setClusterFileNodes(List<NodeInfo> nodes) {
        coordinatorLinks.setClusterFileNodes(nodes);
    }

    /** Without {@code workers}, the server refuses to upload backups. */
    public void setBackupWorkers(BackupWorkers workers) {
        workers.limitReads(server.pacer().getBucket(Direction.INBOUND));
        server.backupWork().setWorkers(workers);
    }

    /** Without {@code workers}, the server builds no table files for restores and imports. */
    public void setLoadWorkers(LoadWorkers workers) {
        server.tableBuilds().setWorkers(workers);
    }

    public void setTopologyListener(Consumer<Topology> listener) {
        topologyListener = listener;
    }

    public List<ShardView> getShardViews() {
        return shards.getAll().stream().map(ShardReplica::getView).toList();
    }

    /** Returns how many attempts at reads and writes this server has answered with {@code code}. */
    public long getResultCount(ResultCode code) {
        return server.replies().getResultCount(code);
    }

    /** The routers of this process record their operations here, from any thread. */
    public LatencyRecorder getRouterLatencies() {
        return routerLatencies;
    }

    public LatencyRecorder getServerLatencies() {
        return server.replies().getLatencies();
    }

    /** Returns why a load balancer should send no client to the router of this server. A loss of the coordinators alone is no reason. */
    public Optional<String> explainUnreadiness() {
        if (markerKeeper.isParked() || !history.isVerified()) {
            return Optional.of("it is not verified");
        } else if (!raftHost.checkIsolation().isEmpty()) {
            return Optional.of("it reaches none of the servers that share its shards");
        }
        boolean hearsLeader = server.getNowMs() < leaderHeartbeatExpiryMs;
        return hearsLeader
                        || 2 * raftHost.listGroupsWithLeader().size()
                                > raftHost.getGroups().size()
                ? Optional.empty()
                : Optional.of("it hears neither a coordinator leader nor the leaders of most of its shards");
    }

    public int getPendingOperationCount() {
        return server.replies().getPendingCount();
    }

    /** See {@link ReadPermit.Source#requestPermit}. */
    public void requestReadPermit(int shardId, long[] positions, Consumer<ReadPermit> callback) {
        ShardReplica shard = findServingShard(shardId);
        if (shard == null) {
            callback.accept(ReadPermit.REFUSED);
        } else {
            shard.requestReadPermit(positions, callback);
        }
    }

    /** Notes that this start has replaced damaged stores, whose finding the restart would hide from {@link #getDamageCount}. */
    public void recordStoreReplacement() {
        hasReplacedStores = true;
    }

    /** Returns how many replicas have been found damaged since the start. A replacement of the stores counts as one. */
    public long getDamageCount() {
        return shards.getDamageCount() + (hasReplacedStores ? 1 : 0);
    }

    public long getSentCopyByteCount() {
        return server.copyScheduler().getSentByteCount();
    }

    @Override
    public void onMessage(int peer, Envelope message) {
        if (verification.filterMessage(peer, message)) {
            dispatchMessage(peer, message);
        }
    }

    private void dispatchMessage(int peer, Envelope message) {
        if (message.hasVolume()) {
            markerKeeper.onMessage(peer, message.getVolume());
            return;
        } else if ((markerKeeper.isParked() && !message.hasDataRequest())
                || server.transfers().getDetours().forwardMessage(server.env().network(), peer, message)) {
            return;
        }
        switch (message.getBodyCase()) {
            case RAFT -> raftHost.onMessage(peer, message.getRaft());

            case DATA_REQUEST -> onDataRequest(peer, message.getDataRequest());
            case ADMIN_REQUEST -> onAdminRequest(peer, message.getAdminRequest());
            case DIRECTIVE -> onDirective(message.getDirective());
            case COPY_REQUEST -> onCopyRequest(Detours.getSource(peer, message), peer, message.getCopyRequest());
            case COPY_REPLY -> onCopyReply(Detours.getSource(peer, message), peer, message.getCopyReply());
            case TABLE_REQUEST ->
                deliverToShard(
                        message.getTableRequest().getShard(),
                        shard -> shard.onTableRequest(peer, message.getTableRequest()));
            case TABLE_REPLY ->
                deliverToShard(
                        message.getTableReply().getShard(), shard -> shard.onTableReply(peer, message.getTableReply()));
            case STAGING_REPORT ->
                deliverToShard(
                        message.getStagingReport().getShard(),
                        shard -> shard.onStagingReport(peer, message.getStagingReport()));
            case EXPORT_REQUEST ->
                deliverToShard(
                        message.getExportRequest().getShard(),
                        shard -> shard.onExportRequest(peer, message.getExportRequest()));
            case EXPORT_REPLY ->
                deliverToShard(
                        message.getExportReply().getShard(),
                        shard -> shard.onExportReply(peer, message.getExportReply()));
            case BUILD_REQUEST -> server.tableBuilds().onRequest(peer, message.getBuildRequest());
            case BUILD_REPLY ->
                deliverToShard(
                        message.getBuildReply().getShard(), shard -> shard.onBuildReply(message.getBuildReply()));
            case SCRUB -> onScrubMessage(peer, message.getScrub());
            case SHARD_QUERY -> onQuery(peer, message.getShardQuery());
            case COORDINATOR_HEARTBEAT -> {
                coordinatorLinks.onDirectHeartbeat(peer, message.getCoordinatorHeartbeat());
                onCoordinatorHeartbeat(peer, message.getCoordinatorHeartbeat());
            }
            case RECOVERY -> recoveryResponder.onMessage(peer, message.getRecovery());
            case JOB -> jobWorker.onMessage(peer, message.getJob());
            case HEALTH_PROBE -> HealthResponder.answerProbe(server, raftHost, peer, message.getHealthProbe());
            case TOKEN_REDEMPTION -> onTokenRedemption(peer, message.getTokenRedemption());
            case FORMATION_PERMIT -> raftHost.onFormationPermit(message.getFormationPermit());
            case DATA_RELAY -> relayedClients.onRelay(peer, message.getDataRelay(), this::onMessage);
            case RELAY -> onRelay(peer, message.getRelay());
            default -> {
                // The rest is for the router that shares this process.
            }
        }
    }

    @Override
    public void onHistoryStatus(int peer, HistoryStatus status) {
        if (status.getVerified()) {
            // As a client does, so that the router of an empty server gets answers from one history only.
            history.joinHistory(status.getHistory());
        }
        recoveryResponder.onHistoryStatus(status);
        verification.onHistoryStatus(peer, status);
        markerKeeper.onHistoryStatus(peer, status);
    }

    @Override
    public void onDisconnect(int peer) {
        raftHost.onDisconnect(peer);
        shards.getAll().forEach(shard -> shard.onDisconnect(peer));
    }

    /** Forwards to {@link #shards}, which can be created only after the host. */
    private final class ShardFactory implements StateMachine.Factory {
        @Override
        public StateMachine open(int group, KeyValueStore store, Replica replica) {
            return shards.open(group, store, replica);
        }

        @Override
        public void onDamagedState(int group) {
            shards.onDamagedState(group);
        }
    }

    private Optional<List<Integer>> findAssignedShards() {
        return getTopology().getVersion() > 0 ? Optional.of(assignedShards) : Optional.empty();
    }

    private void onDataRequest(int peer, DataRequest request) {
        long nowMs = server.getNowMs();
        server.replies().getWriteGuard().confirmWrites(request.getConfirmedWritesList(), request.getConfirmedTime());
        server.replies().getWriteGuard().withdrawWrites(request.getWithdrawnWritesList());
        request.getWatchedShardsList().forEach(shard -> leaderWatches.addWatch(peer, shard, nowMs));
        if (request.getRequestsTime()) {
            server.replies().announceTime(peer);
        }
        for (Operation operation : request.getOperationsList()) {
            PendingOperation pending = new PendingOperation(peer, operation, nowMs, request.getConfirmedTime());
            boolean admitted = server.replies().admitOperation(pending);
            ShardReplica shard = findServingShard(operation.getShard());
            if (admitted && shard != null) {
                shard.onOperation(pending);
            } else {
                ResultCode code = admitted ? ResultCode.RESULT_CODE_NOT_LEADER : ResultCode.RESULT_CODE_OVERLOADED;
                server.replies()
                        .sendResult(pending, Result.newBuilder().setCode(code).setUnverified(!history.isVerified()));
            }
        }
    }

    private void onDirective(Directive directive) {
        server.copyScheduler().onCoordinatorContact();
        ShardReplica shard = shards.find(directive.getShard());
        if (shard != null) {
            shard.onDirective(directive);
        }
    }

    private void onCopyRequest(int peer, int lastHop, CopyRequest request) {
        server.transfers().getDetours().recordRequest(peer, lastHop, server.getNowMs());
        ShardReplica shard = shards.find(request.getRecipient());
        if (shard != null) {
            shard.onCopyRequest(peer, request);
        } else {
            CopyReceiver.sendReply(server, peer, request, CopyReply.newBuilder());
        }
    }

    private void onCopyReply(int peer, int lastHop, CopyReply reply) {
        server.transfers().getDetours().recordReply(peer, lastHop, server.getNowMs());
        if (!reply.getAnswersProbe()) {
            server.directory().recordCopyReply(peer, server.getNowMs());
        }
        ShardReplica shard = shards.find(reply.getDonor());
        if (shard != null) {
            shard.onCopyReply(reply);
        }
    }

    private void deliverToShard(int shardId, Consumer<ShardReplica> handler) {
        ShardReplica shard = shards.find(shardId);
        if (shard != null) {
            handler.accept(shard);
        }
    }

    private void onTokenRedemption(int peer, TokenRedemption redemption) {
        if (redemption.hasGranted()) {
            raftHost.getShutdownTokens().onReply(redemption);
        } else {
            deliverToShard(
                    CoordinatorTokens.getGrantingShard(redemption.getToken()),
                    shard -> shard.redeemToken(peer, redemption));
        }
    }

    private void onScrubMessage(int peer, ScrubMessage message) {
        ShardReplica shard = shards.find(message.getShard());
        if (shard != null) {
            shard.onScrubMessage(peer, message);
        }
    }

    private void onQuery(int peer, ShardQuery query) {
        if (query.hasFindCursor()) {
            // The router of this process answers.
            return;
        } else if (query.hasServeFiles()) {
            server.tableBuilds()
                    .serveFiles(query.getServeFiles(), reply -> QueryHandler.sendReply(server, peer, query, reply));
            return;
        }
        ShardReplica shard =
                query.hasSalvageRows() ? shards.find(query.getShard()) : findServingShard(query.getShard());
        if (shard != null) {
            shard.onQuery(peer, query);
        } else if (query.hasSalvageRows()) {
            retainedShards.salvageRows(peer, query);
        } else {
            QueryHandler.sendReply(server, peer, query, QueryHandler.createAbsentReplicaReply(query));
        }
    }

    private void onRelay(int peer, Relay relay) {
        if (!coordinatorLinks.onRelay(peer, relay)) {
            return;
        }
        if (relay.getMessage().hasCoordinatorHeartbeat()) {
            onCoordinatorHeartbeat(relay.getSource(), relay.getMessage().getCoordinatorHeartbeat());
        } else {
            dispatchMessage(relay.getSource(), relay.getMessage());
        }
    }

    private void onCoordinatorHeartbeat(int coordinator, CoordinatorHeartbeat received) {
        CoordinatorHeartbeat heartbeat = TopologyDeltas.expandDeltas(received, getTopology());
        coordinatorHeartbeatTimeMs = server.getNowMs();
        if (heartbeat.getFromLeader()) {
            leaderHeartbeatExpiryMs = server.getNowMs() + COORDINATOR_SILENCE_TIMEOUT_MS;
            recoveryResponder.onLeaderHeartbeat(coordinator);
            server.copyScheduler().onCoordinatorContact();
        }
        if (heartbeat.hasServerBytesPerSecond()) {
            transferControl.applySettings(heartbeat);
        }
        if (!Topologies.canReplace(heartbeat, getTopology())) {
            return;
        }
        Topology topology = heartbeat.getTopology();
        history.joinHistory(heartbeat.getHistory());
        server.env().version().activateVersion(Topologies.getClusterVersion(topology));
        server.directory().setTopology(topology);
        raftHost.getNodeStore().put(TOPOLOGY_KEY, topology.toByteArray());
        publishTopology();
        raftHost.requestFlush(() -> savedCoordinators = Topologies.listCoordinators(topology));
        if (unsavedTopologyCount == 0 && !shards.isChangedBy(topology)) {
            shards.applyTopology(topology, raftHost);
            return;
        }
        // Saved first: a restart with an older topology would delete a replica that this one has created.
        unsavedTopologyCount++;
        raftHost.requestFlush(() -> {
            unsavedTopologyCount--;
            shards.applyTopology(topology, raftHost);
        });
    }

    /** Tells the topology to a client that reaches none of the coordinators that it knows. */
    private void onAdminRequest(int peer, AdminRequest request) {
        if (request.hasTopology()) {
            AdminReply.Builder reply = AdminReply.newBuilder()
                    .setRequestId(request.getRequestId())
                    .setHistoryId(history.getId())
                    .setTopology(getTopology());
            server.send(peer, Lane.BULK, Envelope.newBuilder().setAdminReply(reply));
        }
    }

    private void publishTopology() {
        assignedShards = getTopology().getShardsList().stream()
                .filter(shard -> shard.getReplicasList().contains(server.env().nodeId()))
                .map(ShardInfo::getId)
                .toList();
        verification.setTopology(getTopology());
        server.env().network().setNodes(getTopology().getNodesList());
        topologyListener.accept(getTopology());
        raftHost.setPausedRebuilds(
                Topologies.listPausedRebuilds(getTopology(), server.env().nodeId()));
    }

    private boolean leadsShard(int shardId) {
        ShardReplica shard = findServingShard(shardId);
        return shard != null && shard.getView().leader();
    }

    /** An unverified server refuses as one without a replica does, so that the client tries the others. */
    private @Nullable ShardReplica findServingShard(int shardId) {
        return history.isVerified() ? shards.find(shardId) : null;
    }

    /** The coordinators count the shards of an unverified leader as unavailable, so they learn of a change at once. */
    private void onHistoryChange() {
        if (raftHost.getLeaderCount() > 0) {
            server.env().scheduler().defer(this::sendHeartbeats);
        }
    }

    private void runTick() {
        leaderWatches.onTick(server.getNowMs(), this::leadsShard);
        long nowMs = server.getNowMs();
        shards.getAll().forEach(shard -> shard.onTick(nowMs));
        server.replies().getWriteGuard().onTick(nowMs);
        server.transfers().getDetours().removeExpired(nowMs);
        server.tableBuilds().deleteExpired(nowMs);
        server.copyScheduler().sendBatches();
    }

    private DiskReport describeDisk() {
        DiskUsage usage = server.store().getDiskUsage();
        return DiskReport.newBuilder()
                .setCapacityBytes(usage.capacityBytes())
                .setFreeBytes(usage.freeBytes())
                .setReserveBytes(usage.reserveBytes())
                .setDeviceId(usage.deviceId())
                .setStoredBytes(usage.liveTableBytes())
                .addAllReplicaSizes(replicaSizes.collectSizes(getShardViews()))
                .setRowBytes(getShardViews().stream()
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

    private void sendHeartbeats() {
        transferControl.reportOpenMoves(getShardViews());
        List<String> savedFiles = server.savedRows().listFiles();
        for (TokenRedemption request : raftHost.getShutdownTokens().takeRequests()) {
            server.directory()
                    .getCoordinators()
                    .forEach(node -> server.send(
                            node, Lane.CONTROL, Envelope.newBuilder().setTokenRedemption(request)));
        }
        coordinatorLinks.sendHeartbeat(ServerHeartbeat.newBuilder()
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
                .addAllLatencies(getServerLatencies().takeIncrements())
                .setSavedFileCount(savedFiles.size())
                .setFirstSavedFile(savedFiles.isEmpty() ? "" : savedFiles.get(0))
                .addAllLedGroups(raftHost.describeLedGroups()));
    }
}
