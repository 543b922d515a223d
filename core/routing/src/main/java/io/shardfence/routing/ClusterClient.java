package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.DataRelays;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.protocol.env.RouterThread;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.CheckEntries;
import io.shardfence.protocol.wire.DataRelay;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.ListChunks;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.protocol.wire.RoutePageQuery;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.ScanKeys;
import io.shardfence.protocol.wire.ServeFiles;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Routes and retries requests through moves and failovers. It performs no I/O and is confined to the scheduler's
 * thread. Every callback runs exactly once, on that thread, and never within the call that registered it.
 */
public final class ClusterClient implements Endpoint {
    /** The NO_MATCH of an importer's write whose shard has reported that the key lies in a range that has lost rows. */
    public static final DataResult NO_MATCH_IN_INCOMPLETE_RANGE =
            new DataResult(DataResult.Status.NO_MATCH, ByteString.EMPTY, "the key lies in a range that has lost rows");

    private final Environment env;
    private final PeerHealth health;
    private final AdminRequests admin;
    private final TopologyCache topology;
    private final RouteTable routes;
    private final LeaderCache leaders;
    private final ServerPaths paths;
    private final DataOperations operations;
    private final RollbackCheck rollbackCheck;
    private final Caller defaultCaller = new Caller();
    private final ShardQueries queries;
    private final ParallelScans scans;
    private final ScanCursors scanCursors;
    private final SharedStatusReads statusReads;
    private final SnapshotSlots snapshotSlots;
    private @Nullable ObservedEntries observedEntries;
    private final ClientHistory history;

    /** Null unless this is the client of a router thread. */
    private @Nullable CachedReads cachedReads;

    public ClusterClient(Environment env, Topology seed) {
        this(env, seed, 0);
    }

    /** With a {@code restoreToken} other than 0, shards serve the client only during that restore. */
    public ClusterClient(Environment env, Topology seed, long restoreToken) {
        this.env = env;
        health = new PeerHealth(env.scheduler());
        admin = new AdminRequests(env, health);
        statusReads = new SharedStatusReads(admin);
        snapshotSlots = new SnapshotSlots(env.scheduler());
        topology = new TopologyCache(env, admin, seed);
        history = new ClientHistory(env, topology::requestRefresh);
        routes = new RouteTable(env, topology, admin);
        leaders = new LeaderCache(topology, health);
        paths = new ServerPaths(env);
        operations = new DataOperations(env.withNetwork(paths), routes, leaders, health, restoreToken);
        queries = new ShardQueries(env.withNetwork(paths), routes, leaders, health, restoreToken);
        routes.setDoubtfulHintListener(new OwnerSearches(routes, queries)::startSearch);
        scans = new ParallelScans(routes, queries);
        scanCursors = new ScanCursors(env, topology, queries);
        rollbackCheck = new RollbackCheck(env, admin, topology, routes, operations::onRollback);
    }

    /** Makes this new client a member of a {@link ClientGroup}. It runs on the thread of {@code primary}. */
    void joinGroup(ClusterClient primary, IntSupplier memberCount, BiConsumer<RoutePageQuery, RoutePage> pageListener) {
        operations.joinGroup(primary.operations, memberCount);
        routes.shareFetches(memberCount, pageListener);
        scanCursors.shareCursors(primary.scanCursors);
    }

    TopologyCache getTopologyCache() {
        return topology;
    }

    void enableCachedReads(RouterThread thread, Scheduler logicScheduler, ReadPermit.Source permitSource) {
        cachedReads = new CachedReads(env, thread, logicScheduler, permitSource, operations);
    }

    long getSession() {
        return operations.getSession();
    }

    Int2LongMap copyAdoptedTimes() {
        return operations.copyAdoptedTimes();
    }

    void installRoutePage(RoutePageQuery query, RoutePage page) {
        routes.installPage(query, page);
    }

    /** Returns the id of the history that has answered this client, or 0 before its first answer. A node's own client returns 0. */
    public long getHistoryId() {
        return history.getId();
    }

    @Override
    public void onHistoryStatus(int peer, HistoryStatus status) {
        history.onPeerStatus(peer, status);
        admin.onHistoryStatus(peer, status);
    }

    /** {@code listener} gets the reason once only the nodes of another history answer. It may run again. */
    public void setHistoryChangeListener(Consumer<String> listener) {
        history.setChangeListener(listener);
    }

