package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.Topologies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The coordinator and shard 0 lose their disks, and form again before the server of shard 1, which has all rows, starts. */
@Timeout(600)
class EmptiedShardTest {
    private static final int MAX_ATTEMPT_COUNT = 5;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 2, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(4)));

    @TempDir
    Path directory;

    @Test
    void exportFailsAndSalvageSavesTheRowsThatTheEmptyShardHides() throws IOException {
        Map<String, String> rows = TestRows.createRows(50);
        TestRows.writeRows(cluster, rows);
        cluster.runJson(0, "reshard", "--range", "0%..100%", "--to", "1", "--wait");
        cluster.runJson(0, "stop", "--wait-cleanup");
        cluster.getLocalCluster().killNodes();
        Files.createFile(cluster.getDirectory().resolve("bootstrap-pending"));
        for (String node : List.of("coordinator-1", "server-1")) {
            PathUtils.deleteDirectory(cluster.getDataDirectory(node));
            cluster.getLocalCluster().startNode(node);
        }
        TestCluster.waitUntil(
                "shard 0 has formed",
                () -> Topologies.hasFormedShard(cluster.getAdmin().getTopology()));
        cluster.getLocalCluster().startNode("server-2");
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            client.listChunks(0).join();
            client.listChunks(1).join();
            List<String> missingKeys = rows.keySet().stream()
                    .filter(key -> !client.exists(key.getBytes(UTF_8)).join())
                    .toList();
            KnownBugs.expectFailure("bootstrap-3", () -> assertThat(missingKeys).isEmpty());
        }

        Path output = directory.resolve("rows.jsonl");
        assertThat(runRefusedCommand(output, "export", "--timeout=5s"))
                .contains("two shards claim the positions 0000000000000000 to 7fffffffffffffff");
        assertThat(directory).isEmptyDirectory();

        assertThat(runRefusedCommand(output, "salvage", "--shard=1"))
                .contains("the chunks that the shard itself claims");
        assertThat(TestRows.readRowFile(output)).isEqualTo(rows);
    }

    /**
     * Requires exit code 3, and returns the JSON result. If the coordinator is slow, server-2 answers a hedged topology query with
     * the former creation id. Only that retryable failure is repeated. See journal/bug-outlive-1.md.
     */
    private String runRefusedCommand(Path output, String command, String option) {
        for (int attempt = 1; ; attempt++) {
            CliResult result = cluster.runCli(command, option, "--output=" + output, "--json");
            boolean hasMixedCreationIds =
                    result.exitCode() == 75 && (result.out() + result.err()).contains("was created again");
            if (!hasMixedCreationIds || attempt == MAX_ATTEMPT_COUNT) {
                return result.expectExitCode(3).parseJson().toString();
            }
            assertThat(output).doesNotExist();
        }
    }
}
