package io.shardfence.shard.node;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.CoordinatorTokens;
import io.shardfence.protocol.LatencyRecorder;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.TopologyDeltas;
import io.shardfence.protocol.Verification;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.DamagedStores;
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
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Relay;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.RaftOptions;
import io.shardfence.raft.Replica;
import io.shardfence.raft.StateMachine;
import io.shardfence.raft.context.ShutdownTokens;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.raft.lost.LostNodeRecovery;
import io.shardfence.raft.volume.MarkerKeeper;
import io.shardfence.shard.backup.BackupWork;
import io.shardfence.shard.context.ReportBatcher;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.context.ShardDirectory;
import io.shardfence.shard.copy.CopyScheduler;
import io.shardfence.shard.load.TableBuilds;
import io.shardfence.shard.request.ClientReplies;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.transfer.Direction;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The logic of one server process: any number of shard replicas, without I/O and on one thread. */
public final class ServerNode implements Endpoint {
    private static final byte[] TOPOLOGY_KEY = {'t'};

    private final NodeHistory history;
    private final Verification verification;
    private final RecoveryResponder recoveryResponder;
    private final ServerServices server;
    private final TransferControl transferControl;
    private final HostedShards shards;
    private final FormerReplicas formerReplicas;
    private final JobWorker jobWorker;
    private final ShardMessages shardMessages;
    private final ServerHeartbeats heartbeats;
    private final RaftHost raftHost;
    private final MarkerKeeper markerKeeper;
    private final LostNodeRecovery lostNodeRecovery;
    private final RelayedClients relayedClients;
    private final CoordinatorLinks coordinatorLinks;
    private Consumer<Topology> topologyListener = topology -> {};
    private List<Integer> assignedShards = List.of();
    private int unsavedTopologyCount;
    private boolean hasReplacedStores;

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
        raftHost.enableRecoveryRelay(
                verification::describeRelaySource, relay -> verification.admitsRelaySource(relay.getSource()));
        transferControl = new TransferControl(server);
        shards = new HostedShards(server);
        formerReplicas = new FormerReplicas(server, shards, raftHost);
        shardMessages = new ShardMessages(server, shards, formerReplicas, history, raftHost);
        jobWorker = new JobWorker(server, shardMessages::findServingShard);
        recoveryResponder = new RecoveryResponder(server, shards, history, verification, raftHost.getShutdownTokens());
        stateStore.setCorruptionListener(range -> shards.onCorruption(range, raftHost));
        heartbeats = new ServerHeartbeats(
                server, raftHost, history, coordinatorLinks, transferControl, this::getShardViews, seed);
        markerKeeper = new MarkerKeeper(
                server.env(),
                markerStore,
                history,
                raftHost,
                this::getTopology,
                coordinatorLinks::listCoordinators,
                false);
        lostNodeRecovery = new LostNodeRecovery(
                env,
                raftHost,
                markerKeeper::isParked,
                this::getTopology,
                shardMessages::describeShardState,
                shards -> {});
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
        heartbeats.recordSavedTopology(getTopology());
        publishTopology();
        markerKeeper.start(this::startReplicas);
    }

    private void startReplicas() {
        formerReplicas.load();
        raftHost.start();
        shards.applyTopology(getTopology(), raftHost);
        server.env().scheduler().repeat(ServerContext.TICK_INTERVAL_MS, this::runTick);
        heartbeats.start();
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

    public LostNodeRecovery getLostNodeRecovery() {
        return lostNodeRecovery;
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

    /** The heartbeats then carry the operations that the routers of this process record in {@code recorder}. */
    public void setRouterLatencies(LatencyRecorder recorder) {
        heartbeats.setRouterLatencies(recorder);
    }

    public LatencyRecorder getRouterLatencies() {
        return heartbeats.getRouterLatencies();
    }

    public LatencyRecorder getServerLatencies() {
        return server.replies().getLatencies();
    }

    /** Returns why a load balancer should send no client to the router of this server. A loss of the coordinators alone is no reason. */
    public Optional<String> explainUnreadiness() {
        if (verification.isLost()) {
            return Optional.of("`recover --lost-nodes` has named it");
        } else if (markerKeeper.isParked() || !history.isVerified()) {
            return Optional.of("it is not verified");
        } else if (!raftHost.checkIsolation().isEmpty()) {
            return Optional.of("it reaches none of the servers that share its shards");
        }
        return heartbeats.hearsLeader()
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
        shardMessages.requestReadPermit(shardId, positions, callback);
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
        } else if ((markerKeeper.isParked() && !message.hasDataRequest() && !message.hasLostNodes())
                || server.transfers().getDetours().forwardMessage(server.env().network(), peer, message)) {
            return;
        }
        switch (message.getBodyCase()) {
            case RAFT -> raftHost.onMessage(peer, message.getRaft());

            case ADMIN_REQUEST -> onAdminRequest(peer, message.getAdminRequest());
            case COORDINATOR_HEARTBEAT -> {
                coordinatorLinks.onDirectHeartbeat(peer, message.getCoordinatorHeartbeat());
                onCoordinatorHeartbeat(peer, message.getCoordinatorHeartbeat());
            }
            case LOST_NODES -> lostNodeRecovery.onMessage(peer, message.getLostNodes());
            case RECOVERY -> recoveryResponder.onMessage(peer, message.getRecovery());
            case JOB -> jobWorker.onMessage(peer, message.getJob());
            case HEALTH_PROBE -> HealthResponder.answerProbe(server, raftHost, peer, message.getHealthProbe());
            case FORMATION_PERMIT -> raftHost.onFormationPermit(message.getFormationPermit());
            case DATA_RELAY -> relayedClients.onRelay(peer, message.getDataRelay(), this::onMessage);
            case RELAY -> onRelay(peer, message.getRelay());
            default -> shardMessages.onMessage(peer, message);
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

        @Override
        public ByteString createRollbackCommand(long id) {
            return ShardEntry.newBuilder().setDoubtOwnership(id).build().toByteString();
        }

        @Override
        public ByteString createSoleVoterCommand(long id) {
            return ShardEntry.newBuilder().setCheckOwnership(id).build().toByteString();
        }
    }

    /** A shard's log can name this server before a topology with that change arrives. */
    private Optional<List<Integer>> findAssignedShards() {
        long version = getTopology().getVersion();
        Stream<Integer> addedShards =
                raftHost.getGroups().stream().filter(shard -> raftHost.isAddedAfter(shard, version));
        return version > 0
                ? Optional.of(Stream.concat(assignedShards.stream(), addedShards)
                        .distinct()
                        .toList())
                : Optional.empty();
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
        heartbeats.recordCoordinatorHeartbeat(heartbeat.getFromLeader());
        if (heartbeat.getFromLeader()) {
            recoveryResponder.onLeaderHeartbeat(coordinator);
            jobWorker.recordLeader(coordinator);
            if (heartbeat.getAcknowledgement()
                    && unsavedTopologyCount == 0
                    && heartbeat.getTopologyVersion() <= getTopology().getVersion()) {
                raftHost.markTopologyCurrent();
            }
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
        formerReplicas.retainUncomparedRows(topology);
        server.directory().setTopology(topology);
        raftHost.getNodeStore().put(TOPOLOGY_KEY, topology.toByteArray());
        publishTopology();
        raftHost.requestFlush(() -> heartbeats.recordSavedTopology(topology));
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
            AdminReply.Builder reply =
                    AdminReply.newBuilder().setRequestId(request.getRequestId()).setHistoryId(history.getId());
            if (!Topologies.isKnown(request, getTopology())) {
                reply.setTopology(getTopology());
            }
            server.send(peer, Lane.BULK, Envelope.newBuilder().setAdminReply(reply));
        }
    }

    private void publishTopology() {
        assignedShards = getTopology().getShardsList().stream()
                .filter(shard -> shard.getReplicasList().contains(server.env().nodeId()))
                .map(ShardInfo::getId)
                .toList();
        verification.setTopology(getTopology());
        raftHost.setLostNodes(getTopology().getLostNodesList());
        server.env().network().setNodes(getTopology().getNodesList());
        topologyListener.accept(getTopology());
        raftHost.setPausedRebuilds(
                Topologies.listPausedRebuilds(getTopology(), server.env().nodeId()));
    }

    /** The coordinators count the shards of an unverified leader as unavailable, so they learn of a change at once. */
    private void onHistoryChange() {
        if (raftHost.getLeaderCount() > 0) {
            server.env().scheduler().defer(heartbeats::sendHeartbeat);
        }
    }

    private void runTick() {
        shardMessages.onTick();
        long nowMs = server.getNowMs();
        shards.getAll().forEach(shard -> shard.onTick(nowMs));
        formerReplicas.onTick(nowMs);
        server.replies().getWriteGuard().onTick(nowMs);
        server.transfers().getDetours().removeExpired(nowMs);
        server.tableBuilds().deleteExpired(nowMs);
        server.copyScheduler().sendBatches();
    }
}