    public Topology getTopology() {
        return topology.getTopology();
    }

    /** Adopts {@code candidate} if its version is higher. The client also fetches a topology when it needs one. */
    public void setTopology(Topology candidate) {
        if (env.nodeId() == 0) {
            topology.setTopology(candidate);
        } else {
            topology.setNodeTopology(candidate);
        }
    }

    /** {@code listener} runs after each fetch that brings no newer topology, as when all known nodes have been replaced. */
    public void setUnchangedRefreshListener(Runnable listener) {
        topology.setUnchangedRefreshListener(listener);
    }

    /** Lets the client also ask those of {@code nodes} that are newer than its topology, until it adopts the next one. */
    public void addContactNodes(List<NodeInfo> nodes) {
        topology.addContactNodes(nodes);
    }

    /** Returns the number of reads and writes that have no final result yet. */
    public int getPendingCount() {
        return operations.getPendingCount();
    }

    /**
     * Returns whether a caller that can wait should start another operation. After false, it asks again when one of its own ends.
     *
     * @param callerOperationCount the caller's unfinished operations
     * @param callerCount the callers that have any
     */
    public boolean admitsOperation(int callerOperationCount, int callerCount) {
        return operations.admitsOperation(callerOperationCount, callerCount);
    }

    /**
     * Reads or writes one key, applying a write at most once. Concurrent operations may take effect in any order, except
     * unconditional SETs of one key, which take effect in the order of the calls. A write that has timed out or was
     * cancelled never takes effect after a write of its key that begins later, from any client.
     *
     * @return cancels the operation: no further attempt is sent, and {@code callback} still runs
     */
    public Cancellable execute(
            OperationKind kind, ByteString key, ByteString value, long timeoutMs, Consumer<DataResult> callback) {
        return execute(defaultCaller, kind, key, value, timeoutMs, callback);
    }

    /** As the overload without {@code caller}, for use with {@link #abandonWrites}. */
    public Cancellable execute(
            Caller caller,
            OperationKind kind,
            ByteString key,
            ByteString value,
            long timeoutMs,
            Consumer<DataResult> callback) {
        return startOperation(caller, kind, key, value, 0, timeoutMs, callback);
    }

    /**
     * As {@link #execute}, but the operation is cancelled from the moment at which {@code isCancelled} returns true. Unless
     * {@code maxValueBytes} is 0, a longer result is {@link DataResult#NO_REPLY_SPACE}, and the operation has no effect.
     */
    public void executeUnlessCancelled(
            OperationKind kind,
            ByteString key,
            ByteString value,
            int maxValueBytes,
            long timeoutMs,
            BooleanSupplier isCancelled,
            Consumer<DataResult> callback) {
        var unused =
                operations.execute(defaultCaller, kind, key, value, maxValueBytes, timeoutMs, isCancelled, callback);
    }

    /**
     * Notes that {@code caller} may have given up. Its pending and later writes go on, but none takes effect after a write of
     * its key that begins after this call. One fails if that cannot be ruled out, which needs a recent reply from its server.
     */
    public void abandonWrites(Caller caller) {
        prepareAbandonment().accept(caller);
    }

    /** Returns a function that acts as if {@link #abandonWrites} had been called now, for a caller without earlier writes. */
    public Consumer<Caller> prepareAbandonment() {
        return operations.abandonedWrites.prepareAbandonment();
    }

    /** Prepares for {@link #abandonWrites}, at a bounded rate of messages. */
    public void refreshServerTimes() {
        operations.abandonedWrites.refreshTimes(
                this::listServers, env.scheduler().getNowMs());
    }

    /** Asks the next few servers of a small cluster for their times. Regular calls let a caller abandon at any moment. */
    public void pollServerTimes() {
        operations.abandonedWrites.pollTimes(listServers());
    }

    private List<Integer> listServers() {
        return getTopology().getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .map(NodeInfo::getId)
                .toList();
    }

