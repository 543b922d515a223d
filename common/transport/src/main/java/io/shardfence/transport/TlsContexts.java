package io.shardfence.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.shardfence.config.ConfigException;
import io.shardfence.config.Credentials;
import java.io.File;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Mutual TLS between peers, and server-only TLS for HTTP and RESP. Netty uses BoringSSL where it is available. */
public final class TlsContexts {
    private static final String PEER_PROTOCOL = "TLSv1.3";
    private static final String TLS_13_AUTH_TYPE = "UNKNOWN";

    private final CachingTrustManager trustManager;
    private final SslContext outboundContext;
    private final @Nullable SslContext inboundContext;

    /** A client with a password presents no certificate. */
    TlsContexts(Credentials credentials, boolean isNode, boolean hasCertificate) {
        File certificate = null;
        File key = null;
        if (hasCertificate) {
            String certificateName = isNode ? Credentials.NODE_CERTIFICATE : Credentials.CLIENT_CERTIFICATE;
            checkValidity(credentials, certificateName);
            certificate = credentials.getFile(certificateName).toFile();
            key = credentials
                    .getFile(isNode ? Credentials.NODE_KEY : Credentials.CLIENT_KEY)
                    .toFile();
        }
        trustManager =
                CachingTrustManager.createForAuthorities(credentials.readCertificates(Credentials.CA_CERTIFICATE));
        // The private CA and the node id in the handshake identify a peer, whatever its address.
        outboundContext = buildContext(SslContextBuilder.forClient()
                .keyManager(certificate, key)
                .trustManager(trustManager)
                .endpointIdentificationAlgorithm(null)
                .protocols(PEER_PROTOCOL));
        inboundContext = isNode
                ? buildContext(SslContextBuilder.forServer(certificate, key)
                        .trustManager(trustManager)
                        .clientAuth(ClientAuth.OPTIONAL)
                        .protocols(PEER_PROTOCOL))
                : null;
    }

    /** Returns the context of a listener whose clients authenticate with a token or password. */
    public static SslContext createListenerContext(Credentials credentials) {
        return buildContext(createListenerBuilder(credentials));
    }

    /** As {@link #createListenerContext}, with the JDK's engine. BoringSSL's sends nothing after a client's close_notify. */
    public static SslContext createHalfClosableContext(Credentials credentials) {
        return buildContext(createListenerBuilder(credentials).sslProvider(SslProvider.JDK));
    }

    private static SslContextBuilder createListenerBuilder(Credentials credentials) {
        return SslContextBuilder.forServer(
                        credentials.getFile(Credentials.NODE_CERTIFICATE).toFile(),
                        credentials.getFile(Credentials.NODE_KEY).toFile())
                .protocols("TLSv1.3", "TLSv1.2");
    }

    SslHandler createPeerHandler(Channel channel, boolean inbound) {
        SslHandler handler = Objects.requireNonNull(inbound ? inboundContext : outboundContext)
                .newHandler(channel.alloc());
        // Connection has one timeout for both handshakes.
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }

    static boolean hasNodeCertificate(Channel channel) {
        X509Certificate[] chain = getPeerChain(channel.pipeline().get(SslHandler.class));
        return chain.length > 0 && hasNodeSubject(chain[0]);
    }

    private static boolean hasNodeSubject(X509Certificate certificate) {
        return certificate.getSubjectX500Principal().getName().equals(Credentials.NODE_SUBJECT);
    }

    /** TLS accepts any subject, but every peer would refuse this node's next connection. */
    public static void checkNodeSubject(Credentials credentials) {
        X509Certificate certificate = credentials.readCertificate(Credentials.NODE_CERTIFICATE);
        if (!hasNodeSubject(certificate)) {
            throw new ConfigException("certificate " + credentials.getFile(Credentials.NODE_CERTIFICATE)
                    + " has the subject "
                    + certificate.getSubjectX500Principal().getName()
                    + ", but must have exactly " + Credentials.NODE_SUBJECT);
        }
    }

    /** It is empty for a client that has presented no certificate. */
    static X509Certificate[] getPeerChain(SslHandler handler) {
        try {
            return Stream.of(handler.engine().getSession().getPeerCertificates())
                    .map(X509Certificate.class::cast)
                    .toArray(X509Certificate[]::new);
        } catch (SSLPeerUnverifiedException e) {
            return new X509Certificate[0];
        }
    }

    /** Returns whether the certificate of an earlier handshake, if it had one, would pass a new one. */
    boolean trustsPeer(SslHandler handler) {
        X509Certificate[] chain = getPeerChain(handler);
        try {
            if (chain.length > 0 && handler.engine().getUseClientMode()) {
                trustManager.checkServerTrusted(chain, TLS_13_AUTH_TYPE);
            } else if (chain.length > 0) {
                trustManager.checkClientTrusted(chain, TLS_13_AUTH_TYPE);
            }
            return true;
        } catch (CertificateException e) {
            return false;
        }
    }

    /** Connects a node to itself, which fails unless its key fits its certificate, and ca.crt has the issuer. */
    void checkHandshake() {
        try {
            runHandshake(
                    outboundContext.newHandler(ByteBufAllocator.DEFAULT),
                    Objects.requireNonNull(inboundContext).newHandler(ByteBufAllocator.DEFAULT));
        } catch (RuntimeException e) {
            throw new ConfigException(
                    "node.crt must fit node.key, and ca.crt must have its issuer: " + describeError(e), e);
        }
    }

    /** Runs one handshake in memory, and throws if it fails. */
    public static void runHandshake(SslHandler clientHandler, SslHandler serverHandler) {
        EmbeddedChannel client = new EmbeddedChannel(clientHandler);
        EmbeddedChannel server = new EmbeddedChannel(serverHandler);
        try {
            while (!client.outboundMessages().isEmpty()) {
                forwardOutput(client, server);
                forwardOutput(server, client);
            }
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void forwardOutput(EmbeddedChannel sender, EmbeddedChannel receiver) {
        for (Object buffer = sender.readOutbound(); buffer != null; buffer = sender.readOutbound()) {
            receiver.writeInbound(buffer);
        }
    }

    /** Netty's message for plaintext input may quote that input, which could hold a secret. */
    static String describeError(Throwable error) {
        if (error instanceof NotSslRecordException) {
            return "the other side does not use TLS";
        }
        return error.getCause() == null ? String.valueOf(error.getMessage()) : describeError(error.getCause());
    }

    private static void checkValidity(Credentials credentials, String name) {
        try {
            credentials.readCertificate(name).checkValidity();
        } catch (CertificateException e) {
            throw new ConfigException(
                    "certificate " + credentials.getFile(name) + " is not valid at this machine's time, "
                            + Instant.now() + ": " + e.getMessage(),
                    e);
        }
    }

    private static SslContext buildContext(SslContextBuilder builder) {
        try {
            return builder.build();
        } catch (SSLException e) {
            throw new ConfigException("cannot set up TLS from the credential files: " + describeError(e), e);
        }
    }
}
