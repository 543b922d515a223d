package io.shardfence.server.warmup;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.shardfence.config.Credentials;
import io.shardfence.transport.TlsContexts;
import javax.net.ssl.SSLEngine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one TLS handshake in memory. The JDK's first takes hundreds of milliseconds, which would stall the event loop. */
public final class HandshakeWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(HandshakeWarmUp.class);

    private HandshakeWarmUp() {}

    public static void startHandshake(SslContext serverContext, Credentials credentials) {
        Thread thread = new Thread(
                () -> {
                    try {
                        runHandshake(serverContext, credentials);
                    } catch (Exception e) {
                        LOG.warn("the TLS warm-up failed, so the first RESP connection will be slower", e);
                    }
                },
                "tls-warm-up");
        thread.setDaemon(true);
        thread.start();
    }

    private static void runHandshake(SslContext serverContext, Credentials credentials) {
        SSLEngine clientEngine = credentials.createClientSslContext().createSSLEngine();
        clientEngine.setUseClientMode(true);
        TlsContexts.runHandshake(new SslHandler(clientEngine), serverContext.newHandler(ByteBufAllocator.DEFAULT));
    }
}