    /**
     * As {@link #execute}, for a GET or a transaction that returns a value. The result is {@link DataResult#NO_REPLY_SPACE}, and
     * nothing is written, unless the value fits {@code maxValueBytes}. 0 means no limit.
     */
    public Cancellable executeWithReplyLimit(
            Caller caller,
            OperationKind kind,
            ByteString key,
            ByteString value,
            int maxValueBytes,
            long timeoutMs,
            Consumer<DataResult> callback) {
        int limitBytes = maxValueBytes < Transactions.getMaxResultBytes(kind) ? maxValueBytes : 0;
        return startOperation(
                Transactions.isRead(kind) ? defaultCaller : caller, kind, key, value, limitBytes, timeoutMs, callback);
    }

    private Cancellable startOperation(
            Caller caller,
            OperationKind kind,
            ByteString key,
            ByteString value,
            int maxValueBytes,
            long timeoutMs,
            Consumer<DataResult> callback) {
        if (cachedReads != null && kind == OperationKind.OPERATION_KIND_GET && key.size() <= Limits.MAX_KEY_BYTES) {
            long position = Positions.hashKey(key);
            int shard = routes.getOwner(position);
            if (leaders.getLeader(shard) == env.nodeId() && cachedReads.shouldTryCache()) {
                cachedReads.addRead(shard, new CachedReads.Read(key, position, maxValueBytes, timeoutMs, callback));
                // A read has no effect that a cancellation could prevent.
                return () -> {};
            }
        }
        return operations.execute(
                caller, kind, key, value, maxValueBytes, timeoutMs, PendingOperation.NEVER_CANCELLED, callback);
    }

    /**
     * Sends {@code request} to the coordinators until one gives a definite reply. After {@code timeoutMs} the reply is
     * {@code retryable}: in {@code command} for a command, with any blockers that were reported, and else in
     * {@code error}.
     */
    public void sendAdminRequest(AdminRequest request, long timeoutMs, Consumer<AdminReply> callback) {
        admin.sendRequest(request, timeoutMs, callback);
    }

    /** Returns the reply with which {@link #sendAdminRequest} reports that the outcome of {@code request} is unknown. */
    public static AdminReply createRetryableReply(AdminRequest request, String reason) {
        return AdminRequests.createRetryableReply(request, reason);
    }

    /** Reads the chunks that {@code shard} itself says it owns, linearizably. */
    public void listChunks(int shard, long timeoutMs, Consumer<QueryResult> callback) {
        queries.sendToLeader(
                ShardQuery.newBuilder().setShard(shard).setListChunks(ListChunks.getDefaultInstance()),
                timeoutMs,
                callback);
    }

    /** Lets all later writes apply in ranges that have lost rows too. See {@code Operation.is_import}. */
    public void markAsImporter() {
        operations.isImporting = true;
    }

    /** Records in {@code entries} the entry behind each later result. */
    public void observeEntries(ObservedEntries entries) {
        observedEntries = entries;
        operations.reportsAppliedEntries = true;
    }

    /** Reads linearizably whether the log of {@code shard} contains the entries of {@code check}. */
    public void checkEntries(int shard, CheckEntries check, long timeoutMs, Consumer<QueryResult> callback) {
        queries.sendToLeader(ShardQuery.newBuilder().setShard(shard).setCheckEntries(check), timeoutMs, callback);
    }

    /** Reads one page of keys, from {@code from} on. Only a page without {@code next} is the last. */
    public void scanKeys(RowCursor from, int maxKeyCount, long timeoutMs, Consumer<QueryResult> callback) {
        scanKeys(ScanKeys.newBuilder().setFrom(from).setMaxKeyCount(maxKeyCount).build(), timeoutMs, callback);
    }

    public void scanKeys(ScanKeys scan, long timeoutMs, Consumer<QueryResult> callback) {
        scans.readPage(scan, timeoutMs, callback);
    }

    /** The reply has the estimate as its {@code row_count}. */
    public void estimateRowCount(long timeoutMs, Consumer<QueryResult> callback) {
        new RowCountEstimate(env.scheduler(), queries, topology, timeoutMs, callback).sendQueries();
    }

    public ScanCursors getScanCursors() {
        return scanCursors;
    }

    /** Reads one page of the rows that the replica of {@code shard} on {@code node} has, even if it is damaged. */
    public void salvageRows(int shard, int node, SalvageRows request, long timeoutMs, Consumer<QueryResult> callback) {
        queries.sendToNode(node, ShardQuery.newBuilder().setShard(shard).setSalvageRows(request), timeoutMs, callback);
    }

