package io.shardfence.server.migration;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static io.shardfence.server.migration.NextRelease.NEW_VERSION;
import static io.shardfence.server.migration.NextRelease.OLD_VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.ScrubStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operating/upgrades.md from this release to {@link NextRelease}, on real processes under load. */
class RollingUpgradeTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(builder -> builder.setShardCount(2));

    @TempDir
    Path directory;

    private Path oldLauncher;
    private Path newLauncher;

    @BeforeEach
    void buildLaunchers() throws IOException {
        oldLauncher = Cli.writeExecutable(directory.resolve("old"));
        newLauncher = NextRelease.buildLauncher(directory.resolve("new"));
    }

    @Test
    void upgradeRollsBackAndForwardWithoutAFailedRequest() throws Exception {
        List<String> nodes = cluster.getLocalCluster().getClusterFile().nodes().stream()
                .map(NodeEntry::name)
                .toList();
        // Its placement rule keeps the balancer from copying these rows, which would hide a divergence from the scrub.
        cluster.runCli("reshard", "--range", "25%..100%", "--to", "0", "--wait").expectExitCode(0);
        runLauncher(newLauncher, "export", "--output", directory.resolve("rows").toString())
                .expectExitCode(0);
        try (ContinuousLoad load = new ContinuousLoad(cluster, "mixed", true)) {
            restartNodes(nodes, newLauncher, load);
            assertThat(readUpgrade().get("rollback_possible").asBoolean()).isTrue();
            assertThat(storeGatedRow("upgraded")).containsExactly(1, 2);

            restartNodes(List.of("server-1", "coordinator-1"), oldLauncher, load);
            assertThat(cluster.runCli("upgrade", "finalize").expectExitCode(3).toString())
                    .contains("needs a later release on coordinator-1, server-1");
            assertThat(cluster.runCli("upgrade", "status").expectExitCode(0).out())
                    .contains("cannot be finalized yet", "A rollback to the previous release is possible.");
            restartNodes(List.of("server-1", "coordinator-1"), newLauncher, load);
        }
        waitUntil(
                "the upgrade is ready",
                () -> readUpgrade().get("state").asText().equals("ready"));
        assertThat(readIdentity("server-1")).contains("format_version=" + OLD_VERSION);

        try (ContinuousLoad load = new ContinuousLoad(cluster, "finalized", false)) {
            load.awaitProgress();
            assertThat(cluster.runJson(0, "upgrade", "finalize")
                            .at("/outcome/cluster_version")
                            .asInt())
                    .isEqualTo(NEW_VERSION);
            assertThat(storeGatedRow("finalized")).containsExactly(1);
            load.awaitProgress();
        }

        waitUntil(
                "every node has switched",
                () -> readUpgrade().get("state").asText().equals("finalized"));
        assertThat(readUpgrade().get("rollback_possible").asBoolean()).isFalse();
        assertThat(cluster.runJson(0, "node", "list").findValuesAsText("version"))
                .hasSameSizeAs(nodes);
        for (String node : nodes) {
            assertThat(readIdentity(node)).contains("format_version=" + NEW_VERSION);
        }
        cluster.runScrub();
        ScrubStatus scrub = cluster.getAdmin().getStatus().getScrub();
        assertThat(scrub.getComparedByteCount()).isPositive();
        assertThat(scrub.getOutvotedReplicaCount() + scrub.getConflictingShardCount())
                .isZero();
        checkOldReleaseIsRefused("server-2");
    }

    private void checkOldReleaseIsRefused(String node) throws Exception {
        stopNode(node);
        assertThat(startNodes(oldLauncher).expectExitCode(1).err()).contains("has format_version " + NEW_VERSION);

        Files.move(cluster.getDataDirectory(node), directory.resolve("former-disk"));
        Process process = new ProcessBuilder(
                        oldLauncher.toString(), "server", "--node", node, "--cluster", getClusterFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("empty.log").toFile())
                .start();
        try {
            waitUntil(
                    "the handshake fails",
                    () -> Files.readString(directory.resolve("empty.log")).contains("and uses " + NEW_VERSION));
            assertThat(cluster.runCli("upgrade", "status").out()).containsPattern(node + " +silent");
        } finally {
            process.destroyForcibly().waitFor();
        }

        startNodes(newLauncher).expectExitCode(0);
        cluster.runCli("node", "can-restart", "server-1", "--wait", "--timeout", "2m")
                .expectExitCode(0);
        assertThat(readIdentity(node)).contains("format_version=" + NEW_VERSION);
    }

    private void restartNodes(List<String> nodes, Path launcher, ContinuousLoad load) throws Exception {
        for (String node : nodes) {
            stopNode(node);
            startNodes(launcher).expectExitCode(0);
            load.awaitProgress();
        }
        waitUntil(
                "every node has reported",
                () -> readUpgrade().findValues("version").size()
                        == readUpgrade().get("nodes").size());
    }

    private void stopNode(String node) throws Exception {
        cluster.runCli("node", "can-restart", node, "--wait", "--timeout", "2m").expectExitCode(0);
        ProcessHandle process = cluster.getLocalCluster().getNode(node).process();
        process.destroy();
        waitUntil(node + " exits", () -> cluster.getLocalCluster().getNode(node).process() == null);
    }

    private CliResult startNodes(Path launcher) throws Exception {
        return runProcess(List.of(
                launcher.toString(),
                "local",
                "up",
                "--dir",
                cluster.getDirectory().toString()));
    }

    private CliResult runLauncher(Path launcher, String... arguments) throws Exception {
        return runProcess(
                Stream.of(List.of(launcher.toString()), List.of(arguments), List.of("--cluster", getClusterFile()))
                        .flatMap(List::stream)
                        .toList());
    }

    private static CliResult runProcess(List<String> command) throws Exception {
        Process process = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
        return new CliResult(process.waitFor(), "", errors);
    }

    private byte[] storeGatedRow(String name) {
        byte[] key = (NextRelease.GATED_PREFIX + name).getBytes(UTF_8);
        try (ShardfenceClient client =
                ShardfenceClient.connect(cluster.getLocalCluster().getClusterFile(), Duration.ofMinutes(2))) {
            client.set(key, new byte[] {1, 2}).join();
            return client.get(key).join().orElseThrow();
        }
    }

    private JsonNode readUpgrade() {
        return cluster.runJson(0, "upgrade", "status");
    }

    private String readIdentity(String node) throws IOException {
        return Files.readString(cluster.getDataDirectory(node).resolve("identity.properties"));
    }

    private String getClusterFile() {
        return cluster.getLocalCluster().getClusterFilePath().toString();
    }
}
