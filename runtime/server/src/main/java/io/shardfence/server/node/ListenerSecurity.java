package io.shardfence.server.node;

import io.netty.handler.ssl.SslContext;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ConfigException;
import io.shardfence.config.Credentials;
import io.shardfence.config.NodeEntry;
import io.shardfence.transport.NodeSecurity;
import io.shardfence.transport.TlsContexts;
import io.shardfence.transport.auth.Authenticator;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The certificates and the users of all ports of a node, in a cluster with credentials. Thread-safe. */
public final class ListenerSecurity {
    private static final Logger LOG = LoggerFactory.getLogger(ListenerSecurity.class);

    private final Credentials credentials;
    private final NodeSecurity peerSecurity;
    private volatile SslContext httpSslContext;
    private volatile SslContext respSslContext;
    private volatile Map<String, List<X509Certificate>> certificates;

    private ListenerSecurity(Credentials credentials) {
        this.credentials = credentials;
        TlsContexts.checkNodeSubject(credentials);
        httpSslContext = TlsContexts.createListenerContext(credentials);
        respSslContext = TlsContexts.createHalfClosableContext(credentials);
        certificates = readCertificates();
        peerSecurity = new NodeSecurity(credentials);
        getAuthenticator().setFileSecrets(readSecrets());
    }

    /** Returns null for a loopback node of a cluster without credentials, and refuses any other node without them. */
    public static @Nullable ListenerSecurity load(ClusterFile file, NodeEntry node) {
        Credentials credentials = file.getCredentials();
        if (credentials == null) {
            checkLoopback(file, node);
            return null;
        }
        return new ListenerSecurity(credentials);
    }

    /** Reads every credential file again. It blocks, and changes nothing if it throws. */
    public synchronized void reloadFiles() {
        TlsContexts.checkNodeSubject(credentials);
        Map<String, String> secrets = readSecrets();
        SslContext nextHttpContext = TlsContexts.createListenerContext(credentials);
        SslContext nextRespContext = TlsContexts.createHalfClosableContext(credentials);
        Map<String, List<X509Certificate>> nextCertificates = readCertificates();
        peerSecurity.reloadCertificates();
        certificates = nextCertificates;
        httpSslContext = nextHttpContext;
        respSslContext = nextRespContext;
        getAuthenticator().setFileSecrets(secrets);
    }

    public SslContext httpSslContext() {
        return httpSslContext;
    }

    public SslContext respSslContext() {
        return respSslContext;
    }

    public NodeSecurity getPeerSecurity() {
        return peerSecurity;
    }

    public Authenticator getAuthenticator() {
        return peerSecurity.getAuthenticator();
    }

    /** Returns the certificates in use, by the names of their files. */
    public Map<String, List<X509Certificate>> certificates() {
        return certificates;
    }

    private Map<String, List<X509Certificate>> readCertificates() {
        return Stream.of(Credentials.CA_CERTIFICATE, Credentials.NODE_CERTIFICATE)
                .collect(Collectors.toMap(name -> name, credentials::readCertificates));
    }

    /** A retired file may have been deleted. */
    private Map<String, String> readSecrets() {
        Map<String, Supplier<String>> readers = new TreeMap<>(Map.of(
                Credentials.OPERATOR_TOKEN, credentials::readOperatorToken,
                Credentials.READ_ONLY_TOKEN, credentials::readReadOnlyToken,
                Credentials.RESP_PASSWORD, credentials::readRespPassword));
        Map<String, String> secrets = new HashMap<>();
        readers.forEach((name, reader) -> {
            if (Files.exists(credentials.directory().resolve(name), LinkOption.NOFOLLOW_LINKS)) {
                secrets.put(name, reader.get());
            } else {
                LOG.info("{} has no {}, so this node does not accept that credential", credentials.directory(), name);
            }
        });
        String operatorToken = secrets.get(Credentials.OPERATOR_TOKEN);
        if (operatorToken != null && operatorToken.equals(secrets.get(Credentials.READ_ONLY_TOKEN))) {
            throw new ConfigException(
                    "the operator and read-only tokens in " + credentials.directory() + " must differ");
        }
        return secrets;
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
