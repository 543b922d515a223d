package io.shardfence.cli.user;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.shardfence.api.data.KeyPage;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.WriteBatch;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.Credentials;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AddUserCommand;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StartScrubCommand;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyQuery;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;

/** What each role may do over each protocol, and what the audit log says about it. */
class UserRolesTest {
    private static final byte[] KEY = "{tag}key".getBytes(UTF_8);

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(2).setReplicaCount(1)));

    private static Logins logins;

    @BeforeAll
    static void enableCredentials() throws IOException {
        assertThat(CLUSTER.runCli("user", "add", "ada", "--role", "admin")
                        .expectExitCode(2)
                        .err())
                .contains("has no credentials_directory");
        logins = new Logins(CLUSTER, CLUSTER.restartWithCredentials());
    }

    @Test
    void exportAndImportOfAnApplicationsUserAreRefusedBeforeAnyRow(@TempDir Path directory) throws IOException {
        String password = logins.addUser("importer", "writer");
        Path input = Files.writeString(directory.resolve("input"), "{\"key\":\"unaudited\",\"value\":\"1\"}\n");

        CliResult imported = Credentials.runWithPassword(password, () -> CLUSTER.runCli("import", input.toString()));
        CliResult exported = Credentials.runWithPassword(password, () -> CLUSTER.runCli("export", "--output", "-"));

        assertThat(imported.expectExitCode(3).err()).contains("may not run operator commands");
        assertThat(exported.expectExitCode(3).out()).isEmpty();
        try (Jedis jedis = logins.connectResp("server-1", "importer", password)) {
            assertThat(jedis.exists("unaudited")).isFalse();
        }
    }

    @Test
    void hashOfACredentialFileIsRefusedAsAPassword() throws IOException {
        String token = logins.file().getCredentials().readOperatorToken();
        String body = "{\"id\":\"alias\",\"name\":\"alias\",\"role\":\"admin\",\"password_sha256\":\""
                + Users.hashPassword(token.getBytes(UTF_8)) + "\"}";

        var response = logins.sendHttp("server-1", "/v1/users", token, body);

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.body()).contains("is that of a credential file");
    }

    @ParameterizedTest
    @CsvSource({
        "admin,true,true,200,200,200",
        "operator,true,true,200,200,403",
        "monitor,false,false,200,403,403",
        "reader,true,false,403,403,403",
        "writer,true,true,403,403,403"
    })
    void roleDecidesOnEveryProtocol(
            String role, boolean reads, boolean writes, int queryStatus, int commandStatus, int userStatus)
            throws IOException {
        String name = role + "-1";
        String password = logins.addUser(name, role);

        try (Jedis jedis = logins.connectResp("server-1", name, password);
                ShardfenceClient client = logins.connectJava(password)) {
            assertThat(jedis.info()).contains("redis_version");
            checkPermission(reads, () -> jedis.get(KEY));
            checkPermission(reads, () -> jedis.scan("0"));
            checkPermission(writes, () -> jedis.set(KEY, KEY));
            checkPermission(writes, () -> jedis.getDel(KEY));
            checkPermission(reads, () -> client.get(KEY).join());
            checkPermission(reads, () -> client.getAll(List.of(KEY, KEY)).join());
            checkPermission(reads, () -> client.scanKeys(KeyPage.FIRST, 1).join());
            checkPermission(writes, () -> client.set(KEY, KEY).join());
            checkPermission(
                    writes, () -> client.write(new WriteBatch().delete(KEY)).join());
            assertThat(isAccepted(
                            client,
                            Command.newBuilder()
                                    .setId(name + "-java")
                                    .setCaller("forged")
                                    .setStartScrub(StartScrubCommand.getDefaultInstance())))
                    .isEqualTo(commandStatus == 200);
            Command.Builder addition = Command.newBuilder()
                    .setId(name + "-java-user")
                    .setAddUser(
                            AddUserCommand.newBuilder().setName(name + "-java").setRoleValue(1));
            assertThat(isAccepted(client, Users.setPassword(addition, name))).isEqualTo(userStatus == 200);
        }
        assertThat(logins.sendHttp("server-1", "/v1/status", password, "").status())
                .isEqualTo(queryStatus);
        assertThat(logins.sendHttp("server-1", "/v1/scrub", password, "{\"id\":\"" + name + "\",\"caller\":\"forged\"}")
                        .status())
                .isEqualTo(commandStatus);
        assertThat(logins.sendHttp(
                                "server-1",
                                "/v1/users",
                                password,
                                "{\"id\":\"" + name + "-user\",\"name\":\"other\",\"role\":\"reader\"}")
                        .status())
                .isEqualTo(userStatus);
        assertThat(logins.sendHttp("server-1", "/v1/credentials/reload", password, "{}")
                        .status())
                .isEqualTo(userStatus);
        List<String> callers = CLUSTER.runJson(0, "audit", "--user", name).findValuesAsText("caller");
        assertThat(callers.isEmpty()).isEqualTo(commandStatus != 200);
        assertThat(callers).allMatch(caller -> caller.equals(name + "@127.0.0.1"));
    }

    @Test
    void refusedWriteAbortsAReadersTransaction() {
        try (Jedis jedis = logins.connectResp("server-1", "analyst", logins.addUser("analyst", "reader"))) {
            jedis.watch("unwritten");
            Transaction transaction = jedis.multi();
            transaction.set("unwritten", "value");
            assertThatThrownBy(transaction::exec).hasMessageContaining("EXECABORT");
            assertThat(jedis.exists("unwritten")).isFalse();
        }
    }

    @Test
    void httpReturnsAGeneratedPasswordOnceAndNothingStoresIt() throws IOException {
        String token = logins.file().getCredentials().readOperatorToken();
        String request = "{\"id\":\"generated\",\"name\":\"dashboard\",\"role\":\"monitor\"}";
        String password = new ObjectMapper()
                .readTree(
                        logins.sendHttp("server-1", "/v1/users", token, request).body())
                .get("password")
                .asText();

        assertThat(logins.sendHttp("server-1", "/v1/users", token, request).body())
                .contains("id_conflict")
                .doesNotContain("password");
        waitUntil(
                "the server has the user",
                () -> logins.sendHttp("server-1", "/v1/users", password, "").status() == 200);
        for (String target : List.of("/v1/users", "/v1/audit", "/v1/topology", "/v1/outcomes/generated")) {
            assertThat(logins.sendHttp("server-1", target, password, "").body())
                    .doesNotContain(password, Users.hashPassword(password.getBytes(UTF_8)));
        }
        try (Stream<Path> paths = Files.walk(CLUSTER.getDirectory())) {
            for (Path path : paths.filter(
                            path -> path.toFile().isFile() && path.toFile().length() < 1 << 26)
                    .toList()) {
                assertThat(new String(Files.readAllBytes(path), StandardCharsets.ISO_8859_1).contains(password))
                        .as("%s has the password", path)
                        .isFalse();
            }
        }
    }

    /**
     * A coordinator keeps only as many bytes of deltas as its topology has. The activation of the new shard can therefore discard the
     * first delta before the query arrives. Each attempt enlarges the topology by a shard, until all its deltas fit.
     */
    @Test
    void peerPortShowsNoUserTableInTopologiesOrDeltas() {
        try (ShardfenceClient client = logins.connectJava(logins.addUser("observer", "reader"))) {
            TestCluster.waitUntil("a reply with deltas", () -> {
                AdminReply reply = changeAndQueryTopology(client);
                if (reply.hasTopology()) {
                    assertThat(reply.getTopology().hasUserTable()).isFalse();
                    return false;
                }
                assertThat(reply.getTopologyDeltas().getDeltasList())
                        .hasSizeGreaterThan(1)
                        .noneMatch(delta ->
                                delta.getKeepsUserTable() || delta.getChanges().hasUserTable());
                return true;
            });
        }
    }

    /** Adds a user and a shard, and returns the reply to a query that names the topology from before them. */
    private static AdminReply changeAndQueryTopology(ShardfenceClient client) {
        AdminRequest.Builder query = AdminRequest.newBuilder().setTopology(TopologyQuery.getDefaultInstance());
        Topology base =
                client.sendAdminRequest(query.build(), Logins.TIMEOUT).join().getTopology();
        assertThat(base.getVersion()).isPositive();
        assertThat(base.hasUserTable()).isFalse();
        logins.addUser("newcomer-" + base.getVersion(), "reader");
        // A delta that keeps the table.
        CLUSTER.runJson(0, "shard", "add", "--count", "1");

        query.setKnownTopologyVersion(base.getVersion()).setKnownTopologyLeadershipId(base.getLeadershipId());
        return client.sendAdminRequest(query.build(), Logins.TIMEOUT).join();
    }

    @Test
    void badInputChangesNothing() {
        logins.addUser("existing", "reader");
        JsonNode users = CLUSTER.runJson(0, "user", "list");

        CLUSTER.runJson(2, "user", "add", "a b", "--role", "reader");
        CLUSTER.runJson(2, "user", "add", "default", "--role", "reader");
        CLUSTER.runJson(2, "user", "add", "new", "--role", "root");
        CLUSTER.runJson(2, "user", "rotate", "existing", "--grace", "soon");
        CLUSTER.runJson(2, "credentials", "retire", "existing");
        CLUSTER.runJson(2, "audit", "--since", "yesterday");
        assertThat(CLUSTER.runJson(3, "user", "add", "existing", "--role", "admin")
                        .has("password"))
                .isFalse();
        CLUSTER.runJson(3, "user", "rotate", "operator.token");
        CLUSTER.runJson(3, "user", "remove", "absent");

        assertThat(CLUSTER.runJson(0, "user", "list")).isEqualTo(users);
    }

    @Test
    void auditLogHasFailedLoginsExportImportAndPrune() throws IOException {
        String password = logins.addUser("archivist", "operator");
        String since = Instant.now().toString();
        String rows = Files.writeString(
                        CLUSTER.getDirectory().resolve("rows.jsonl"), "{\"key\":\"a\",\"value\":\"b\"}\n")
                .toString();
        String repository = CLUSTER.getDirectory().resolve("repository").toString();
        Path path =
                logins.copyCredentials("archivist", Credentials.CA_CERTIFICATE).path();
        Files.writeString(path.resolveSibling("credentials").resolve(Credentials.USER_PASSWORD), password + "\r\n");

        for (String command : List.of(
                "import " + rows,
                "export --output " + rows,
                "backup --unencrypted --repository " + repository,
                "backup prune --keep 1 --repository " + repository,
                "backup prune --local --keep 1 --repository " + repository)) {
            Cli.runCommand((command + " --cluster " + path).split(" ")).expectExitCode(0);
        }
        assertThatThrownBy(() -> logins.connectResp("server-1", "archivist", "a-mistyped-password"))
                .hasMessageContaining("WRONGPASS");

        waitUntil(
                "the failure is recorded",
                () -> CLUSTER.runCli("audit", "--user", "archivist").out().contains("failed_logins"));
        JsonNode audit = CLUSTER.runJson(0, "audit", "--user", "archivist", "--since", since);
        assertThat(audit.findValues("local_command"))
                .extracting(record -> record.get("name").asText())
                .containsExactly("import", "export", "prune");
        assertThat(audit.findValues("prune")).hasSize(1);
        assertThat(audit.toString()).contains("rows.jsonl").doesNotContain("a-mistyped-password");
        assertThat(CLUSTER.runJson(0, "audit", "--user", "archivist", "--until", since)
                        .findValues("id"))
                .isEmpty();
    }

    private static boolean isAccepted(ShardfenceClient client, Command.Builder command) {
        AdminReply reply = client.sendAdminRequest(
                        AdminRequest.newBuilder().setCommand(command).build(), Logins.TIMEOUT)
                .join();
        return Outcomes.getOutcome(reply).getStatus() == OutcomeStatus.OUTCOME_STATUS_OK;
    }

    private static void checkPermission(boolean isPermitted, Runnable request) {
        if (isPermitted) {
            request.run();
        } else {
            assertThatThrownBy(request::run).hasMessageContaining("which may not");
        }
    }
}
