package io.shardfence.cli.data;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A copy of a stopped process's directory stands in for an atomic snapshot of its volume. */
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
        cluster.runJson(0, "stop", "--id", "volumes");
        ClusterFile file = cluster.getLocalCluster().getClusterFile();
        for (NodeEntry node : file.nodes()) {
            cluster.signalNode(node.name(), "STOP");
            PathUtils.copyDirectory(file.getDataDirectory(node), volumes.resolve(node.name()));
            cluster.signalNode(node.name(), "CONT");
            TestRows.writeRows(cluster, Map.of("later-" + node.name(), "row"));
        }
        finishReshard();

        cluster.getLocalCluster().killNodes();
        for (NodeEntry node : file.nodes()) {
            PathUtils.deleteDirectory(file.getDataDirectory(node));
            PathUtils.copyDirectory(volumes.resolve(node.name()), file.getDataDirectory(node));
        }
        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);

        assertThat(TestRows.readRows(cluster)).containsAllEntriesOf(rows);
        finishReshard();
        assertThat(TestRows.readRows(cluster)).containsAllEntriesOf(rows);
    }

    private void finishReshard() {
        cluster.runJson(0, "start", "--stop-id", "volumes");
        Command.Builder unthrottle = Command.newBuilder().setId("unthrottle");
        unthrottle.getUpdateJobBuilder().setJob("job").setBytesPerSecond(0);
        cluster.getAdmin().executeCommand(unthrottle.build());
        waitUntil(
                "the reshard commits",
                () -> cluster.getAdmin().getJob("job").getState() == JobState.JOB_STATE_COMMITTED);
    }
}
