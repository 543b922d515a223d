package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.util.concurrent.EventExecutor;
import io.shardfence.protocol.LatencyRecorder;
import io.shardfence.routing.Caller;
import io.shardfence.routing.ClientGroup;
import io.shardfence.routing.ClusterClient;
import io.shardfence.transport.AcceptedChannel;
import io.shardfence.transport.EventLoopRuntime;
import io.shardfence.transport.MemoryBudget;
import io.shardfence.transport.SocketBudget;
import io.shardfence.transport.TurnQueue;
import io.shardfence.transport.auth.Authenticator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A server's router, which speaks RESP as one standalone Redis server. The logic thread accepts each connection, and serves it or
 * hands it to one of the {@link RouterThreads}.
 */
public final class RespServer {
    static final int MAX_CONNECTION_COUNT = 10_000;

    /** Three quarters of it are reserved at most, which stays below the limits of the routing client and of a shard. */
    private static final long MAX_TRANSFER_BYTES = 40 << 20;

    /** The TLS buffers that a connection can hold before AUTH, which no account counts. */
    private static final long UNAUTHENTICATED_CONNECTION_BYTES = 64 << 10;

    /** The same after AUTH: what an incomplete record holds. In total they may equal the memory budget. */
    private static final long TLS_CONNECTION_BYTES = 32 << 10;

    private final EventExecutor executor;
    private final RouterCounters counters = new RouterCounters();
    private final long startNs = System.nanoTime();
    private final CloseSearch.Schedule searchSchedule = new CloseSearch.Schedule();
    private final RouterContext router;
    private final long maxRecentCount;
    private final RouterLoop localLoop;
    private final long maxConnectionCount;
    private final SocketBudget sockets;
    private final @Nullable Authenticator authenticator;

    /** Null if the logic thread serves all connections. */
    private @Nullable RouterThreads threads;

    private long acceptCount;

    /** Prepared at the first of the consecutive polls that have accepted connections. Null after a poll without any. */
    private @Nullable BacklogAbandonment backlogAbandonment;

    /** {@code handover} is null without router threads. */
    private record BacklogAbandonment(Consumer<Caller> local, ClientGroup.@Nullable Handover handover) {}

    RespServer(
            EventExecutor executor,
            MemoryBudget budget,
            SocketBudget sockets,
            Keyspace keyspace,
            Function<Channel, TcpState> tcpStateReader,
            @Nullable Authenticator authenticator) {
        this(executor, budget, sockets, keyspace, tcpStateReader, authenticator, 0);
    }

