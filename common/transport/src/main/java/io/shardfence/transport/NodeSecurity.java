package io.shardfence.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.shardfence.config.Credentials;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.transport.auth.Authenticator;
import io.shardfence.transport.auth.Principal;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/** The certificates of a node's peer connections, and the users that its ports accept. */
public final class NodeSecurity extends PeerSecurity {
    /** A node that has just started may lack the latest users, so meanwhile a client tries the other nodes. */
    private static final long STARTUP_NS = TimeUnit.SECONDS.toNanos(5);

    private final Credentials credentials;
    private final Authenticator authenticator = new Authenticator(() -> System.currentTimeMillis() * 1_000);
    private final long startTimeNs = System.nanoTime();

    public NodeSecurity(Credentials credentials) {
        super(new TlsContexts(credentials, true, true));
        this.credentials = credentials;
    }

    public Authenticator getAuthenticator() {
        return authenticator;
    }

    /** Reads the certificates again. It blocks, and changes nothing if it throws. */
    public void reloadCertificates() {
        TlsContexts next = new TlsContexts(credentials, true, true);
        next.checkHandshake();
        setContexts(next);
    }

    @Override
    boolean isValidCredential(String credentialId) {
        return authenticator.isValidCredential(credentialId);
    }

    @Override
    ClientAccess authenticateClient(Hello hello, Channel channel) {
        String password = hello.fields().getPassword();
        String host = Authenticator.getRemoteHost(channel);
        boolean usesCertificate = password.isEmpty()
                && TlsContexts.getPeerChain(channel.pipeline().get(SslHandler.class)).length > 0;
        Principal principal = usesCertificate
                ? authenticator.authenticateCertificate(TlsContexts.hasNodeCertificate(channel), host)
                : authenticator.authenticatePassword(
                        Authenticator.Protocol.PEER, null, password.getBytes(StandardCharsets.UTF_8), host);
        if (principal != null) {
            principal.attachChannel(channel);
            return new ClientAccess.Authenticated(principal, host);
        } else if (usesCertificate) {
            return new ClientAccess.Denied(new ClientRefusal(
                    ResultCode.RESULT_CODE_INVALID, "client.key is retired; use the password of a user"));
        } else if (password.isEmpty()) {
            // TLS withholds a client certificate whose issuer the node does not name.
            return new ClientAccess.Denied(new ClientRefusal(
                    ResultCode.RESULT_CODE_INVALID,
                    "the client has no password, and client.crt is not of a CA in this node's ca.crt"));
        }
        boolean isStarting = System.nanoTime() - startTimeNs < STARTUP_NS;
        return new ClientAccess.Denied(new ClientRefusal(
                isStarting ? ResultCode.RESULT_CODE_NOT_LEADER : ResultCode.RESULT_CODE_INVALID,
                Users.UNKNOWN_PASSWORD_REASON));
    }
}
