package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.util.concurrent.EventExecutor;
import io.shardfence.protocol.LatencyRecorder;
import io.shardfence.routing.Caller;
import io.shardfence.routing.ClusterClient;
import io.shardfence.transport.MemoryBudget;
import io.shardfence.transport.SocketBudget;
import io.shardfence.transport.TurnQueue;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A server's router: speaks RESP as one standalone Redis server, on the node's event loop. */
public final class RespServer {
    static final int MAX_CONNECTION_COUNT = 10_000;

    /** Three quarters of it are reserved at most, which stays below the limits of the routing client and of a shard. */
    private static final long MAX_TRANSFER_BYTES = 40 << 20;

    /** The TLS buffers that a connection can hold before AUTH, which no account counts. */
    private static final long UNAUTHENTICATED_CONNECTION_BYTES = 64 << 10;

    /** The same after AUTH: what an incomplete record holds. In total they may equal the memory budget. */
    private static final long TLS_CONNECTION_BYTES = 32 << 10;

    private final RouterContext router;
    private final long maxConnectionCount;
    private final SocketBudget sockets;
    private final @Nullable String password;
    private final Set<RespConnection> connections = new LinkedHashSet<>();
    /** The latest open connections. Each must have authenticated by the time that newer ones displace it. */
    private final Set<RespConnection> recentConnections = new LinkedHashSet<>();

    private long nextConnectionId = 1;
    private long acceptCount;
    /** Prepared at the first of the consecutive polls that have accepted connections. Null after a poll without any. */
    private @Nullable Consumer<Caller> backlogAbandonment;

    private @Nullable Runnable onDrained;

    RespServer(
            EventExecutor executor,
            MemoryBudget budget,
            SocketBudget sockets,
            Keyspace keyspace,
            Function<Channel, TcpState> tcpStateReader,
            @Nullable String password) {
        this.router = new RouterContext(
                keyspace,
                new ServerInfo(keyspace),
                new Admission(keyspace),
                new LoopMonitor(executor),
                new TurnQueue(executor),
                budget,
                new MemoryBudget(executor, MAX_TRANSFER_BYTES, warning -> {}),
                new ClosedConnections(budget.getLimitBytes()),
                tcpStateReader);
        this.sockets = sockets;
        this.password = password;
        this.maxConnectionCount = password == null
                ? MAX_CONNECTION_COUNT
                : Math.min(MAX_CONNECTION_COUNT, budget.getLimitBytes() / TLS_CONNECTION_BYTES);
        // A script may close its output before its connection is accepted, when it is too late to ask for times.
        var unused = executor.scheduleWithFixedDelay(
                keyspace::pollServerTimes, 0, LoopMonitor.TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** {@code password} is null if clients need neither TLS nor AUTH. */
    public RespServer(
            EventExecutor executor,
            MemoryBudget budget,
            SocketBudget sockets,
            ClusterClient client,
            LatencyRecorder latencies,
            @Nullable String password) {
        this(executor, budget, sockets, Keyspace.create(client, latencies), TcpState::readState, password);
    }

    /** Sets the TCP options that the connections of {@code listener} need before they are accepted. */
    public static void configureListener(Channel listener) {
        LinkTimeout.enableKeepalive(listener);
    }

    /** Serves {@code channel}, which must run on the client's event loop. */
    public void acceptConnection(Channel channel) {
        Consumer<Caller> abandonment = prepareBacklogAbandonment();
        boolean isFull = connections.size() >= maxConnectionCount;
        if (isFull || !sockets.admitClient(channel)) {
            String limit = isFull ? String.valueOf(maxConnectionCount) : sockets.describeClientLimit();
            ByteBuf output = channel.alloc().buffer();
            new Reply.Line('-', "ERR max number of clients reached: " + limit).writeTo(output);
            var unused = channel.writeAndFlush(output).addListener(ChannelFutureListener.CLOSE);
            return;
        }
        RespConnection connection =
                new RespConnection(channel, router, new Handshake(password, nextConnectionId++), abandonment);
        connections.add(connection);
        router.info().recordConnection(channel);
        recentConnections.add(connection);
        router.keyspace().refreshServerTimes();
        channel.pipeline().addLast(connection);
        var unused = channel.closeFuture().addListener(closed -> {
            connections.remove(connection);
            recentConnections.remove(connection);
            reportIfDrained();
        });
        if (recentConnections.size() > router.memoryBudget().getLimitBytes() / UNAUTHENTICATED_CONNECTION_BYTES) {
            RespConnection oldest = recentConnections.iterator().next();
            recentConnections.remove(oldest);
            oldest.closeIfUnauthenticated();
        }
    }

    /** Answers the commands that have started, closes every connection, and then runs {@code callback}. */
    public void drainConnections(Runnable callback) {
        onDrained = callback;
        List.copyOf(connections).forEach(RespConnection::closeGracefully);
        reportIfDrained();
    }

    /** No poll shows the close of a connection that is still in the listener's backlog. */
    private Consumer<Caller> prepareBacklogAbandonment() {
        long acceptIndex = ++acceptCount;
        router.monitor().runAfterNextPoll(() -> {
            if (acceptCount == acceptIndex) {
                backlogAbandonment = null;
            }
        });
        if (backlogAbandonment == null) {
            backlogAbandonment = router.keyspace().prepareAbandonment();
        }
        return backlogAbandonment;
    }

    private void reportIfDrained() {
        Runnable callback = onDrained;
        if (callback != null && connections.isEmpty()) {
            onDrained = null;
            callback.run();
        }
    }
}