    private RespServer(
            EventExecutor executor,
            MemoryBudget budget,
            SocketBudget sockets,
            Keyspace keyspace,
            Function<Channel, TcpState> tcpStateReader,
            @Nullable Authenticator authenticator,
            int threadCount) {
        this.executor = executor;
        this.router = createContext(
                executor,
                keyspace,
                budget,
                new MemoryBudget(executor, MAX_TRANSFER_BYTES, warning -> {}),
                tcpStateReader);
        this.maxRecentCount = budget.getLimitBytes() / UNAUTHENTICATED_CONNECTION_BYTES / (threadCount + 1);
        this.localLoop = new RouterLoop(router, maxRecentCount);
        this.sockets = sockets;
        this.authenticator = authenticator;
        this.maxConnectionCount = authenticator == null
                ? MAX_CONNECTION_COUNT
                : Math.min(MAX_CONNECTION_COUNT, budget.getLimitBytes() / TLS_CONNECTION_BYTES);
        // A script may close its output before its connection is accepted, when it is too late to ask for times.
        var unused = executor.scheduleWithFixedDelay(
                keyspace::pollServerTimes, 0, LoopMonitor.TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /**
     * Call it on the logic thread.
     *
     * @param client the client of the logic thread, and the primary of {@code clients}
     * @param authenticator null if clients need neither TLS nor AUTH
     */
    public static RespServer create(
            EventLoopRuntime runtime,
            ClusterClient client,
            LatencyRecorder latencies,
            ClientGroup clients,
            @Nullable Authenticator authenticator) {
        int threadCount = getThreadCountLimit();
        RespServer server = new RespServer(
                runtime.getEventLoop(),
                runtime.getMemoryBudget(),
                runtime.getSocketBudget(),
                Keyspace.create(client, latencies),
                TcpState::readState,
                authenticator,
                threadCount);
        server.threads = threadCount == 0
                ? null
                : new RouterThreads(
                        runtime,
                        clients,
                        RespServer::getThreadCountLimit,
                        (loop, memberClient) -> server.createLoop(loop, Keyspace.create(memberClient, latencies)));
        return server;
    }

    /** Returns the system property {@code shardfence.resp.threadCount}, or else a count that suits the cores that the process has now. */
    private static int getThreadCountLimit() {
        int defaultCount = RouterThreads.getDefaultCount(Runtime.getRuntime().availableProcessors());
        return Math.max(0, Integer.getInteger("shardfence.resp.threadCount", defaultCount));
    }

    /** Sets the TCP options that the connections of {@code listener} need before they are accepted. */
    public static void configureListener(Channel listener) {
        LinkTimeout.enableKeepalive(listener);
    }

    /** Serves a connection that the logic thread has just accepted. */
    public void dispatchConnection(AcceptedChannel accepted) {
        RouterThreads.Router target = threads == null ? null : threads.chooseRouter();
        BacklogAbandonment abandonment = prepareBacklogAbandonment();
        ClientGroup.Handover handover = abandonment.handover();
        router.keyspace().refreshServerTimes();
        // The connection may have waited in the listener's backlog during a stall that only this thread's monitor has
        // seen.
        if (target == null || handover == null || router.monitor().hasRecentStall()) {
            accepted.register(
                    accepted.getListenerLoop(),
                    channel -> admitConnection(channel, localLoop, abandonment.local()),
                    () -> {});
            return;
        }
        target.connectionCount().incrementAndGet();
        target.member()
                .runAfterAdoption(() -> accepted.register(
                        target.eventLoop(),
                        channel -> admitConnection(channel, target.loop(), handover.getAbandonment(target.member())),
                        target.connectionCount()::decrementAndGet));
    }

    /** Serves {@code channel}, which runs on the logic thread. */
    void acceptConnection(Channel channel) {
        Consumer<Caller> abandonment = prepareBacklogAbandonment().local();
        router.keyspace().refreshServerTimes();
        admitConnection(channel, localLoop, abandonment);
    }

    /** Answers the commands that have started, closes every connection, and then runs {@code callback} on the logic thread. */
    public void drainConnections(Runnable callback) {
        List<RouterThreads.Router> routers = threads == null ? List.of() : threads.listRouters();
        AtomicInteger remainingCount = new AtomicInteger(routers.size() + 1);
        Runnable onLoopDrained = () -> {
            if (remainingCount.decrementAndGet() == 0) {
                callback.run();
            }
        };
        localLoop.drainConnections(onLoopDrained);
        for (RouterThreads.Router other : routers) {
            other.member().runAfterAdoption(() -> other.loop().drainConnections(() -> executor.execute(onLoopDrained)));
        }
    }

    /** Runs on the event loop of {@code channel} and {@code loop}. */
    private void admitConnection(Channel channel, RouterLoop loop, Consumer<Caller> abandonment) {
        if (!counters.tryAddConnection(maxConnectionCount)) {
            refuseConnection(channel, String.valueOf(maxConnectionCount));
        } else if (!sockets.admitClient(channel)) {
            counters.connectedCount.decrementAndGet();
            refuseConnection(channel, sockets.describeClientLimit());
        } else {
            var unused = channel.closeFuture().addListener(closed -> counters.connectedCount.decrementAndGet());
            loop.addConnection(
                    channel,
                    new Handshake(authenticator, channel, counters.acceptedCount.incrementAndGet()),
                    abandonment);
        }
    }

    private static void refuseConnection(Channel channel, String limit) {
        ByteBuf output = channel.alloc().buffer();
        new Reply.Line('-', "ERR max number of clients reached: " + limit).writeTo(output);
        var unused = channel.writeAndFlush(output).addListener(ChannelFutureListener.CLOSE);
    }

    private RouterLoop createLoop(EventExecutor loopExecutor, Keyspace keyspace) {
        RouterContext context = createContext(
                loopExecutor,
                keyspace,
                router.memoryBudget().createShare(loopExecutor),
                router.transferBudget().createShare(loopExecutor),
                router.tcpStateReader());
        return new RouterLoop(context, maxRecentCount);
    }

    private RouterContext createContext(
            EventExecutor loopExecutor,
            Keyspace keyspace,
            MemoryBudget memoryBudget,
            MemoryBudget transferBudget,
            Function<Channel, TcpState> tcpStateReader) {
        return new RouterContext(
                keyspace,
                new ServerInfo(keyspace, counters, startNs),
                new Admission(keyspace),
                new LoopMonitor(loopExecutor),
                new TurnQueue(loopExecutor),
                memoryBudget,
                transferBudget,
                searchSchedule,
                new ClosedConnections(memoryBudget.getLimitBytes(), counters.closedConnectionBytes),
                tcpStateReader);
    }

    /** No poll shows the close of a connection that is still in the listener's backlog. */
    private BacklogAbandonment prepareBacklogAbandonment() {
        long acceptIndex = ++acceptCount;
        router.monitor().runAfterNextPoll(() -> {
            if (acceptCount == acceptIndex) {
                backlogAbandonment = null;
            }
        });
        if (backlogAbandonment == null) {
            backlogAbandonment = new BacklogAbandonment(
                    router.keyspace().prepareAbandonment(), threads == null ? null : threads.prepareHandover());
        }
        return backlogAbandonment;
    }
}
