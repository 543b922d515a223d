package io.shardfence.transport;

import io.netty.channel.Channel;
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
import java.time.Instant;
import java.util.Objects;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Mutual TLS between peers, and server-only TLS for HTTP and RESP. Netty uses BoringSSL where it is available. */
public final class TlsContexts {
    private static final String PEER_PROTOCOL = "TLSv1.3";

    private final SslContext outboundContext;
    private final @Nullable SslContext inboundContext;

    TlsContexts(Credentials credentials, boolean isNode) {
        String certificateName = isNode ? Credentials.NODE_CERTIFICATE : Credentials.CLIENT_CERTIFICATE;
        checkValidity(credentials, certificateName);
        File certificate = credentials.getFile(certificateName).toFile();
        File key = credentials
                .getFile(isNode ? Credentials.NODE_KEY : Credentials.CLIENT_KEY)
                .toFile();
        CachingTrustManager trustManager =
                CachingTrustManager.createForAuthority(credentials.readCertificate(Credentials.CA_CERTIFICATE));
        // The private CA and the node id in the handshake identify a peer, whatever its address.
        outboundContext = buildContext(SslContextBuilder.forClient()
                .keyManager(certificate, key)
                .trustManager(trustManager)
                .endpointIdentificationAlgorithm(null)
                .protocols(PEER_PROTOCOL));
        inboundContext = isNode
                ? buildContext(SslContextBuilder.forServer(certificate, key)
                        .trustManager(trustManager)
                        .clientAuth(ClientAuth.REQUIRE)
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

    static boolean hasNodeCertificate(Channel channel) throws SSLPeerUnverifiedException {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        return handler.engine().getSession().getPeerPrincipal().getName().equals(Credentials.NODE_SUBJECT);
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
