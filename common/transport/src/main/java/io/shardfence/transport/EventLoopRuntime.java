package io.shardfence.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.Credentials;
import io.shardfence.config.DescriptorLimits;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.NodeVersion;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.NodeInfo;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link Environment}: one Netty event loop thread runs the timers, the logic and the network I/O of a process,
 * except for a node's table files and the connections of a server's router threads.
 * The methods of this class may be called from any thread; those of the environment only from the event loop.
 *
 * <p>An exception from the logic is an invariant failure. It goes to {@code onFailure}, and no logic runs afterwards.
 */
public final class EventLoopRuntime implements Executor, AutoCloseable {
    private static final long CLOSE_TIMEOUT_MS = 2_000;

    /** Nice 3. All router threads wait for the logic thread, so on busy cores that goes first. */
    private static final int ROUTER_THREAD_PRIORITY = 2;

    private final List<EventLoopGroup> groups = new CopyOnWriteArrayList<>();
    private final EventLoop eventLoop;
    private final EventLoopScheduler scheduler;
    private final PeerNetwork network;
    /** Null in a client. */
    private final @Nullable LaneRouter laneRouter;

    /** Null in a node, whose own threads cannot outrun its loop as a client's callers can. */
    private final @Nullable SlicedExecutor callerTasks;

    private final SlicedExecutor routerTasks;
    private final Environment environment;
    private final SocketBudget sockets;
    private final @Nullable PeerSecurity security;
    private final Consumer<Throwable> onFailure;

    private EventLoopRuntime(
            ClusterFile file,
            int nodeId,
            ProcessId process,
            @Nullable PeerSecurity tls,
            Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        security = tls;
        sockets = nodeId == 0 ? SocketBudget.createUnlimited() : new SocketBudget(DescriptorLimits.readProcessLimits());
        List<NodeInfo> fileNodes = file.toSpec().getTopology().getNodesList();
        Function<Boolean, PeerNetwork> networkFactory = carriesTables -> {
            EventLoopGroup group = carriesTables
                    ? Sockets.createEventLoopGroup("table-loop", Thread.MIN_PRIORITY)
                    : Sockets.createEventLoopGroup("shardfence-loop", Thread.NORM_PRIORITY);
            groups.add(group);
            EventLoop loop = group.next();
            PeerNetwork created = new PeerNetwork(
                    loop,
                    new EventLoopScheduler(loop, onFailure),
                    file.clusterId(),
                    nodeId,
                    process,
                    tls,
                    sockets,
                    carriesTables);
            var unused = group.terminationFuture().addListener(terminated -> created.releaseFrames());
            created.getAddressBook().setConfiguredNodes(fileNodes);
            return created;
        };
        network = networkFactory.apply(false);
        eventLoop = network.getEventLoop();
        scheduler = network.getScheduler();
        routerTasks = new SlicedExecutor(eventLoop);
        callerTasks = nodeId == 0 ? new SlicedExecutor(eventLoop) : null;
        laneRouter = nodeId == 0 ? null : new LaneRouter(nodeId, network, networkFactory.apply(true));
        Network allLanes = laneRouter == null ? network : laneRouter;
        environment = new Environment(
                nodeId,
                scheduler,
                allLanes,
                new SplittableRandom(new SecureRandom().nextLong()),
                Tracer.NONE,
                laneRouter,
                NodeVersion.createDefault());
    }

    /** Creates the runtime of a process that is not a node. It knows the addresses in {@code file}. */
    public static EventLoopRuntime createClient(ClusterFile file, Consumer<Throwable> onFailure) {
        return createClient(file, null, onFailure);
    }

    /** {@code password} replaces the credential that the environment or the credentials directory has. */
    public static EventLoopRuntime createClient(
            ClusterFile file, @Nullable String password, Consumer<Throwable> onFailure) {
        Credentials credentials = file.getCredentials();
        return new EventLoopRuntime(
                file,
                0,
                ProcessId.NONE,
                credentials == null ? null : ClientSecurity.create(credentials, password),
                onFailure);
    }

