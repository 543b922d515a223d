package io.shardfence.api.admin;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.ConfigException;
import io.shardfence.config.Credentials;
import io.shardfence.config.NodeEntry;
import io.shardfence.httpapi.HttpApi;
import io.shardfence.httpapi.HttpCall;
import io.shardfence.protocol.Histories;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Makes one blocking HTTP exchange with one node. The JDK keeps the connections alive between exchanges. */
final class HttpConnector {
    private static final int HTTP_MISDIRECTED_REQUEST = 421;

    private final String clusterId;
    private final @Nullable Credentials credentials;
    private volatile @Nullable SSLSocketFactory socketFactory;
    /** Whether {@link #token} follows the file user.password. */
    private final boolean followsPasswordFile;

    private volatile @Nullable String token;

    /** {@code leaderId} is 0 if the node named no leader, and {@code historyId} if it named no history. */
    @SuppressWarnings("ArrayRecordComponent")
    record Response(int status, int leaderId, long historyId, byte[] body) {}

    /** No node of this cluster has acted on the request. */
    static final class NotSentException extends IOException {
        private static final long serialVersionUID = 1;

        NotSentException(@Nullable String message) {
            super(message);
        }
    }

    HttpConnector(ClusterFile clusterFile, @Nullable String password) {
        clusterId = clusterFile.clusterId();
        credentials = clusterFile.getCredentials();
        socketFactory = credentials == null
                ? null
                : credentials.createClientSslContext().getSocketFactory();
        followsPasswordFile = credentials != null
                && password == null
                && Credentials.findProcessPassword().isEmpty();
        token = credentials == null || password != null ? password : readToken(credentials);
    }

    Response sendRequest(NodeEntry node, HttpCall call, boolean isIdempotent, int timeoutMs) throws IOException {
        String sentToken = token;
        HttpURLConnection connection = openConnection(node, call.target(), sentToken);
        connection.setConnectTimeout(timeoutMs);
        connection.setReadTimeout(timeoutMs);
        connection.setRequestMethod(call.method());
        if (call.method().equals("POST")) {
            connection.setRequestProperty("Content-Type", "application/json");
            connection.setDoOutput(true);
            byte[] body = call.body().getBytes(StandardCharsets.UTF_8);
            if (!isIdempotent) {
                // Unless it streams the body, the JDK resends a request whose connection closes before the response.
                connection.setFixedLengthStreamingMode(body.length);
            }
            connectToNode(connection);
            try (OutputStream output = connection.getOutputStream()) {
                output.write(body);
            }
        } else {
            connectToNode(connection);
        }
        int status = connection.getResponseCode();
        try (InputStream input = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
            byte[] body = input == null ? new byte[0] : input.readAllBytes();
            if (status == HTTP_MISDIRECTED_REQUEST) {
                throw new NotSentException("the port belongs to a node of another cluster");
            } else if (status == HttpURLConnection.HTTP_UNAUTHORIZED && reloadPassword(sentToken)) {
                throw new NotSentException("the node has refused the earlier content of " + Credentials.USER_PASSWORD);
            }
            return new Response(
                    status, connection.getHeaderFieldInt(HttpApi.LEADER_HEADER, 0), readHistoryId(connection), body);
        }
    }

    private static long readHistoryId(HttpURLConnection connection) throws IOException {
        String text = connection.getHeaderField(HttpApi.HISTORY_HEADER);
        try {
            return text == null ? 0 : Histories.parseId(text);
        } catch (IllegalArgumentException e) {
            throw new IOException("the header " + HttpApi.HISTORY_HEADER + " is not 16 hexadecimal digits", e);
        }
    }

    /** A refused connection after this step belongs to the JDK's resend, so the node may have had the request. */
    private void connectToNode(HttpURLConnection connection) throws NotSentException {
        try {
            connection.connect();
        } catch (IOException e) {
            if (e instanceof SSLHandshakeException) {
                reloadAuthorities();
            }
            throw new NotSentException(e.getMessage());
        }
    }

    /** Returns whether user.password now has another password than {@code refusedToken}. */
    private boolean reloadPassword(@Nullable String refusedToken) {
        try {
            Optional<String> next =
                    followsPasswordFile ? Objects.requireNonNull(credentials).findUserPassword() : Optional.empty();
            next.ifPresent(password -> token = password);
            return next.isPresent() && !next.get().equals(refusedToken);
        } catch (ConfigException e) {
            return false;
        }
    }

    /** The node's certificate may be from a CA that was added after this client had read ca.crt. */
    private void reloadAuthorities() throws NotSentException {
        try {
            socketFactory =
                    Objects.requireNonNull(credentials).createClientSslContext().getSocketFactory();
        } catch (ConfigException e) {
            throw new NotSentException(e.getMessage());
        }
    }

    private HttpURLConnection openConnection(NodeEntry node, String target, @Nullable String sentToken)
            throws IOException {
        URL url = new URL(
                (socketFactory == null ? "http://" : "https://") + node.formatAddress(node.httpPort()) + target);
        HttpURLConnection connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
        connection.setInstanceFollowRedirects(false);
        connection.setRequestProperty(HttpApi.CLUSTER_HEADER, clusterId);
        if (socketFactory != null) {
            ((HttpsURLConnection) connection).setSSLSocketFactory(socketFactory);
            connection.setRequestProperty("Authorization", "Bearer " + sentToken);
        }
        return connection;
    }

    private static String readToken(Credentials credentials) {
        return Credentials.findProcessPassword()
                .or(credentials::findUserPassword)
                .orElseGet(() -> {
                    if (credentials.hasFile(Credentials.OPERATOR_TOKEN)) {
                        return credentials.readOperatorToken();
                    }
                    credentials.requireToken(Credentials.READ_ONLY_TOKEN, Credentials.OPERATOR_TOKEN);
                    return credentials.readReadOnlyToken();
                });
    }
}
