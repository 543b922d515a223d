package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.HttpResult;
import io.shardfence.cli.fixture.S3Server;
import io.shardfence.cli.fixture.SelfSignedCertificate;
import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(600)
class S3BackupTest {
    private static final LocalClusterOptions ONE_SERVER = new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(2).setReplicaCount(1));

    @RegisterExtension
    final TestCluster source = new TestCluster(ONE_SERVER);

    @RegisterExtension
    final TestCluster target = new TestCluster(ONE_SERVER);

    @TempDir
    Path directory;

    private final Map<String, String> environment = new TreeMap<>();

    enum Bucket {
        CREATED_BY_THE_BACKUP,
        VERSIONED,
        OBJECT_LOCK
    }

    @ParameterizedTest
    @EnumSource
    void encryptedBackupsArePrunedAndRestored(Bucket bucket) throws Exception {
        Map<String, String> rows = TestRows.createRows(3_000);
        TestRows.writeRows(source, rows);
        environment.put(
                "SHARDFENCE_KEY_FILE",
                Files.writeString(directory.resolve("key"), "k".repeat(32)).toString());
        try (S3Server server = new S3Server(directory.resolve("s3"))) {
            environment.putAll(server.getEnvironment());
            if (bucket != Bucket.CREATED_BY_THE_BACKUP) {
                server.createVersionedBucket("bucket", bucket == Bucket.OBJECT_LOCK);
            }
            runProcess(source, 0, "backup");
            runProcess(source, 0, "backup", "--full");
            rows.put("later", "row");
            TestRows.writeRows(source, Map.of("later", "row"));
            assertThat(runProcess(source, 0, "backup")).contains("incremental", ": 1 change");
            assertThat(runProcess(source, 0, "backup", "prune", "--keep", "1")).contains("deleted 2 backups");
            assertThat(runProcess(source, 0, "backup", "merge", "--all")).contains("merged 2 layers");
            assertThat(runProcess(source, 0, "backup", "--json")).containsPattern("\"layer_count\" ?: ?2\\b");
            assertThat(runProcess(source, 0, "backup", "prune", "--keep", "1")).contains("deleted 1 backup");

            runProcess(target, 0, "restore");
            assertThat(TestRows.readRows(target)).isEqualTo(rows);

            environment.put("AWS_SECRET_ACCESS_KEY", "wrong");
            assertThat(runProcess(source, 1, "verify")).contains("cannot read s3://bucket/nightly/repository", "403");
        }
    }

    @Test
    void commandsAndServersUseHttpsWithAPrivateCaAndAWebIdentity() throws Exception {
        SelfSignedCertificate certificate = SelfSignedCertificate.createCertificate(directory);
        HttpServer sts = startSts();
        try (S3Server server = new S3Server(directory.resolve("s3"), certificate)) {
            environment.putAll(server.getEnvironment());
            environment.putAll(Map.of(
                    "AWS_ACCESS_KEY_ID",
                    "",
                    "AWS_SECRET_ACCESS_KEY",
                    "",
                    "AWS_ENDPOINT_URL_STS",
                    "http://127.0.0.1:" + sts.getAddress().getPort(),
                    "AWS_ROLE_ARN",
                    "arn:aws:iam::123456789012:role/backup",
                    "AWS_WEB_IDENTITY_TOKEN_FILE",
                    Files.writeString(directory.resolve("token"), "token").toString(),
                    "SHARDFENCE_NODE_OPTS",
                    certificate.trustOptions()));
            Files.writeString(
                    source.getLocalCluster().getClusterFilePath(),
                    "\nallowed_repositories: ['s3://bucket/nightly']\n",
                    StandardOpenOption.APPEND);
            source.killNode("server-1");
            source.startNodesFromShell(environment.entrySet().stream()
                            .map(entry -> "export " + entry.getKey() + "='" + entry.getValue() + "'")
                            .collect(Collectors.joining("; ")))
                    .expectExitCode(0);
            TestRows.writeRows(source, TestRows.createRows(100));

            assertThat(runProcess(source, 1, "verify")).contains("PKIX path");
            environment.put("JDK_JAVA_OPTIONS", certificate.trustOptions());
            assertThat(runProcess(source, 0, "backup")).contains(": 100 rows");
            HttpResult result;
            do {
                result = source.sendPost(
                        "server-1", "/v1/backups/verify", "{\"id\":\"a\",\"repository\":\"s3://bucket/nightly\"}");
            } while (result.status() == 503);
            assertThat(result.expectJson(200).get("row_count").asInt()).isEqualTo(100);
        } finally {
            sts.stop(0);
        }
    }

    /** Grants the access key of {@link S3Server} for any token. */
    private static HttpServer startSts() throws IOException {
        byte[] body = """
                <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult>
                <Credentials><AccessKeyId>access</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                <SessionToken></SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration></Credentials>
                </AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
                """.getBytes(UTF_8);
        HttpServer sts = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        sts.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        sts.start();
        return sts;
    }

    /** Runs another JVM, because S3 is configured by environment variables. Returns its output. */
    private String runProcess(TestCluster cluster, int expectedExitCode, String... arguments) throws Exception {
        ProcessBuilder builder =
                new ProcessBuilder(Cli.writeExecutable(directory.resolve("bin")).toString()).redirectErrorStream(true);
        builder.command().addAll(List.of(arguments));
        builder.command().addAll(List.of("--repository", "s3://bucket/nightly/"));
        builder.environment().putAll(environment);
        builder.environment()
                .put(
                        "SHARDFENCE_CLUSTER",
                        cluster.getLocalCluster().getClusterFilePath().toString());
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
        return output;
    }
}
