package io.shardfence.cli.data;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.DurableFiles;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A path below /proc/self/cwd names another directory on a server with another working directory, as a missing mount does. */
@Timeout(300)
class RepositoryMountTest {
    /** On a slow machine other servers can time out too, and then share the message. */
    private static final String PROBE_TIMEOUT_PATTERN = "server-1(, server-\\d)* did not open the repository";

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(1, 3, null, layout -> layout.setShardCount(3)));

    @Test
    void backupFailsOnlyIfTheOtherViewOfAServerMayBeTheRightOne() throws Exception {
        Path relativePath = Files.createTempDirectory(Path.of("target"), "repository");
        String location = "/proc/self/cwd/" + relativePath;
        Path serverView = cluster.getDirectory().resolve(relativePath);
        TestRows.writeRows(cluster, TestRows.createRows(100));
        // The working directory of the other servers.
        Files.createSymbolicLink(
                cluster.getDirectory().resolve("logs/target"), Path.of("target").toAbsolutePath());
        cluster.killNode("server-1");
        Process server = new ProcessBuilder(
                        Cli.writeExecutable(cluster.getDirectory().resolve("bin"))
                                .toString(),
                        "server",
                        "--node",
                        "server-1",
                        "--cluster",
                        cluster.getLocalCluster().getClusterFilePath().toString())
                .directory(cluster.getDirectory().toFile())
                .redirectErrorStream(true)
                .redirectOutput(cluster.getDirectory().resolve("server-1.out").toFile())
                .start();
        try {
            waitUntil("server-1 listens", () -> isListening(cluster.getFirstServer()));
            waitUntil(
                    "every replica is usable",
                    () -> cluster.getAdmin().checkHealth().getOk());
            assertThat(runBackup(location).expectExitCode(3).err()).contains("different repositories", "server-1");

            // Reading a directory fails, as on a stale mount.
            Path header = Files.createDirectories(serverView.resolve("repository"));
            assertThat(runBackup(location).expectExitCode(75).err()).contains("before its first backup", "server-1");
            Files.delete(header);
            assertThat(new ProcessBuilder("mkfifo", header.toString()).start().waitFor())
                    .isZero();
            assertThat(cluster.runCli("backup", "--repository", location, "--timeout", "10s")
                            .expectExitCode(75)
                            .err())
                    .contains("before its first backup")
                    .containsPattern(PROBE_TIMEOUT_PATTERN);
            // Unblocks the probe.
            new RandomAccessFile(header.toFile(), "rw").close();
            Files.delete(header);
            Files.delete(serverView);

            Files.createSymbolicLink(serverView, relativePath.toAbsolutePath());
            assertThat(runBackup(location).expectExitCode(0).err()).doesNotContain("warning");

            Files.delete(serverView);
            assertThat(runBackup(location).expectExitCode(0).err()).contains("warning", "server-1");

            // An outdated copy has the same header.
            Files.copy(
                    relativePath.resolve("repository"),
                    Files.createDirectory(serverView).resolve("repository"));
            waitUntil(
                    "server-1 leads a shard, and so uploads first",
                    () -> cluster.getAdmin().getShards().getShardsList().stream()
                            .anyMatch(shard -> shard.getLeader().equals("server-1")));
            runBackup(location).expectExitCode(0);
            try (ShardfenceClient client = TestRows.connectClient(cluster)) {
                TestRows.readRows(cluster).keySet().stream()
                        .map(key -> client.delete(key.getBytes(StandardCharsets.UTF_8)))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
            cluster.runJson(0, "restore", "--repository", location);
            assertThat(TestRows.readRows(cluster)).isEqualTo(TestRows.createRows(100));
            DurableFiles.deleteDirectory(serverView);

            Repository.openOrCreate(
                            RepositoryAccess.newBuilder()
                                    .setLocation(serverView.toString())
                                    .build(),
                            "cluster")
                    .close();
            Files.createFile(
                    Files.createDirectory(serverView.resolve("backups")).resolve("00000001-20270101T000000Z-00000000"));
            assertThat(runBackup(location).expectExitCode(3).err()).contains("different repositories", "server-1");

            // Opening a named pipe blocks, as on a hung mount.
            Files.delete(serverView.resolve("repository"));
            assertThat(new ProcessBuilder(List.of(
                                    "mkfifo", serverView.resolve("repository").toString()))
                            .start()
                            .waitFor())
                    .isZero();
            assertThat(cluster.runCli("backup", "--repository", location, "--timeout", "10s")
                            .expectExitCode(0)
                            .err())
                    .containsPattern(PROBE_TIMEOUT_PATTERN);
            assertThat(cluster.runJson(0, "verify", "--repository", location)
                            .get("row_count")
                            .asInt())
                    .isEqualTo(100);
        } finally {
            server.destroyForcibly().waitFor();
            Files.delete(cluster.getDirectory().resolve("logs/target"));
            DurableFiles.deleteDirectory(relativePath);
        }
    }

    private static boolean isListening(NodeEntry node) {
        try (Socket unused = new Socket(node.host(), node.httpPort())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private CliResult runBackup(String location) {
        return cluster.runCli("backup", "--repository", location);
    }
}
