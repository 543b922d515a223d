package io.shardfence.server.resp;

import io.netty.channel.Channel;
import io.shardfence.routing.Caller;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The RESP connections of one event loop. It is confined to that loop. */
final class RouterLoop {
    private final RouterContext router;
    private final long maxRecentCount;
    private final Set<RespConnection> connections = new LinkedHashSet<>();

    /** The latest open connections. Each must have authenticated by the time that newer ones displace it. */
    private final Set<RespConnection> recentConnections = new LinkedHashSet<>();

    private @Nullable Runnable onDrained;
    private boolean isDraining;

    RouterLoop(RouterContext router, long maxRecentCount) {
        this.router = router;
        this.maxRecentCount = maxRecentCount;
    }

    /** {@code backlogAbandonment} dates from before the client opened {@code channel}. */
    void addConnection(Channel channel, Handshake handshake, Consumer<Caller> backlogAbandonment) {
        RespConnection connection = new RespConnection(channel, router, handshake, backlogAbandonment);
        connections.add(connection);
        recentConnections.add(connection);
        channel.pipeline().addLast(connection);
        var unused = channel.closeFuture().addListener(closed -> {
            connections.remove(connection);
            recentConnections.remove(connection);
            reportIfDrained();
        });
        if (recentConnections.size() > maxRecentCount) {
            RespConnection oldest = recentConnections.iterator().next();
            recentConnections.remove(oldest);
            oldest.closeIfUnauthenticated();
        }
        if (isDraining) {
            connection.closeGracefully();
        }
    }

    /** Answers the commands that have started, closes every connection, and then runs {@code callback}. */
    void drainConnections(Runnable callback) {
        isDraining = true;
        onDrained = callback;
        List.copyOf(connections).forEach(RespConnection::closeGracefully);
        reportIfDrained();
    }

    private void reportIfDrained() {
        Runnable callback = onDrained;
        if (callback != null && connections.isEmpty()) {
            onDrained = null;
            callback.run();
        }
    }
}
