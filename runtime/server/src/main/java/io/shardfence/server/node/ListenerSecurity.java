package io.shardfence.server.node;

import io.netty.handler.ssl.SslContext;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ConfigException;
import io.shardfence.config.Credentials;
import io.shardfence.config.NodeEntry;
import io.shardfence.transport.TlsContexts;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the HTTP and RESP listeners of a cluster with credentials require of their clients. */
public record ListenerSecurity(
        SslContext httpSslContext,
        SslContext respSslContext,
        String operatorToken,
        String readOnlyToken,
        String respPassword,
        Map<String, List<X509Certificate>> certificates) {
    /** Returns null for a loopback node of a cluster without credentials, and refuses any other node without them. */
    public static @Nullable ListenerSecurity load(ClusterFile file, NodeEntry node) {
        Credentials credentials = file.getCredentials();
        if (credentials == null) {
            checkLoopback(file, node);
            return null;
        }
        ListenerSecurity security = new ListenerSecurity(
                TlsContexts.createListenerContext(credentials),
                TlsContexts.createHalfClosableContext(credentials),
                credentials.readOperatorToken(),
                credentials.readReadOnlyToken(),
                credentials.readRespPassword(),
                Stream.of(Credentials.CA_CERTIFICATE, Credentials.NODE_CERTIFICATE)
                        .collect(Collectors.toMap(name -> name, name -> List.of(credentials.readCertificate(name)))));
        if (security.operatorToken.equals(security.readOnlyToken)) {
            throw new ConfigException(
                    "the operator and read-only tokens in " + credentials.directory() + " must differ");
        }
        return security;
    }

    /** Omits the secrets. */
    @Override
    public String toString() {
        return "ListenerSecurity";
    }

    private static void checkLoopback(ClusterFile file, NodeEntry node) {
        try {
            for (InetAddress address : InetAddress.getAllByName(node.listenHost())) {
                if (!address.isLoopbackAddress()) {
                    throw new ConfigException("node " + node.name() + " would listen on " + node.listenHost()
                            + ", which is not a loopback address, without TLS and credentials; create the cluster with"
                            + " `shardfence init`, or set credentials_directory in " + file.path());
                }
            }
        } catch (UnknownHostException e) {
            throw new ConfigException("cannot resolve host " + node.listenHost() + " of node " + node.name(), e);
        }
    }
}
