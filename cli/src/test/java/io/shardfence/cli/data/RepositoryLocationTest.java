package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.HttpResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Which locations a backup may use, and when it may create a repository there. */
@Timeout(600)
class RepositoryLocationTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(1).setReplicaCount(1)));

    @TempDir
    Path directory;

    @Test
    void vanishedRepositoryIsReplacedOnlyOnRequest() throws IOException {
        Path repository = directory.resolve("mount");
        String option = "--repository=" + repository;
        TestRows.writeRows(cluster, TestRows.createRows(10));
        cluster.runJson(0, "backup", option);
        cluster.runJson(0, "backup", "--repository=" + directory.resolve("other"));
        cluster.getLocalCluster().killNodes();
        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);

        Path original = Files.move(repository, directory.resolve("unmounted"));
        Files.createDirectory(repository);
        assertThat(cluster.runJson(3, "backup", option).toString()).contains("finds none", "--new-repository");
        assertThat(repository).isEmptyDirectory();

        cluster.runJson(0, "backup", option, "--new-repository");
        assertThat(cluster.runJson(0, "backup", option).get("incremental").asBoolean())
                .isTrue();

        Files.move(repository, directory.resolve("replacement"));
        Files.move(original, repository);
        assertThat(cluster.runJson(3, "backup", option).toString()).contains("finds repository");
    }

    @Test
    void clusterWithCredentialsCreatesAnUnencryptedRepositoryOnlyOnRequest() throws IOException {
        cluster.restartWithCredentials();
        Path repository = directory.resolve("plain");
        String keyOption = "--key-file=" + Files.write(directory.resolve("key"), new byte[32]);

        assertThat(cluster.runJson(2, "backup", "--repository=" + repository).toString())
                .contains("--unencrypted");
        cluster.runJson(2, "backup", "--repository=" + repository, "--unencrypted", keyOption);
        assertThat(repository).doesNotExist();

        cluster.runJson(0, "backup", "--repository=" + repository, "--unencrypted");
        cluster.runJson(0, "backup", "--repository=" + repository);
        cluster.runJson(0, "backup", "--repository=" + directory.resolve("encrypted"), keyOption);
    }

    @Test
    void serversAndRoutesUseOnlyTheAllowedRepositories() throws IOException {
        Path allowed = Files.createDirectory(directory.resolve("allowed"));
        Path other = directory.resolve("allowed-other");
        TestRows.writeRows(cluster, Map.of("key", "value"));
        assertThat(postBackup("unlisted", allowed).expectJson(409).toString()).contains("allowed_repositories");
        assertThat(allowed).isEmptyDirectory();
        cluster.runJson(0, "backup", "--repository=" + other);

        Path clusterFile = cluster.getLocalCluster().getClusterFilePath();
        String unrestrictedOption = "--cluster=" + Files.copy(clusterFile, directory.resolve("unrestricted.yaml"));
        Files.writeString(clusterFile, "\nallowed_repositories: ['" + allowed + "']\n", StandardOpenOption.APPEND);
        ClusterFile.load(clusterFile).withLeavingNames(List.of()).save();
        Path link = Files.createSymbolicLink(allowed.resolve("link"), other);

        for (Path refused : List.of(other, link, allowed.resolve("../allowed-other"))) {
            assertThat(postBackup("refused-" + refused.toString().length() + refused.getFileName(), refused)
                            .expectJson(409)
                            .toString())
                    .contains("allowed_repositories");
            assertThat(cluster.runJson(3, "backup", "--repository=" + refused).toString())
                    .contains("allowed_repositories");
            assertThat(Cli.runCommand("backup", "--repository=" + refused, unrestrictedOption)
                            .expectExitCode(3)
                            .err())
                    .contains("server-1", "allowed_repositories");
        }
        postBackup("allowed", allowed.resolve("nightly")).expectJson(200);

        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            client.delete("key".getBytes(UTF_8)).join();
        }
        assertThat(Cli.runCommand("restore", "--repository=" + other, unrestrictedOption)
                        .expectExitCode(3)
                        .err())
                .contains("server-1", "allowed_repositories");
    }

    @Test
    void invalidClusterFileDoesNotLiftTheAllowedRepositories() throws Exception {
        cluster.restartWithCredentials();
        Path clusterFile = cluster.getLocalCluster().getClusterFilePath();
        String unrestrictedOption =
                "--cluster=" + Files.copy(clusterFile, clusterFile.resolveSibling("unrestricted.yaml"));
        String option = "--repository=" + directory.resolve("other");
        Files.writeString(clusterFile, "\nallowed_repositories: ['/mnt/backups']\n", StandardOpenOption.APPEND);
        Cli.runCommand("backup", option, "--unencrypted", unrestrictedOption).expectExitCode(3);

        CliResult result = callWithFileContent(
                Files.readString(clusterFile) + "misspelled_key: 1\n",
                () -> Cli.runCommand("backup", option, unrestrictedOption));

        assertThat(result.expectExitCode(75).err()).contains("server-1", "misspelled_key");
    }

    @Test
    void routeRefusesEveryRepositoryWhileTheClusterFileIsInvalid() throws Exception {
        Path clusterFile = cluster.getLocalCluster().getClusterFilePath();
        String original = Files.readString(clusterFile);
        Files.writeString(clusterFile, original + "\nallowed_repositories: ['" + directory + "']\n");
        cluster.getLocalCluster().killNodes();
        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);
        Path repository = directory.resolve("former");
        cluster.runJson(0, "backup", "--repository=" + repository);
        // The fixture's requests read the cluster file.
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://"
                        + cluster.getLocalCluster().getNode("server-1").getHttpAddress() + "/v1/backups/list"))
                .POST(BodyPublishers.ofString(
                        "{\"id\":\"list\",\"timeout_ms\":120000,\"repository\":\"" + repository + "\"}"))
                .build();

        String response = callWithFileContent(
                original + "\nallowed_repositories: ['/mnt/backups'\n",
                () -> HttpClient.newHttpClient()
                        .send(request, BodyHandlers.ofString())
                        .body());

        assertThat(response).contains("cannot check allowed_repositories");
    }

    @Test
    void exportWritesOnlyRowsToStandardOutput() throws IOException {
        // The long value spans several buffers, whose ends lie within characters.
        TestRows.writeRows(cluster, Map.of("clé", "€".repeat(20_000), "other", "row"));
        Path file = directory.resolve("rows.jsonl");
        cluster.runJson(0, "export", "--output=" + file);

        CliResult result = cluster.runCli("export", "--output", "-", "--json").expectExitCode(0);

        assertThat(result.out()).isEqualTo(Files.readString(file)).hasLineCount(2);
        assertThat(result.err()).contains("row_count");

        CliResult failure = cluster.runCli("export", "--output=-", "--json", "--key-base64=*")
                .expectExitCode(2);
        assertThat(failure.out()).isEmpty();
        assertThat(failure.err()).contains("\"invalid\"", "--key-base64");
    }

    /** Restores the cluster file afterwards, because the fixture needs it to stop the nodes. */
    private <T> T callWithFileContent(String content, Callable<T> action) throws Exception {
        Path clusterFile = cluster.getLocalCluster().getClusterFilePath();
        String original = Files.readString(clusterFile);
        Files.writeString(clusterFile, content);
        try {
            return action.call();
        } finally {
            Files.writeString(clusterFile, original);
        }
    }

    private HttpResult postBackup(String id, Path repository) {
        HttpResult result;
        do {
            result = cluster.sendPost(
                    "server-1", "/v1/backups", "{\"id\":\"" + id + "\",\"repository\":\"" + repository + "\"}");
        } while (result.status() == 503);
        return result;
    }
}
