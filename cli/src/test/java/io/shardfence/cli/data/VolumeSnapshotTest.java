package io.shardfence.cli.data;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A copy of a paused process's directory stands in for an atomic snapshot of its volume. */
@Timeout(600)
class VolumeSnapshotTest {
    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(3).setChunkCount(48));

    @TempDir
    Path volumes;

    @Test
    void volumesCopiedOneAfterAnotherUnderAStopHoldEveryEarlierWrite() throws Exception {
        Map<String, String> rows = TestRows.createRows(3_000);
        TestRows.writeRows(cluster, rows);
        cluster.runJson(0, "reshard", "--id", "job", "--range", "0%..100%", "--to", "2", "--rate", "50KiB/s");
        cluster.runJson(0, "stop", "--id", "volumes", "--volume-snapshots");
        copyVolumes();
        assertThat(cluster.runJson(0, "start", "--stop-id", "volumes").at("/outcome/volumes_consistent"))
                .hasToString("true");
        assertThat(getNodes()).noneMatch(this::hasMarker);
        finishReshard();
        assertThat(cluster.runCli("restore", "--volumes").expectExitCode(3).err())
                .contains("not on volume snapshots");

        restoreVolumes();
        assertThat(cluster.runCli("status").expectExitCode(75).out()).contains("restore --volumes");
        cluster.runJson(3, "recover", "--trust-disks");
        JsonNode restore = cluster.runJson(0, "restore", "--volumes");

        assertThat(restore.at("/outcome/paused_jobs")).hasToString("[\"job\"]");
        assertThat(cluster.runJson(0, "status").get("history_id")).isEqualTo(restore.at("/outcome/history_id"));
        assertThat(TestRows.readRows(cluster)).containsAllEntriesOf(rows);
        cluster.runJson(0, "start", "--stop-id", "volumes");
        cluster.runJson(0, "job", "resume", "job");
        finishReshard();
        assertThat(TestRows.readRows(cluster)).containsAllEntriesOf(rows);
    }

    @Test
    void powerCutInTheWindowIsResumedOverHttpAndUnmarkedVolumesNeedTheOption() throws Exception {
        Map<String, String> rows = new HashMap<>(TestRows.createRows(100));
        TestRows.writeRows(cluster, rows);
        cluster.runJson(0, "stop", "--id", "unmarked");
        copyVolumes();
        cluster.runJson(0, "stop", "--id", "volumes", "--volume-snapshots");
        TestRows.writeRows(cluster, Map.of("in-window", "row"));
        cluster.getLocalCluster().killNodes();
        assertThat(startNodes().awaitsVolumeCommand()).isTrue();

        cluster.sendPost(
                        cluster.getFirstServer().name(),
                        "/v1/recover/resume-history",
                        "{\"id\":\"resume\",\"timeout_ms\":30000}")
                .expectJson(200);

        assertThat(TestRows.readRows(cluster)).containsAllEntriesOf(rows).containsKey("in-window");
        assertThat(cluster.runCli("start", "--stop-id", "volumes")
                        .expectExitCode(3)
                        .err())
                .contains("Discard the volume snapshots");

        restoreVolumes();
        String historyId = cluster.runJson(0, "status").get("history_id").asText();
        cluster.runJson(3, "restore", "--volumes");
        cluster.runJson(2, "restore", "--unmarked");
        cluster.runJson(2, "restore", "--volumes", "--accept-data-loss");
        JsonNode restore = cluster.runJson(0, "restore", "--volumes", "--unmarked");

        assertThat(restore.at("/outcome/history_id").asText()).hasSize(16).isNotEqualTo(historyId);
        assertThat(TestRows.readRows(cluster)).containsAllEntriesOf(rows).doesNotContainKey("in-window");
    }

    private void copyVolumes() throws IOException, InterruptedException {
        for (NodeEntry node : getNodes()) {
            cluster.pauseNode(node.name());
            PathUtils.copyDirectory(cluster.getDataDirectory(node.name()), volumes.resolve(node.name()));
            cluster.signalNode(node.name(), "CONT");
            TestRows.writeRows(cluster, Map.of("later-" + node.name(), "row"));
        }
    }

    private void restoreVolumes() throws IOException {
        cluster.getLocalCluster().killNodes();
        for (NodeEntry node : getNodes()) {
            PathUtils.deleteDirectory(cluster.getDataDirectory(node.name()));
            PathUtils.copyDirectory(volumes.resolve(node.name()), cluster.getDataDirectory(node.name()));
        }
        startNodes();
    }

    private LocalCluster startNodes() {
        return LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);
    }

    private List<NodeEntry> getNodes() {
        return cluster.getLocalCluster().getClusterFile().nodes();
    }

    private boolean hasMarker(NodeEntry node) {
        return Files.exists(cluster.getDataDirectory(node.name()).resolve("volume-snapshot"));
    }

    private void finishReshard() {
        cluster.runJson(0, "job", "throttle", "job", "--rate", "unlimited");
        waitUntil(
                "the reshard commits",
                () -> cluster.sendGet("coordinator-1", "/v1/jobs/job")
                        .expectJson(200)
                        .get("state")
                        .asText()
                        .equals("committed"));
    }
}
