package io.shardfence.api.admin;

import com.google.protobuf.Message;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.httpapi.AdminRoute;
import io.shardfence.httpapi.HttpApi;
import io.shardfence.protocol.ObservedHolds;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AbortCommand;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditQuery;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.AuditReply;
import io.shardfence.protocol.wire.CanRestartDomainQuery;
import io.shardfence.protocol.wire.CanRestartQuery;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.CheckReply;
import io.shardfence.protocol.wire.ClusterHealthQuery;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.DrainCommand;
import io.shardfence.protocol.wire.ErrorReply;
import io.shardfence.protocol.wire.HistoryQuery;
import io.shardfence.protocol.wire.HistoryReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobQuery;
import io.shardfence.protocol.wire.JobsReply;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.MapQuery;
import io.shardfence.protocol.wire.MapReply;
import io.shardfence.protocol.wire.MovesQuery;
import io.shardfence.protocol.wire.MovesReply;
import io.shardfence.protocol.wire.NodePlanReply;
import io.shardfence.protocol.wire.NodeReply;
import io.shardfence.protocol.wire.OutcomeQuery;
import io.shardfence.protocol.wire.PageQuery;
import io.shardfence.protocol.wire.PlanReply;
import io.shardfence.protocol.wire.RecoverCoordinatorsReply;
import io.shardfence.protocol.wire.RecoverCoordinatorsRequest;
import io.shardfence.protocol.wire.RecoverReply;
import io.shardfence.protocol.wire.ReloadCredentialsReply;
import io.shardfence.protocol.wire.RepositorySecrets;
import io.shardfence.protocol.wire.ReshardCommand;
import io.shardfence.protocol.wire.RestoreVolumesCommand;
import io.shardfence.protocol.wire.ResumeHistoryCommand;
import io.shardfence.protocol.wire.RulesQuery;
import io.shardfence.protocol.wire.RulesReply;
import io.shardfence.protocol.wire.ShardChunksReply;
import io.shardfence.protocol.wire.ShardsQuery;
import io.shardfence.protocol.wire.ShardsReply;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.StepDownReply;
import io.shardfence.protocol.wire.StepDownRequest;
import io.shardfence.protocol.wire.StopCommand;
import io.shardfence.protocol.wire.StopIds;
import io.shardfence.protocol.wire.TopChunksQuery;
import io.shardfence.protocol.wire.TopChunksReply;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyQuery;
import io.shardfence.protocol.wire.UpgradeQuery;
import io.shardfence.protocol.wire.UpgradeReply;
import io.shardfence.protocol.wire.UsersQuery;
import io.shardfence.protocol.wire.UsersReply;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The operator API, over HTTP or HTTPS. Thread-safe. Every method blocks, retries across the coordinators and returns
 * within the timeout, which is 30 s unless {@link #withTimeout} changes it.
 *
 * <p>A command returns its outcome, whatever that is; after {@code retryable}, send the same id again. A query that
 * fails throws {@link AdminException}.
 *
 * <pre>{@code
 * try (AdminClient admin = AdminClient.connect(Path.of("cluster.yaml"))) {
 *     boolean isSafe = admin.stop("nightly-0107").getSafeToSnapshot();
 *     if (isSafe) {
 *         takeSnapshots();
 *     }
 *     Outcome release = admin.releaseStop("nightly-0107-start", "nightly-0107").getOutcome();
 *     if (!isSafe || release.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
 *         discardSnapshots();
 *     }
 * }
 * }</pre>
 */
public final class AdminClient implements AutoCloseable {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_HOLD_READ_COUNT = 20;

    private final HttpConnector connector;
    private final ExecutorService executor;
    private final NodeRotation coordinators;
    private final Duration timeout;

    private AdminClient(
            HttpConnector connector, ExecutorService executor, NodeRotation coordinators, Duration timeout) {
        this.connector = connector;
        this.executor = executor;
        this.coordinators = coordinators;
        this.timeout = timeout;
    }

    public static AdminClient connect(Path clusterFile) {
        return connect(ClusterFile.load(clusterFile));
    }

    /** Reads the credentials, if any. Connections open with the first request. */
    public static AdminClient connect(ClusterFile clusterFile) {
        return createClient(clusterFile, null);
    }

    /** Logs in with a user's {@code password}. The credentials directory then needs only {@code ca.crt}. */
    public static AdminClient connect(ClusterFile clusterFile, String password) {
        return createClient(clusterFile, clusterFile.checkPassword(password));
    }

    private static AdminClient createClient(ClusterFile clusterFile, @Nullable String password) {
        return new AdminClient(
                new HttpConnector(clusterFile, password),
                Executors.newCachedThreadPool(AdminClient::createThread),
                new NodeRotation(
                        clusterFile.getNodes(NodeEntry.Role.COORDINATOR),
                        () -> clusterFile.reloadFile().getNodes(NodeEntry.Role.COORDINATOR)),
                DEFAULT_TIMEOUT);
    }

    /** Returns a view with another timeout. It shares this client's connections, so closing either closes both. */
    public AdminClient withTimeout(Duration newTimeout) {
        return new AdminClient(connector, executor, coordinators, Timeouts.clampTimeout(newTimeout));
    }

    /** Places the default hold and drains. */
    public CommandReply stop(String id) {
        return stop(id, StopCommand.getDefaultInstance());
    }

    public CommandReply stop(String id, StopCommand stop) {
        return executeCommand(Command.newBuilder().setId(id).setStop(stop).build());
    }

    /**
     * Releases this user's default hold if there is exactly one, or else that of a cluster that was created stopped if there is no
     * other default hold. Otherwise it is rejected. Programs that share an account and a host should use {@link #releaseStop}.
     */
    public CommandReply start(String id) {
        return releaseOlderHolds(id, "", Duration.ZERO);
    }

    /** Releases every hold named {@code hold}. */
    public CommandReply start(String id, String hold) {
        if (hold.isEmpty()) {
            throw new IllegalArgumentException("the name of the hold must not be empty");
        }
        return releaseOlderHolds(id, hold, Duration.ZERO);
    }

    /**
     * As {@link #start(String, String)}, or with an empty {@code hold} as {@link #start(String)}, for a command that began
     * {@code elapsedTime} before this call. It considers only the holds that are older than the command, so that no delay lets it
     * release a later stop. It is rejected if it releases none, although a hold named {@code hold} remains.
     */
    public CommandReply releaseOlderHolds(String id, String hold, Duration elapsedTime) {
        long startNs = System.nanoTime();
        long commandStartNs = startNs - elapsedTime.toNanos();
        StopIds olderHolds = StopIds.getDefaultInstance();
        // The leader measures the ages at some moment of a read. If a hold's age leaves the order open, a quicker read
        // decides it.
        for (int readCount = 0; readCount < MAX_HOLD_READ_COUNT; readCount++) {
            long sentUs = (System.nanoTime() - commandStartNs) / 1_000;
            AdminReply status = withElapsedTime(startNs)
                    .sendRequest(createBriefStatusRequest().build());
            long receivedUs = (System.nanoTime() - commandStartNs) / 1_000;
            if (status.hasError()) {
                return CommandReply.newBuilder()
                        .setId(id)
                        .setOutcome(status.getError())
                        .build();
            }
            olderHolds = ObservedHolds.listStopIds(status.getStatus(), hold, receivedUs);
            if (olderHolds.equals(ObservedHolds.listStopIds(status.getStatus(), hold, sentUs))) {
                break;
            }
        }
        StartCommand.Builder start = StartCommand.newBuilder().setHold(hold).setObservedHolds(olderHolds);
        if (hold.isEmpty()) {
            start.setOnlyOwn(true);
        }
        CommandReply reply = withElapsedTime(startNs)
                .executeCommand(Command.newBuilder().setId(id).setStart(start).build());
        return ObservedHolds.rejectIfNoneReleased(reply, hold);
    }

    /**
     * Releases one stop. The outcome is ok only if its hold was in place until now. After a stop for volume snapshots, also require
     * {@code getVolumesConsistent()} of it.
     */
    public CommandReply releaseStop(String id, String stopId) {
        if (stopId.isEmpty()) {
            throw new IllegalArgumentException("the stop id must not be empty");
        }
        StartCommand.Builder start = StartCommand.newBuilder().setStopId(stopId);
        return executeCommand(Command.newBuilder().setId(id).setStart(start).build());
    }

    /**
     * Begins a new history on nodes that were started on their volume snapshots. The shards resume soon after its OK.
     */
    public CommandReply restoreVolumes(String id, RestoreVolumesCommand restore) {
        return executeCommand(
                Command.newBuilder().setId(id).setRestoreVolumes(restore).build());
    }

    /** Lets the nodes go on that lost power while volume snapshots were being taken. No volume may have been restored. */
    public CommandReply resumeHistory(String id) {
        return executeCommand(Command.newBuilder()
                .setId(id)
                .setResumeHistory(ResumeHistoryCommand.getDefaultInstance())
                .build());
    }

    /** Begins an all-or-nothing job with the id {@code id}. {@code range} is like {@code 0%..25%}. */
    public CommandReply reshard(String id, String range, List<Integer> shards) {
        ReshardCommand.Builder reshard =
                ReshardCommand.newBuilder().setRange(range).addAllTo(shards);
        return executeCommand(Command.newBuilder().setId(id).setReshard(reshard).build());
    }

    /** Begins a job with the id {@code id} that empties {@code shard}. */
    public CommandReply drain(String id, int shard) {
        DrainCommand.Builder drain = DrainCommand.newBuilder().setShard(shard);
        return executeCommand(Command.newBuilder().setId(id).setDrain(drain).build());
    }

    public CommandReply abort(String id, String job) {
        AbortCommand.Builder abort = AbortCommand.newBuilder().setJob(job);
        return executeCommand(Command.newBuilder().setId(id).setAbort(abort).build());
    }

    /**
     * Executes any command. Its caller defaults to the account's name, and counts only if the credential names no user. An add_user or
     * a rotate_user without a hash gets a new password. The reply has it, also if the outcome is retryable and so may be OK.
     */
    public CommandReply executeCommand(Command command) {
        if (Users.lacksPassword(command)) {
            // Each node would generate another password, so a repeated attempt would conflict with the first.
            String password = Users.generatePassword(new SecureRandom());
            return Users.addPassword(
                    executeCommand(
                            Users.setPassword(command.toBuilder(), password).build()),
                    password);
        }
        return executeCommand(command, AdminRequest.newBuilder());
    }

    /** Begins a repository job, or hands {@code secrets} to the one that has the id of {@code command}. They are not logged. */
    public CommandReply executeCommand(Command command, RepositorySecrets secrets) {
        return executeCommand(command, AdminRequest.newBuilder().setJobSecrets(secrets));
    }

    private CommandReply executeCommand(Command command, AdminRequest.Builder request) {
        Command.Builder stamped =
                command.toBuilder().setInvocation(ThreadLocalRandom.current().nextLong());
        if (command.getCaller().isEmpty()) {
            stamped.setCaller(getUserName());
        }
        return sendRequest(request.setCommand(stamped).build()).getCommand();
    }

    /** Makes the leader hand over. The request has no id, so it is not repeated once a coordinator may have it. */
    public StepDownReply stepDown() {
        long startNs = System.nanoTime();
        // This hedged query moves a responsive coordinator to the front of the rotation.
        getStatus();
        return withElapsedTime(startNs)
                .runQuery(AdminRequest.newBuilder()
                        .setStepDown(StepDownRequest.newBuilder().setCaller(getUserName())))
                .getStepDown();
    }

    /** Rebuilds empty or rolled-back coordinators from the shards, and waits for the end. After a retryable failure, call it again. */
    public RecoverCoordinatorsReply recoverCoordinators() {
        return recoverCoordinators(false);
    }

    /** With {@code acceptsDataLoss}, it also gives one owner to the chunks on which the shards contradict each other. */
    public RecoverCoordinatorsReply recoverCoordinators(boolean acceptsDataLoss) {
        return runQuery(AdminRequest.newBuilder()
                        .setRecoverCoordinators(RecoverCoordinatorsRequest.newBuilder()
                                .setCaller(getUserName())
                                .setAcceptDataLoss(acceptsDataLoss)))
                .getRecoverCoordinators();
    }

    public StatusReply getStatus() {
        return runQuery(createStatusRequest()).getStatus();
    }

    /** As {@link #getStatus}, with only the fields of {@code BriefStatusReply}. The others have their default values. */
    public StatusReply getBriefStatus() {
        return runQuery(createBriefStatusRequest()).getStatus();
    }

    /** Probes every group. The reply is ok only if every shard serves and has a usable spare replica. */
    public CheckReply checkHealth() {
        return checkHealth(ClusterHealthQuery.getDefaultInstance());
    }

    /** As {@link #checkHealth()}, and the reply is not ok if a node is down, or if the loss of one zone would take a quorum. */
    public CheckReply checkHealthStrictly() {
        return checkHealth(ClusterHealthQuery.newBuilder().setStrict(true).build());
    }

    private CheckReply checkHealth(ClusterHealthQuery query) {
        return runQuery(AdminRequest.newBuilder().setClusterHealth(query)).getClusterHealth();
    }

    /** Probes every group. The reply is ok only if each keeps a usable quorum without {@code node}. */
    public CheckReply checkRestart(String node) {
        return runQuery(AdminRequest.newBuilder()
                        .setCanRestart(CanRestartQuery.newBuilder().setNode(node)))
                .getCanRestart();
    }

    /** As {@link #checkRestart(String)}, without all nodes of a zone or a host at once. */
    public CheckReply checkRestart(CanRestartDomainQuery domain) {
        return runQuery(AdminRequest.newBuilder().setCanRestartDomain(domain)).getCanRestartDomain();
    }

    /** Returns the cluster version and each node's release. */
    public UpgradeReply getUpgrade() {
        return runQuery(AdminRequest.newBuilder().setUpgrade(UpgradeQuery.getDefaultInstance()))
                .getUpgrade();
    }

    public ShardsReply getShards() {
        return runQuery(AdminRequest.newBuilder().setShards(ShardsQuery.getDefaultInstance()))
                .getShards();
    }

    public Job getJob(String job) {
        return runQuery(AdminRequest.newBuilder().setJob(JobQuery.newBuilder().setJob(job)))
                .getJob();
    }

    /** Returns one page. {@code cursor} is empty, or the {@code next} of the previous page. */
    public JobsReply getJobs(String cursor) {
        return runQuery(AdminRequest.newBuilder().setJobs(PageQuery.newBuilder().setCursor(cursor)))
                .getJobs();
    }

    /** Returns what a reshard or drain would move, without beginning it. */
    public PlanReply getPlan(Command job) {
        return runQuery(AdminRequest.newBuilder().setPlan(job)).getPlan();
    }

    /** Returns the replicas that a change of nodes would move, without making it. */
    public NodePlanReply getNodePlan(ChangeNodeCommand change) {
        return runQuery(AdminRequest.newBuilder().setNodePlan(change)).getNodePlan();
    }

    /** Returns the {@code limit} hottest and the {@code limit} largest chunks. */
    public TopChunksReply getTopChunks(int limit) {
        return runQuery(AdminRequest.newBuilder()
                        .setTopChunks(TopChunksQuery.newBuilder().setLimit(limit)))
                .getTopChunks();
    }

    public MovesReply getMoves() {
        return runQuery(AdminRequest.newBuilder().setMoves(MovesQuery.getDefaultInstance()))
                .getMoves();
    }

    public HistoryReply getHistory(HistoryQuery query) {
        return runQuery(AdminRequest.newBuilder().setHistory(query)).getHistory();
    }

    /** Returns up to {@code limit} chunks, beginning with the one that contains {@code fromPosition}. */
    public MapReply getMap(long fromPosition, int limit) {
        MapQuery.Builder query = MapQuery.newBuilder().setFrom(fromPosition).setLimit(limit);
        return runQuery(AdminRequest.newBuilder().setMap(query)).getMap();
    }

    /** Returns the reply that a retry of the command {@code id} would get now. */
    public CommandReply getOutcome(String id) {
        OutcomeQuery.Builder query = OutcomeQuery.newBuilder().setId(id);
        CommandReply reply =
                runQuery(AdminRequest.newBuilder().setOutcome(query)).getCommand();
        if (reply.getOutcome().getReleasedCount() > 0 || reply.getOutcome().getRemainingHoldsCount() == 0) {
            return reply;
        }
        // A retry of a start would be judged by the name of its hold, which only the audit log has.
        return findCommand(id)
                .filter(Command::hasStart)
                .map(start -> ObservedHolds.rejectIfNoneReleased(
                        reply, start.getStart().getHold()))
                .orElse(reply);
    }

    /** Returns the command that is recorded under {@code id}. It reads the audit log up to that record. */
    public Optional<Command> findCommand(String id) {
        String cursor = "";
        do {
            AuditReply page = getAudit(cursor);
            for (AuditRecord record : page.getCommandsList()) {
                if (record.getCommand().getId().equals(id)) {
                    return Optional.of(record.getCommand());
                }
            }
            cursor = page.getNext();
        } while (!cursor.isEmpty());
        return Optional.empty();
    }

    /** Returns one page. {@code cursor} is empty, or the {@code next} of the previous page. */
    public AuditReply getAudit(String cursor) {
        return queryAudit(AuditQuery.newBuilder().setCursor(cursor).build());
    }

    public AuditReply queryAudit(AuditQuery query) {
        return runQuery(AdminRequest.newBuilder().setAudit(query)).getAudit();
    }

    public UsersReply getUsers() {
        return runQuery(AdminRequest.newBuilder().setUsers(UsersQuery.getDefaultInstance()))
                .getUsers();
    }

    /** Makes {@code node} read its credential files again. It needs no quorum. */
    public ReloadCredentialsReply reloadCredentials(NodeEntry node) {
        return (ReloadCredentialsReply) runExchange(
                new NodeRotation(List.of(node)),
                new MessageExchange(
                        "POST",
                        HttpApi.RELOAD_CREDENTIALS_PATH,
                        Map.of(),
                        ReloadCredentialsReply.getDefaultInstance()));
    }

    public RulesReply getRules() {
        return runQuery(AdminRequest.newBuilder().setRules(RulesQuery.getDefaultInstance()))
                .getRules();
    }

    /** Returns one coordinator's topology, which may be stale. */
    public Topology getTopology() {
        return runQuery(AdminRequest.newBuilder().setTopology(TopologyQuery.getDefaultInstance()))
                .getTopology();
    }

    /** Returns the leader's topology, linearizably. */
    public Topology getCurrentTopology() {
        return runQuery(AdminRequest.newBuilder()
                        .setTopology(TopologyQuery.newBuilder().setLinearizable(true)))
                .getTopology();
    }

    /** Returns what the shard itself says it owns: each chunk, or with {@code merge} each run of adjacent chunks. */
    public ShardChunksReply getShardChunks(int shard, boolean merge) {
        Map<String, ?> fields = Map.of("shard", shard, "merge", merge, AdminRoute.TIMEOUT_FIELD, 0);
        return (ShardChunksReply) runExchange(
                coordinators,
                new MessageExchange("GET", HttpApi.SHARD_CHUNKS_PATH, fields, ShardChunksReply.getDefaultInstance()));
    }

    /** Returns what one coordinator or server knows by itself. It needs no quorum. */
    public NodeReply getNode(NodeEntry node) {
        return (NodeReply) runExchange(
                new NodeRotation(List.of(node)),
                new MessageExchange("GET", HttpApi.NODE_PATH, Map.of(), NodeReply.getDefaultInstance()));
    }

    /**
     * Has {@code node} run {@code recover --lost-nodes} for {@code lostNames}. Unless {@code isDryRun}, this can lose acknowledged
     * writes, and must be repeated until the reply is finished.
     */
    public LostNodesReply recoverLostNodes(NodeEntry node, List<String> lostNames, boolean isDryRun) {
        return (LostNodesReply) runExchange(
                new NodeRotation(List.of(node)),
                new MessageExchange(
                        "POST",
                        HttpApi.LOST_NODES_PATH,
                        Map.of(
                                "nodes",
                                lostNames,
                                isDryRun ? "dry_run" : "accept_data_loss",
                                true,
                                "caller",
                                getUserName(),
                                "timeout_ms",
                                0),
                        LostNodesReply.getDefaultInstance()));
    }

    /** Lets the waiting replicas on {@code node} go on without their peers. If its disk is old, this loses data. */
    public RecoverReply trustDisks(NodeEntry node) {
        return (RecoverReply) runExchange(
                new NodeRotation(List.of(node)),
                new MessageExchange(
                        "POST",
                        HttpApi.RECOVER_PATH,
                        Map.of("trust_disks", true, "caller", getUserName()),
                        RecoverReply.getDefaultInstance()));
    }

    /** Sends any request and throws nothing: a failed query has {@code error}. See {@link Outcomes#getOutcome}. */
    public AdminReply sendRequest(AdminRequest request) {
        return new HedgedCall<>(connector, executor, coordinators, new AdminExchange(request), timeout).awaitReply();
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private AdminReply runQuery(AdminRequest.Builder request) {
        AdminReply reply = sendRequest(request.build());
        if (reply.hasError()) {
            throw new AdminException(reply.getError());
        }
        return reply;
    }

    private Message runExchange(NodeRotation nodes, MessageExchange exchange) {
        Message reply = new HedgedCall<>(connector, executor, nodes, exchange, timeout).awaitReply();
        if (reply instanceof ErrorReply error) {
            throw new AdminException(error.getOutcome());
        }
        return reply;
    }

    private AdminClient withElapsedTime(long startNs) {
        return withTimeout(timeout.minusNanos(System.nanoTime() - startNs));
    }

    private static String getUserName() {
        return System.getProperty("user.name");
    }

    private static AdminRequest.Builder createStatusRequest() {
        return AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance());
    }

    private static AdminRequest.Builder createBriefStatusRequest() {
        return AdminRequest.newBuilder().setStatus(StatusQuery.newBuilder().setBrief(true));
    }

    private static Thread createThread(Runnable task) {
        Thread thread = new Thread(task, "shardfence-admin");
        thread.setDaemon(true);
        return thread;
    }
}
