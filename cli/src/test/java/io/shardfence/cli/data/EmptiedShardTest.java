package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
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
        assertThat(cluster.runJson(3, "export", "--output", output.toString(), "--timeout=5s")
                        .toString())
                .contains("two shards claim the positions 0000000000000000 to 7fffffffffffffff");
        assertThat(directory).isEmptyDirectory();

        assertThat(cluster.runJson(3, "salvage", "--shard=1", "--output", output.toString())
                        .toString())
                .contains("the chunks that the shard itself claims");
        assertThat(TestRows.readRowFile(output)).isEqualTo(rows);
    }
}