    /** Makes a client use {@code password} for the connections that open later. */
    public void setPassword(String password) {
        if (security instanceof ClientSecurity client) {
            client.setPassword(password);
        }
    }

    /** Creates the runtime of a node, which accepts peers after {@link #listenForPeers}. */
    public static EventLoopRuntime createNode(
            ClusterFile file,
            NodeEntry node,
            boolean hasSoleReplicas,
            @Nullable NodeSecurity security,
            Consumer<Throwable> onFailure) {
        ProcessId process = new ProcessId(
                new SecureRandom().nextLong(), (node.host() + ":" + node.peerPort()).hashCode(), hasSoleReplicas);
        return new EventLoopRuntime(file, node.id(), process, security, onFailure);
    }

    public Environment getEnvironment() {
        return environment;
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns the budget for the input and replies of all connections, which is confined to the event loop. */
    public MemoryBudget getMemoryBudget() {
        return network.getBudget();
    }

    public SocketBudget getSocketBudget() {
        return sockets;
    }

    /** Every endpoint receives every message, in the order in which the endpoints were added. */
    public void addEndpoint(Endpoint endpoint) {
        if (eventLoop.inEventLoop()) {
            network.addEndpoint(endpoint);
        } else {
            execute(() -> network.addEndpoint(endpoint));
        }
    }

    /**
     * Runs {@code task} as logic on the event loop.
     *
     * @throws java.util.concurrent.RejectedExecutionException after {@link #close}
     */
    @Override
    public void execute(Runnable task) {
        if (callerTasks == null) {
            network.execute(task);
        } else {
            callerTasks.execute(() -> scheduler.runLogic(task));
        }
    }

    /** Runs {@code task} on the event loop and waits. An exception goes to the caller instead of {@code onFailure}. */
    public <T> T callOnEventLoop(Supplier<T> task) {
        if (eventLoop.inEventLoop()) {
            return task.get();
        }
        try {
            return CompletableFuture.supplyAsync(task, callerTasks == null ? eventLoop : callerTasks)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Opens a listening socket whose connections run on the event loop. It blocks, so call it from another thread. */
    public Channel bind(String host, int port, Consumer<Channel> initializer) {
        return bindDispatcher(
                host, port, channel -> {}, accepted -> accepted.register(eventLoop, initializer, () -> {}));
    }

    /**
     * As {@link #bind}, but {@code dispatcher} chooses each connection's event loop. {@code firstInitializer} runs on that loop,
     * before the dispatcher's own initializer.
     */
    public Channel bindDispatcher(
            String host, int port, Consumer<Channel> firstInitializer, Consumer<AcceptedChannel> dispatcher) {
        Consumer<Channel> commonInitializer = channel -> {
            sockets.addChannel(channel);
            if (channel.isOpen()) {
                firstInitializer.accept(channel);
            }
        };
        return Sockets.bind(
                eventLoop, host, port, channel -> dispatcher.accept(new AcceptedChannel(channel, commonInitializer)));
    }

    /** Starts another event loop, which ends with this runtime. */
    public RouterEventLoop startRouterThread() {
        EventLoopGroup group = Sockets.createEventLoopGroup("router-loop", ROUTER_THREAD_PRIORITY);
        groups.add(group);
        EventLoop loop = group.next();
        return new RouterEventLoop(loop, new EventLoopScheduler(loop, onFailure), routerTasks, scheduler);
    }

    /** Accepts nodes and clients. It blocks as {@link #bind} does. */
    public Channel listenForPeers(String host, int port) {
        return bind(host, port, Objects.requireNonNull(laneRouter)::acceptConnection);
    }

    /** Stops the logic, closes every connection and ends the thread. */
    @Override
    public void close() {
        scheduler.stop();
        if (security != null) {
            security.close();
        }
        // The other loops end first, because they pass tasks to the main loop.
        for (int index = groups.size() - 1; index >= 0; index--) {
            var termination = groups.get(index).shutdownGracefully(0, CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            if (!eventLoop.inEventLoop()) {
                termination.awaitUninterruptibly();
            }
        }
    }
}
