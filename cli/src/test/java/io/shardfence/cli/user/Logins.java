package io.shardfence.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.cli.fixture.HttpResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.Credentials;
import io.shardfence.config.DurableFiles;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import javax.net.ssl.HttpsURLConnection;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;

/** Logs in to a cluster with credentials, over each protocol. */
record Logins(TestCluster cluster, ClusterFile file) {
    static final Duration TIMEOUT = Duration.ofMinutes(1);

    String addUser(String name, String role) {
        return cluster.runJson(0, "user", "add", name, "--role", role)
                .get("password")
                .asText();
    }

    /** Makes the CLI and new Java clients use {@code password}. */
    void savePassword(String password) {
        DurableFiles.replaceSecretFile(file.getCredentials().directory().resolve(Credentials.USER_PASSWORD), password);
    }

    /** Copies the cluster file and the credential files {@code names}, as for another machine. */
    ClusterFile copyCredentials(String directoryName, String... names) throws IOException {
        Path directory = Files.createDirectories(
                cluster.getDirectory().resolve(directoryName).resolve("credentials"));
        for (String name : names) {
            DurableFiles.replaceSecretFile(
                    directory.resolve(name),
                    Files.readString(file.getCredentials().getFile(name)));
        }
        return ClusterFile.load(
                Files.copy(file.path(), directory.resolveSibling("cluster.yaml"), StandardCopyOption.REPLACE_EXISTING));
    }

    Jedis connectResp(String server, String user, String password) {
        return new Jedis(
                new HostAndPort("127.0.0.1", file.getNode(server).respPort()),
                DefaultJedisClientConfig.builder()
                        .ssl(true)
                        .sslSocketFactory(
                                file.getCredentials().createClientSslContext().getSocketFactory())
                        .timeoutMillis((int) TIMEOUT.toMillis())
                        .autoNegotiateProtocol(false)
                        .user(user)
                        .password(password)
                        .build());
    }

    ShardfenceClient connectJava(String password) {
        return ShardfenceClient.connect(file, TIMEOUT, password);
    }

    /** Sends a GET if {@code body} is empty. */
    HttpResult sendHttp(String nodeName, String target, String password, String body) throws IOException {
        NodeEntry node = file.getNode(nodeName);
        HttpsURLConnection connection =
                (HttpsURLConnection) URI.create("https://" + node.formatAddress(node.httpPort()) + target)
                        .toURL()
                        .openConnection(Proxy.NO_PROXY);
        connection.setSSLSocketFactory(
                file.getCredentials().createClientSslContext().getSocketFactory());
        connection.setRequestProperty("Authorization", "Bearer " + password);
        if (!body.isEmpty()) {
            connection.setDoOutput(true);
            connection.getOutputStream().write(body.getBytes(UTF_8));
        }
        try (InputStream input =
                connection.getResponseCode() < 400 ? connection.getInputStream() : connection.getErrorStream()) {
            return new HttpResult(
                    connection.getResponseCode(), input == null ? "" : new String(input.readAllBytes(), UTF_8));
        } finally {
            connection.disconnect();
        }
    }
}