    /** Streams a snapshot of {@code shard}, if an acknowledged stop is in effect. {@code timeoutMs} is per request. */
    public void streamSnapshot(int shard, long timeoutMs, SnapshotSink sink) {
        new SnapshotStream(env, statusReads, queries, snapshotSlots, shard, timeoutMs, sink).start();
    }

    /** As {@link #streamSnapshot}, of the cut that {@code cutQuery} names and {@code node} has pinned. */
    public void streamCut(
            int node, BackupQuery cutQuery, SnapshotSink.Header header, long timeoutMs, SnapshotSink sink) {
        new SnapshotStream(env, statusReads, queries, snapshotSlots, header.shard(), timeoutMs, sink)
                .startAtCut(node, cutQuery, header);
    }

    /** Makes one attempt to pin every shard at one instant. {@code timeoutMs} is per request. Returns a task that cancels it. */
    public Runnable takeCut(
            TakeCut request,
            List<ShardEntryId> baseCuts,
            int shardCount,
            long timeoutMs,
            Consumer<ClusterCut> callback) {
        CutAttempt attempt = new CutAttempt(queries, request, baseCuts, shardCount, timeoutMs, callback);
        attempt.start();
        return attempt::cancelAttempt;
    }

    /** Sends {@code query} to {@code node}, whether or not that leads the shard. */
    public void sendBackupQuery(
            int node, int shard, BackupQuery query, long timeoutMs, Consumer<QueryResult> callback) {
        if (!topology.hasNode(node)) {
            topology.requestRefresh();
        }
        queries.sendToNode(node, ShardQuery.newBuilder().setShard(shard).setBackup(query), timeoutMs, callback);
    }

    /** Sends a command's answers to the reads of {@code node}, whose reply has its next ones. */
    public void serveFiles(int node, ServeFiles answers, long timeoutMs, Consumer<QueryResult> callback) {
        if (!topology.hasNode(node)) {
            topology.requestRefresh();
        }
        queries.sendToNode(node, ShardQuery.newBuilder().setServeFiles(answers), timeoutMs, callback);
    }

    @Override
    public void onMessage(int peer, Envelope message) {
        history.onMessage(peer);
        if (DataRelays.isReply(message)) {
            paths.onDirectReply(peer);
            onServerReply(peer, message);
        } else if (message.hasDataRelay()) {
            onRelay(peer, message.getDataRelay());
        } else if (message.getShardQuery().hasFindCursor()) {
            scanCursors.onQuery(peer, message.getShardQuery());
        } else if (message.hasAdminReply()) {
            admin.onReply(message.getAdminReply());
        }
        rollbackCheck.sendQueryIfDue();
    }

    @Override
    public void onUnsent(int peer, Envelope message) {
        if (message.hasDataRequest()) {
            if (!paths.isRelayed(peer)) {
                health.markSuspected(peer);
            }
            operations.onUnsent(message.getDataRequest());
        }
    }

    @Override
    public void onDisconnect(int peer) {
        if (peer > 0) {
            paths.onDisconnect(peer);
            if (!paths.isRelayed(peer)) {
                health.markSuspected(peer);
                operations.onDisconnect(peer);
                rollbackCheck.onDisconnect();
            }
            admin.onDisconnect(peer);
            queries.onDisconnect(peer);
        }
    }

    private void onRelay(int forwarder, DataRelay relay) {
        int server = relay.getSource();
        if (server == 0 || !DataRelays.isReply(relay.getMessage())) {
            return;
        }
        if (paths.onRelayedReply(forwarder, server)) {
            env.tracer().hitProbe(ClientProbe.RELAY_STARTED);
            health.recordReply(server);
            // The attempts on the direct path would wait for their timeouts, which have grown.
            operations.onDisconnect(server);
        }
        onServerReply(server, relay.getMessage());
    }

    private void onServerReply(int server, Envelope message) {
        if (observedEntries != null) {
            observedEntries.recordReply(message);
        }
        if (message.hasShardQueryReply()) {
            paths.onLeaderHint(server, message.getShardQueryReply().getLeaderNode());
            queries.onReply(server, message.getShardQueryReply());
            return;
        }
        for (Result result : message.getDataReply().getResultsList()) {
            if (result.getCode() == ResultCode.RESULT_CODE_NOT_LEADER) {
                paths.onLeaderHint(server, result.getLeaderNode());
            }
        }
        operations.onReply(server, message.getDataReply());
    }
}
