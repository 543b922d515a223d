package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The only server returns with a disk from before a move of all chunks to shard 1, so every key lies in a range that has lost rows. */
@Timeout(600)
class LostRangeCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(
            1,
            1,
            null,
            layout -> layout.setShardCount(2)
                    .setReplicaCount(1)
                    .setChunkCount(4)
                    .setInitialWeights(List.of(1.0, 0.0))
                    .setStopped(true)));

    @TempDir
    Path directory;

    @BeforeAll
    static void loseMove(@TempDir Path oldDisk) throws IOException {
        Path disk = CLUSTER.getDataDirectory("server-1");
        CLUSTER.killNode("server-1");
        PathUtils.copyDirectory(disk, oldDisk);
        CLUSTER.getLocalCluster().startNode("server-1");
        // The job precedes the start, so that the balancer moves none of its chunks.
        CLUSTER.runJson(0, "reshard", "--id=move", "--range=0%..100%", "--to=1", "--timeout=2m");
        CLUSTER.runJson(0, "start", "--timeout=2m");
        CLUSTER.runJson(0, "reshard", "--id=move", "--range=0%..100%", "--to=1", "--timeout=2m", "--wait");
        CLUSTER.runJson(0, "stop", "--wait-cleanup", "--timeout=2m");
        CLUSTER.killNode("server-1");
        PathUtils.deleteDirectory(disk);
        PathUtils.copyDirectory(oldDisk, disk);
        CLUSTER.getLocalCluster().startNode("server-1");
        TestCluster.waitUntil(
                "the status names the lost range",
                () -> CLUSTER.getAdmin().getStatus().getWarningsList().stream()
                        .anyMatch(warning -> warning.contains("repair accept-loss")));
    }

    @Test
    void importOfTheNewerSourceAfterTheOlderIsRefusedUntilItOverwrites() throws IOException {
        String older = TestRows.writeRowFile(directory.resolve("older"), Map.of("changed", "older", "equal", "1"));
        String newer = TestRows.writeRowFile(
                directory.resolve("newer"), Map.of("changed", "newer", "equal", "1", "added", "2"));
        CLUSTER.runJson(0, "import", older);
        assertThat(CLUSTER.runJson(0, "import", older).get("skipped_count").asInt())
                .isEqualTo(2);

        assertThat(CLUSTER.runJson(3, "import", newer).toString())
                .contains("1 of the input's rows differ", "'changed'", "--overwrite");
        assertThat(readValue("added")).isEqualTo("2");
        assertThat(readValue("changed")).isEqualTo("older");

        CLUSTER.runJson(0, "import", "--overwrite", newer);
        assertThat(readValue("changed")).isEqualTo("newer");
    }

    @Test
    void importThatIsLargeEnoughForAJobAlsoComparesTheSkippedRows() throws IOException {
        TestRows.writeRows(CLUSTER, Map.of("key1", "older"));
        String newer = TestRows.writeRowFile(directory.resolve("newer"), TestRows.createIncompressibleRows(5_000));

        assertThat(CLUSTER.runJson(3, "import", newer, "--timeout=2m").toString())
                .contains("1 of the input's rows differ", "'key1'");
    }

    @Test
    void exportIsRefusedWithTheCause() {
        Path output = directory.resolve("rows");

        assertThat(CLUSTER.runJson(3, "export", "--output=" + output).toString())
                .contains("has lost rows");
        assertThat(output).doesNotExist();
    }

    private static String readValue(String key) {
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER)) {
            return new String(client.get(key.getBytes(UTF_8)).join().orElseThrow(), UTF_8);
        }
    }
}
