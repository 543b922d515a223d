package io.shardfence.cli.user;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.data.KeyPage;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.ShardfenceException;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.HttpResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.Credentials;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Users;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisAccessControlException;
import redis.clients.jedis.exceptions.JedisConnectionException;

/** Replaces each kind of credential beside a writer, and then tries the earlier one. */
class CredentialRotationTest {
    private static final List<String> COORDINATORS = List.of("coordinator-1", "coordinator-2", "coordinator-3");
    private static final List<String> SERVERS = List.of("server-1", "server-2", "server-3");
    private static final byte[] KEY = "counter".getBytes(UTF_8);

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(3).setChunkCount(16));

    private Logins logins;

    @BeforeEach
    void enableCredentials() throws IOException {
        logins = new Logins(cluster, cluster.restartWithCredentials());
    }

    @Test
    void rotationFailsNoRequestAndRemovalEndsOpenConnections() throws Exception {
        String oldPassword = logins.addUser("ingest", "writer");
        try (ShardfenceClient client = logins.connectJava(oldPassword);
                Jedis oldConnection = logins.connectResp("server-1", "ingest", oldPassword);
                Jedis connection = logins.connectResp("server-2", "ingest", oldPassword)) {
            try (Counter counter = new Counter(() -> client.increment(KEY, 1).join())) {
                String password = cluster.runJson(0, "user", "rotate", "ingest", "--grace", "8s")
                        .get("password")
                        .asText();
                client.setPassword(password);
                connection.auth("ingest", password);
                assertThat(oldConnection.ping()).isEqualTo("PONG");
                waitUntil("the grace ends", () -> isClosed(oldConnection));
                SERVERS.forEach(server -> waitUntil(
                        server + " refuses the old password", () -> !acceptsPassword(server, "ingest", oldPassword)));
                counter.awaitProgress();
                assertThat(connection.exists(KEY)).isTrue();
            }

            cluster.runJson(0, "user", "remove", "ingest");

            assertThat(isClosed(connection)).isTrue();
            assertThatThrownBy(() -> client.get(KEY).join()).hasMessageContaining("not that of a user");
        }
    }

    @Test
    void clientsFollowThePasswordFile() throws Exception {
        logins.savePassword(logins.addUser("ada", "admin"));
        try (ShardfenceClient client = ShardfenceClient.connect(logins.file(), Logins.TIMEOUT);
                AdminClient admin = AdminClient.connect(logins.file());
                Counter counter = new Counter(() -> client.increment(KEY, 1).join())) {
            String oldPassword =
                    logins.file().getCredentials().findUserPassword().orElseThrow();
            logins.savePassword(cluster.runJson(0, "user", "rotate", "ada", "--grace", "8s")
                    .get("password")
                    .asText());
            for (NodeEntry node : logins.file().nodes()) {
                waitUntil(
                        "the grace ends on " + node.name(),
                        () -> logins.sendHttp(node.name(), "/v1/node", oldPassword, "")
                                        .status()
                                == 401);
            }

            counter.awaitProgress();
            assertThat(admin.getStatus().getShardCount()).isEqualTo(3);
        }
    }

    @Test
    void certificatesAndTheCaRotateWithoutAFailedRequest() throws Exception {
        String directory = cluster.getDirectory().toString();
        Path caPath = logins.file().getCredentials().getFile(Credentials.CA_CERTIFICATE);
        ClusterFile formerFile = logins.copyCredentials(
                "former", Credentials.CA_CERTIFICATE, Credentials.CLIENT_CERTIFICATE, Credentials.CLIENT_KEY);
        String password = logins.addUser("ingest", "writer");
        try (ShardfenceClient certificateClient = ShardfenceClient.connect(logins.file(), Logins.TIMEOUT);
                ShardfenceClient passwordClient = logins.connectJava(password);
                ShardfenceClient formerClient = ShardfenceClient.connect(formerFile, Duration.ofSeconds(5));
                AdminClient admin = AdminClient.connect(logins.file());
                Jedis connection = logins.connectResp("server-1", "ingest", password);
                Counter first =
                        new Counter(() -> certificateClient.increment(KEY, 1).join());
                Counter second = new Counter(() ->
                        passwordClient.increment("second".getBytes(UTF_8), 1).join());
                Jedis respWriter = logins.connectResp("server-3", "ingest", password);
                Counter third = new Counter(() -> respWriter.incr("third"))) {
            waitUntil(
                    "the former client reads",
                    () -> formerClient
                            .get(KEY)
                            .handle((value, failure) -> failure == null)
                            .join());
            for (String step : List.of("--add-ca", "--renew-certificates", "--remove-old-ca")) {
                Cli.runCommand("init", "--dir", directory, step).expectExitCode(0);
                if (step.equals("--add-ca")) {
                    Cli.runCommand("init", "--dir", directory, "--remove-old-ca")
                            .expectExitCode(2);
                    Files.copy(
                            caPath,
                            formerFile.getCredentials().getFile(Credentials.CA_CERTIFICATE),
                            StandardCopyOption.REPLACE_EXISTING);
                }
                assertThat(cluster.runJson(0, "credentials", "reload").findValuesAsText("authority_count"))
                        .hasSize(6)
                        .containsOnly(step.equals("--remove-old-ca") ? "1" : "2");
                first.awaitProgress();
                second.awaitProgress();
                third.awaitProgress();
                assertThat(connection.exists(KEY)).isTrue();
                assertThat(acceptsPassword("server-2", "ingest", password)).isTrue();
                assertThat(admin.getStatus().getShardCount()).isEqualTo(3);
            }
            assertThatThrownBy(() -> formerClient.get(KEY).join()).hasCauseInstanceOf(ShardfenceException.class);
            try (ShardfenceClient newClient = ShardfenceClient.connect(formerFile, Logins.TIMEOUT)) {
                assertThatThrownBy(() -> newClient.get(KEY).join()).hasMessageContaining("client.crt is not of a CA");
            }

            Files.copy(
                    formerFile.getCredentials().getFile(Credentials.CLIENT_KEY),
                    caPath.resolveSibling(Credentials.NODE_KEY),
                    StandardCopyOption.REPLACE_EXISTING);
            assertThat(cluster.runCli("credentials", "reload").expectExitCode(3).err())
                    .contains("0 of 6 nodes", "keeps its earlier credentials");
            assertThat(acceptsPassword("server-3", "ingest", password)).isTrue();
        }
    }

    @Test
    void retiredFilesAndRemovedUsersStayOutWithoutCoordinatorsAndAfterTheirRecovery() throws Exception {
        Credentials credentials = logins.file().getCredentials();
        ClusterFile formerFile = logins.copyCredentials(
                "former", Credentials.CA_CERTIFICATE, Credentials.CLIENT_CERTIFICATE, Credentials.CLIENT_KEY);
        assertThat(cluster.runCli("credentials", "retire", "operator.token")
                        .expectExitCode(3)
                        .err())
                .contains("last user with the role admin");
        String password = logins.addUser("ada", "admin");
        String removedPassword = logins.addUser("bob", "admin");
        logins.savePassword(password);
        try (ShardfenceClient formerClient = ShardfenceClient.connect(formerFile, Logins.TIMEOUT)) {
            formerClient.set(KEY, KEY).join();
            Users.FILE_USERS.forEach(user -> cluster.runJson(0, "credentials", "retire", user.getName()));
            assertThatThrownBy(() -> formerClient.set(KEY, new byte[0]).join())
                    .hasCauseInstanceOf(ShardfenceException.class);
            assertThatThrownBy(() -> formerClient.scanKeys(KeyPage.FIRST, 1).join())
                    .hasMessageContaining("client.key is retired");
        }
        cluster.runJson(0, "user", "remove", "bob");
        String repository = cluster.getDirectory().resolve("repository").toString();
        Files.delete(credentials.getFile(Credentials.USER_PASSWORD));
        // The node's own files are retired, so it must act as the caller.
        String backupRequest = "{\"id\":\"backup\",\"unencrypted\":true,\"repository\":\"" + repository + "\"}";
        waitUntil(
                "the backup ends",
                () -> logins.sendHttp("server-1", "/v1/backups", password, backupRequest)
                                .status()
                        != 503);
        assertThat(logins.sendHttp("server-1", "/v1/backups", password, backupRequest)
                        .body())
                .contains("\"uploaded_row_count\":1");
        logins.savePassword(password);
        cluster.runJson(0, "backup", "schedule", "--repository", repository, "--every", "1d");
        // It waits until the servers have a later topology than that of the schedule.
        logins.addUser("carol", "reader");
        String missedPassword = logins.addUser("dave", "reader");
        cluster.killNode("server-2");
        assertThat(cluster.runCli("user", "remove", "dave").expectExitCode(0).err())
                .contains("server-2");

        COORDINATORS.forEach(cluster::killNode);
        cluster.killNode("server-1");
        cluster.getLocalCluster().startNode("server-1");
        checkLogins("server-1", password, removedPassword);
        cluster.getLocalCluster().startNode("server-2");
        waitUntil(
                "server-2 learns the removal from its peers",
                () -> !acceptsPassword("server-2", "dave", missedPassword));
        try (Jedis jedis = logins.connectResp("server-1", "ada", password)) {
            assertThat(jedis.get(KEY)).isEqualTo(KEY);
        }

        for (String node : COORDINATORS) {
            PathUtils.deleteDirectory(cluster.getDataDirectory(node));
        }
        COORDINATORS.forEach(cluster.getLocalCluster()::startNode);
        for (String node : COORDINATORS) {
            waitUntil(
                    node + " has asked the servers",
                    () -> logins.sendHttp(node, "/v1/node", password, "").status() == 200);
            checkLogins(node, password, removedPassword);
        }
        JsonNode recovery = cluster.runJson(0, "recover", "--coordinators", "--timeout", "2m");

        assertThat(recovery.get("users")).extracting(JsonNode::asText).containsExactly("ada", "carol");
        assertThat(recovery.get("backup_schedule_suspended").asBoolean()).isTrue();
        assertThat(cluster.runCli("status").out()).contains("suspended");
        for (NodeEntry node : logins.file().nodes()) {
            checkLogins(node.name(), password, removedPassword);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatMissedARemovalCannotCommitTheRemovedAdminsCommand(boolean isEmptied) throws Exception {
        String password = logins.addUser("ada", "admin");
        String removedSecret =
                isEmptied ? logins.file().getCredentials().readOperatorToken() : logins.addUser("bob", "admin");
        cluster.killNode("server-3");
        cluster.runJson(0, "user", "remove", isEmptied ? Users.OPERATOR_TOKEN : "bob");
        if (isEmptied) {
            PathUtils.deleteDirectory(cluster.getDataDirectory("server-3"));
        }
        List<String> otherNodes = Stream.concat(COORDINATORS.stream(), Stream.of("server-1", "server-2"))
                .toList();
        for (String node : otherNodes) {
            cluster.pauseNode(node);
        }
        CompletableFuture<HttpResult> response;
        try {
            cluster.getLocalCluster().startNode("server-3");
            String request = "{\"id\":\"late\",\"name\":\"late\",\"role\":\"admin\",\"timeout_ms\":10000}";
            response = CompletableFuture.supplyAsync(
                    () -> Uncheck.get(() -> logins.sendHttp("server-3", "/v1/users", removedSecret, request)),
                    task -> new Thread(task).start());
            // This query waits for its timeout, so the node has admitted the command by then.
            assertThat(logins.sendHttp("server-3", "/v1/status?timeout_ms=1000", removedSecret, "")
                            .status())
                    .isEqualTo(503);
        } finally {
            for (String node : otherNodes) {
                cluster.signalNode(node, "CONT");
            }
        }

        assertThat(response.join().status()).isEqualTo(503);
        logins.savePassword(password);
        assertThat(cluster.runJson(0, "user", "list").findValuesAsText("name"))
                .contains("ada")
                .doesNotContain("late");
    }

    @Test
    void removalNamesANodeThatDoesNotKnowItsCaller() throws IOException {
        logins.addUser("bob", "writer");
        cluster.killNode("server-3");
        logins.savePassword(logins.addUser("ada", "admin"));
        // It answers as a node does whose users date from before the caller's.
        Credentials credentials = logins.file().getCredentials();
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try {
            OutdatedNode.listen(
                    group, credentials, logins.file().getNode("server-3").httpPort());

            assertThat(cluster.runCli("user", "remove", "bob").expectExitCode(0).err())
                    .contains("have not confirmed", "server-3");
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    @Test
    void restoreOfVolumesWithoutAUserTableListsTheCredentialFiles() {
        assertThat(cluster.runCli("restore", "--volumes", "--unmarked", "--timeout", "2m")
                        .expectExitCode(0)
                        .out())
                .contains("removed later: operator.token, read-only.token, resp.password, client.key");
    }

    private void checkLogins(String node, String password, String removedPassword) throws IOException {
        Credentials credentials = logins.file().getCredentials();
        assertThat(logins.sendHttp(node, "/v1/node", password, "").status()).isEqualTo(200);
        for (String token :
                List.of(removedPassword, credentials.readOperatorToken(), credentials.readReadOnlyToken())) {
            assertThat(logins.sendHttp(node, "/v1/node", token, "").status()).isEqualTo(401);
        }
        if (SERVERS.contains(node)) {
            assertThat(acceptsPassword(node, "bob", removedPassword)).isFalse();
            assertThat(acceptsPassword(node, "default", credentials.readRespPassword()))
                    .isFalse();
        }
    }

    private boolean acceptsPassword(String server, String user, String password) {
        try (Jedis jedis = logins.connectResp(server, user, password)) {
            return jedis.ping().equals("PONG");
        } catch (JedisAccessControlException e) {
            return false;
        }
    }

    private static boolean isClosed(Jedis jedis) {
        try {
            jedis.ping();
            return false;
        } catch (JedisConnectionException e) {
            return true;
        } catch (JedisAccessControlException e) {
            // The command has overtaken the close.
            return isClosed(jedis);
        }
    }

    /** Increments a row until it is closed. Each result must be the previous one plus 1. */
    private static final class Counter implements AutoCloseable {
        private final AtomicLong count = new AtomicLong();
        private final CompletableFuture<Void> end;
        private volatile boolean isClosed;

        Counter(LongSupplier increment) {
            end = CompletableFuture.runAsync(
                    () -> {
                        while (!isClosed) {
                            assertThat(increment.getAsLong()).isEqualTo(count.incrementAndGet());
                        }
                    },
                    task -> new Thread(task).start());
        }

        void awaitProgress() {
            long expectedCount = count.get() + 50;
            waitUntil("the counter advances", () -> end.isDone() || count.get() >= expectedCount);
        }

        @Override
        public void close() {
            isClosed = true;
            end.join();
        }
    }
}
