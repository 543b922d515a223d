package io.shardfence.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The credentials of a process's peer connections, which can be replaced while it runs. Thread-safe. */
abstract class PeerSecurity {
    private final Map<Channel, SslHandler> handlers = new ConcurrentHashMap<>();
    private volatile TlsContexts contexts;

    PeerSecurity(TlsContexts contexts) {
        this.contexts = contexts;
    }

    /** Returns what this process's hello carries, or "". */
    String getPassword() {
        return "";
    }

    /** Only a node accepts connections. */
    ClientAccess authenticateClient(Hello hello, Channel channel) {
        throw new IllegalStateException("a client has accepted a connection");
    }

    /** Only a node receives requests. */
    boolean isValidCredential(String credentialId) {
        return false;
    }

    void close() {}

    @SuppressWarnings("FutureReturnValueIgnored") // The listener cannot fail.
    final synchronized SslHandler createPeerHandler(Channel channel, boolean inbound) {
        SslHandler handler = contexts.createPeerHandler(channel, inbound);
        handlers.put(channel, handler);
        channel.closeFuture().addListener(closed -> handlers.remove(channel));
        return handler;
    }

    /** Open connections go on, unless {@code next} no longer trusts the peer's certificate. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
    final synchronized void setContexts(TlsContexts next) {
        contexts = next;
        handlers.forEach((channel, handler) -> channel.eventLoop()
                .execute(() -> handler.handshakeFuture().addListener(finished -> {
                    if (channel.isOpen() && !contexts.trustsPeer(handler)) {
                        channel.close();
                    }
                })));
    }
}
