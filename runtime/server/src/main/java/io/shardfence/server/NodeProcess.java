package io.shardfence.server;

import io.netty.channel.Channel;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ConfigException;
import io.shardfence.config.Credentials;
import io.shardfence.config.NodeEntry;
import io.shardfence.coordinator.CoordinatorNode;
import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.protocol.LatencyRecorder;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.DamagedKeysException;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.LoadWorkers;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.env.OutdatedStateException;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.UnsupportedVersionException;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.LatencySource;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.ClientGroup;
import io.shardfence.routing.ClusterClient;
import io.shardfence.server.http.CommandRunner;
import io.shardfence.server.http.HttpServer;
import io.shardfence.server.metrics.ConcurrentCounter;
import io.shardfence.server.migration.Migration;
import io.shardfence.server.migration.ProcessVersion;
import io.shardfence.server.node.Listener;
import io.shardfence.server.node.ListenerSecurity;
import io.shardfence.server.node.NodeContext;
import io.shardfence.server.resp.RespServer;
import io.shardfence.server.warmup.CatchUpDelay;
import io.shardfence.server.warmup.HandshakeWarmUp;
import io.shardfence.server.warmup.ServerWarmUp;
import io.shardfence.shard.node.ServerNode;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.directory.DataDirectory;
import io.shardfence.storage.directory.StartupReserve;
import io.shardfence.storage.rocks.database.BackgroundWork;
import io.shardfence.transport.EventLoopRuntime;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as the whole process. It always ends by halting, so every start takes the crash recovery path. */
public final class NodeProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final int FAILURE_EXIT_CODE = 1;

    /** A smaller group cannot recover a replica from an empty disk. */
    private static final int MIN_RECOVERABLE_GROUP_SIZE = 3;

    private final ClusterFile file;
    private final NodeEntry node;
    private final boolean bootstrap;
    private final Runnable onFormed;
    private final CommandRunner commandRunner;
    private final Runnable coordinatorWarmUp;
    private final Function<Executor, Workers> workersFactory;
    private final CompletableFuture<EventLoopRuntime> runtimeFuture = new CompletableFuture<>();

    private volatile @Nullable DamagedStoreFiles storeReplacement;
    private volatile @Nullable GroupSizeFile groupSizeFile;
    private volatile boolean hasStartedReplicas;

    /** Null on a coordinator. It is confined to the event loop. */
    private @Nullable ClientGroup routerClients;
    /** What SIGTERM or an exit runs. A node that is starting has nothing to hand over, and recovers as after a crash. */
    private volatile Runnable shutdownAction = () -> haltProcess(0);

    /** The threads that use repositories. Their module is above this one. */
    public record Workers(BackupWorkers backups, LoadWorkers loads) {}

    private NodeProcess(
            ClusterFile file,
            NodeEntry node,
            boolean bootstrap,
            Runnable onFormed,
            Function<Executor, Workers> workersFactory,
            CommandRunner commandRunner,
            Runnable coordinatorWarmUp) {
        this.workersFactory = workersFactory;
        this.commandRunner = commandRunner;
        this.onFormed = onFormed;
        this.coordinatorWarmUp = coordinatorWarmUp;
        this.file = file;
        this.node = node;
        // The other founders do not count a leaving node.
        this.bootstrap = bootstrap && !file.leavingNames().contains(node.name());
    }

    /**
     * Starts the node and never returns. SIGTERM ends the process with exit code 0, and a failure with 1.
     *
     * @param bootstrap whether a coordinator without a replica founds the coordinator group
     * @param onFormed runs once, on another thread, when a coordinator has applied an entry of the cluster's log
     * @param workersFactory creates a server's workers, given the executor of its logic thread
     * @param commandRunner runs the commands of the HTTP routes that submit jobs
     * @param coordinatorWarmUp runs when a coordinator has started, and must not block
     * @throws ConfigException if the cluster file or the credentials do not allow the node to start
     */
    public static void run(
            ClusterFile file,
            String nodeName,
            boolean bootstrap,
            Runnable onFormed,
            Function<Executor, Workers> workersFactory,
            CommandRunner commandRunner,
            Runnable coordinatorWarmUp) {
        NodeProcess process = new NodeProcess(
                file, file.getNode(nodeName), bootstrap, onFormed, workersFactory, commandRunner, coordinatorWarmUp);
        process.checkBootstrap();
        PlatformCheck.checkPlatform();
        ListenerSecurity security = ListenerSecurity.load(file, process.node);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> process.haltOnFailure(failure));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> process.shutdownAction.run(), "shardfence-shutdown"));
        try {
            DataDirectory directory = DataDirectory.open(file, process.node);
            try {
                Migration.migrateIfNeeded(directory);
                process.start(directory, security).join();
            } finally {
                // A collected directory would release its lock.
                Reference.reachabilityFence(directory);
            }
        } catch (ConfigException e) {
            // The caller chooses the exit code.
            process.shutdownAction = BackgroundWork::cancelAndWait;
            throw e;
        } catch (RuntimeException e) {
            Throwable failure = e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
            if (!process.hasStartedReplicas) {
                FullDiskRestart.restartIfDiskIsFull(file.getDataDirectory(process.node), failure);
            }
            process.haltOnFailure(failure);
        }
    }

    private void checkBootstrap() {
        if (!bootstrap || node.role() != NodeEntry.Role.COORDINATOR) {
            return;
        }
        for (int shard = 0; shard < file.shards().size(); shard++) {
            if (file.shards().get(shard).replicas().isEmpty()) {
                throw new ConfigException(
                        "cannot bootstrap: shard " + shard + " in " + file.path() + " has no replicas");
            }
        }
    }

    /** Returns a future that never completes. The stores recover while the network classes load. */
    private CompletableFuture<Void> start(DataDirectory directory, @Nullable ListenerSecurity security) {
        Executor logicExecutor = task -> runtimeFuture.join().execute(task);
        groupSizeFile = new GroupSizeFile(
                directory.getPath(),
                node.role(),
                file.toSpec().getTopology(),
                Executors.newSingleThreadExecutor(task -> new Thread(task, "shardfence-group-size")));
        storeReplacement = new DamagedStoreFiles(directory.getReplacedStores(), logicExecutor);
        directory.checkStoresArePresent();
        Executor newThread = task -> new Thread(task, "shardfence-recovery").start();
        var logStore = CompletableFuture.supplyAsync(() -> directory.openLogStore(logicExecutor), newThread);
        var stateStore = CompletableFuture.supplyAsync(
                () -> {
                    directory.getStartupLinks().createLinks();
                    return directory.openStateStore(logicExecutor);
                },
                newThread);
        boolean hasSoleReplicas = node.role() == NodeEntry.Role.SERVER && groupSizeFile.getGroupSize() == 1;
        EventLoopRuntime runtime = EventLoopRuntime.createNode(
                file, node, hasSoleReplicas, security == null ? null : security.getPeerSecurity(), this::haltOnFailure);
        runtimeFuture.complete(runtime);

        NodeContext context = runtime.callOnEventLoop(
                () -> startLogic(runtime, directory, logStore.join(), stateStore.join(), security));
        directory.getStartupLinks().deleteLinks();
        runtime.execute(() -> context.getMarkerKeeper().runAfterStart(() -> hasStartedReplicas = true));
        runtime.listenForPeers(node.listenHost(), node.peerPort());
        List<Listener> listeners = new ArrayList<>();
        if (node.role() == NodeEntry.Role.SERVER) {
            waitForCatchUp(context);
            listeners.add(startRespServer(context));
        }
        // Last, because an answer on the HTTP port tells scripts that all ports are open.
        listeners.add(HttpServer.start(context, commandRunner));
        shutdownAction = () -> shutDown(context, listeners);
        LOG.info(
                "{} of cluster {} is listening on {}, ports {}{}",
                node.name(),
                file.clusterId(),
                node.listenHost(),
                node.getPorts(),
                security == null ? "" : ", with TLS");
        new StartupReserve(directory.getPath()).createFile();
        if (node.role() == NodeEntry.Role.SERVER) {
            ServerWarmUp.startThread();
        } else {
            coordinatorWarmUp.run();
        }
        return new CompletableFuture<>();
    }

    private void waitForCatchUp(NodeContext context) {
        EventLoopRuntime runtime = context.runtime();
        ServerNode server = Objects.requireNonNull(context.serverNode());
        if (runtime.callOnEventLoop(() -> CatchUpDelay.isNeeded(server.getTopology(), node.id()))) {
            // It may already lead shards, which a SIGTERM must hand over.
            shutdownAction = () -> shutDown(context, List.of());
            LOG.info("{} opens its RESP and HTTP ports once it is catching up without long pauses", node.name());
            CatchUpDelay.startDelay(runtime.getEventLoop()).join();
        }
    }

    private NodeContext startLogic(
            EventLoopRuntime runtime,
            DataDirectory directory,
            LogStore logStore,
            StateStore stateStore,
            @Nullable ListenerSecurity security) {
        Environment env = runtime.getEnvironment()
                .withVersion(ProcessVersion.createVersion(
                        directory, runtime.getEnvironment().network()));
        ClusterSpec spec = file.toSpec();
        DamagedStoreFiles replacement = Objects.requireNonNull(storeReplacement);
        GroupSizeFile groupSize = Objects.requireNonNull(groupSizeFile);
        MarkerFile markerFile = new MarkerFile(
                directory.getPath(),
                Executors.newSingleThreadExecutor(task -> new Thread(task, "shardfence-marker")),
                runtime);
        ClusterClient client = new ClusterClient(env, spec.getTopology());
        runtime.addEndpoint(client);
        Consumer<Topology> userListener =
                security == null ? topology -> {} : startUserTableKeeper(runtime, directory, security);
        if (node.role() == NodeEntry.Role.SERVER) {
            SavedRowFiles savedRows = new SavedRowFiles(
                    directory.getPath().resolve("saved-rows"),
                    Executors.newSingleThreadExecutor(task -> new Thread(task, "shardfence-saved-rows")),
                    runtime,
                    () -> stateStore.getDiskUsage().getMarginBytes());
            ServerNode server = new ServerNode(
                    env,
                    logStore,
                    stateStore,
                    directory,
                    markerFile,
                    savedRows,
                    spec.getTopology(),
                    ShardRules.DEFAULT,
                    RaftOptions.DEFAULT);
            ClientGroup clients = new ClientGroup(env, client, server::requestReadPermit);
            routerClients = clients;
            runtime.addEndpoint(clients);
            server.setTopologyListener(topology -> {
                client.setTopology(topology);
                clients.setTopology(topology);
                userListener.accept(topology);
                groupSize.onTopology(topology);
            });
            Workers workers = workersFactory.apply(runtime);
            server.setRouterLatencies(new LatencyRecorder(LatencySource.LATENCY_SOURCE_ROUTER, ConcurrentCounter::new));
            server.setBackupWorkers(workers.backups());
            server.setLoadWorkers(workers.loads());

            runtime.addEndpoint(server);
            server.enableStoreReplacement(replacement);
            if (directory.hasReplacedStores()) {
                server.recordStoreReplacement();
            }
            server.start();
            watchClusterFile(runtime, server::setClusterFileNodes);
            return new NodeContext(
                    file,
                    node,
                    runtime,
                    client,
                    server.getRaftHost(),
                    server,
                    null,
                    server::getTopology,
                    env.version(),
                    security);
        }
        CoordinatorNode coordinator = new CoordinatorNode(
                env,
                logStore,
                stateStore,
                directory,
                markerFile,
                bootstrap ? file.withoutLeavingNodes().toSpec() : spec,
                bootstrap && !replacement.hasKeptStores(),
                CoordinatorRules.DEFAULT,
                RaftOptions.DEFAULT);
        CompletableFuture<Void> formed = new CompletableFuture<>();
        var unused = formed.thenRunAsync(onFormed);
        coordinator.setTopologyListener(topology -> {
            client.setTopology(topology);
            groupSize.onTopology(topology);
            userListener.accept(topology);
            formed.complete(null);
        });
        runtime.addEndpoint(coordinator);
        coordinator.enableStoreReplacement(replacement);
        coordinator.start();
        watchClusterFile(runtime, nodes -> env.network().setNodes(listNewerNodes(nodes, coordinator.getTopology())));
        return new NodeContext(
                file,
                node,
                runtime,
                client,
                coordinator.getRaftHost(),
                null,
                coordinator,
                coordinator::getTopology,
                env.version(),
                security);
    }

    private Consumer<Topology> startUserTableKeeper(
            EventLoopRuntime runtime, DataDirectory directory, ListenerSecurity security) {
        UserTableKeeper keeper = new UserTableKeeper(
                runtime.getEnvironment(),
                security.getAuthenticator(),
                directory.getPath(),
                file.toSpec().getTopology(),
                Executors.newSingleThreadExecutor(task -> new Thread(task, "shardfence-users")));
        runtime.addEndpoint(keeper);
        keeper.start();
        return keeper::onTopology;
    }

    private void watchClusterFile(Executor logicExecutor, Consumer<List<NodeInfo>> listener) {
        new ClusterFileWatcher(file, nodes -> logicExecutor.execute(() -> listener.accept(nodes))).startThread();
    }

    private static List<NodeInfo> listNewerNodes(List<NodeInfo> nodes, Topology topology) {
        int maxId =
                topology.getNodesList().stream().mapToInt(NodeInfo::getId).max().orElse(0);
        return nodes.stream().filter(listed -> listed.getId() > maxId).toList();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for the listening socket to close.
    private Listener startRespServer(NodeContext context) {
        ListenerSecurity security = context.security();
        Credentials credentials = context.clusterFile().getCredentials();
        if (security != null && credentials != null) {
            HandshakeWarmUp.startHandshake(security.respSslContext(), credentials);
        }
        RespServer server = context.runtime()
                .callOnEventLoop(() -> RespServer.create(
                        context.runtime(),
                        context.client(),
                        Objects.requireNonNull(context.serverNode()).getRouterLatencies(),
                        Objects.requireNonNull(routerClients),
                        security == null ? null : security.getAuthenticator()));
        Channel serverChannel = context.bindDispatcher(
                context.node().respPort(), ListenerSecurity::respSslContext, server::dispatchConnection);
        RespServer.configureListener(serverChannel);
        return onDrained -> {
            serverChannel.close();
            server.drainConnections(onDrained);
        };
    }

    private void shutDown(NodeContext context, List<Listener> listeners) {
        LOG.info("{} is handing over and shutting down", node.name());
        switch (new GracefulShutdown(context, listeners).awaitCompletion()) {
            case COMPLETE -> LOG.info("{} stopped", node.name());
            case UNFINISHED_WORK -> LOG.info("{} stopped before all requests and handovers had finished", node.name());
            case TIMED_OUT ->
                LOG.warn("{} stopped after its shutdown timed out, and will recover as after a crash", node.name());
        }
        haltProcess(0);
    }

    /** Halts without shutdown hooks: state that violates an invariant must not be handed over or saved. */
    private synchronized void haltOnFailure(Throwable cause) {
        Throwable failure = cause instanceof OutdatedStateException
                ? StorageException.forCorruption(String.valueOf(cause.getMessage()))
                : cause;
        try {
            DamagedStoreFiles replacement = storeReplacement;
            if (replacement != null && needsEmptyStores(failure) && canRecoverFromPeers()) {
                replacement.replaceUnusableStores(failure);
            }
            if (failure instanceof StorageException
                    || failure instanceof DamagedKeysException
                    || failure instanceof ConfigException
                    || failure instanceof UnsupportedVersionException
                    || failure instanceof UncheckedIOException) {
                LOG.error("{} stops: {}", node.name(), failure.getMessage());
            } else {
                LOG.error("{} stops after an internal error; please report it with this log", node.name(), failure);
            }
        } finally {
            haltProcess(FAILURE_EXIT_CODE);
        }
    }

    /** Damaged keys that a running server meets belong to one replica, which a plain restart rebuilds. */
    private boolean needsEmptyStores(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof StorageException e
                ? e.isCorruption()
                : cause instanceof DamagedKeysException && !hasStartedReplicas;
    }

    private boolean canRecoverFromPeers() {
        return Objects.requireNonNull(groupSizeFile).getGroupSize() >= MIN_RECOVERABLE_GROUP_SIZE;
    }

    /** The first caller keeps the lock, so it decides the exit code, and the event loop blocks while RocksDB finishes. */
    private synchronized void haltProcess(int exitCode) {
        try {
            if (runtimeFuture.isDone()) {
                runtimeFuture.join().execute(() -> haltProcess(exitCode));
            }
        } finally {
            BackgroundWork.cancelAndHalt(exitCode);
        }
    }
}
