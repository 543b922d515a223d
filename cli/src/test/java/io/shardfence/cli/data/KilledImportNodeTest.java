package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.HttpResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The node that serves the rows of an import's job dies after one shard has committed its rows, and before another has begun. */
@Timeout(600)
class KilledImportNodeTest {
    /** About 20 MB, which is enough for a job. */
    private static final Map<String, String> ROWS = TestRows.createIncompressibleRows(5_000);

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(3).setReplicaCount(1).setChunkCount(12)));

    @TempDir
    Path directory;

    @Test
    void importIsNeitherReportedAsDoneNorRepeatedAndANewOneCompletesIt() throws Exception {
        Files.write(
                directory.resolve("rows.jsonl"),
                ROWS.entrySet().stream()
                        .map(row -> "{\"key\":\"" + row.getKey() + "\",\"value\":\"" + row.getValue() + "\"}")
                        .toList());
        cluster.getLocalCluster().killNodes();
        startNodes();
        // Without this server's shard, the job cannot end.
        cluster.killNode("server-3");
        String firstKey = ROWS.keySet().stream()
                .min((key, otherKey) -> Long.compareUnsigned(
                        Positions.hashKey(key.getBytes(UTF_8)), Positions.hashKey(otherKey.getBytes(UTF_8))))
                .orElseThrow();
        cluster.sendPost("server-1", "/v1/import", formatBody("killed", true)).expectJson(503);
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            TestCluster.waitUntil(
                    "the first shard has committed its rows",
                    () -> client.exists(firstKey.getBytes(UTF_8)).get());
        }
        Job job = cluster.getAdmin().getStatus().getActiveJobs(0);
        assertThat(job.getKind()).isEqualTo("import");

        cluster.killNode("server-1");
        startNodes();
        TestRows.writeRows(cluster, Map.of(firstKey, "later"));

        runImport("killed", true, 409);
        cluster.runJson(0, "abort", job.getId());
        assertThat(cluster.getAdmin().getJob(job.getId()).getState()).isEqualTo(JobState.JOB_STATE_ABORTED);
        Map<String, String> expectedRows = new TreeMap<>(ROWS);
        expectedRows.put(firstKey, "later");
        Map<String, String> partialRows = TestRows.readRows(cluster);
        assertThat(partialRows).hasSizeBetween(2, ROWS.size() - 1).containsEntry(firstKey, "later");
        assertThat(expectedRows).containsAllEntriesOf(partialRows);

        JsonNode result = runImport("second", false, 200);

        assertThat(result.get("skipped_count").asInt()).isEqualTo(partialRows.size());
        assertThat(TestRows.readRows(cluster)).isEqualTo(expectedRows);
    }

    private void startNodes() throws Exception {
        cluster.startNodesFromShell("export SHARDFENCE_FILE_DIRECTORY='" + directory + "'")
                .expectExitCode(0);
    }

    private JsonNode runImport(String id, boolean overwrite, int expectedStatus) {
        HttpResult result;
        do {
            result = cluster.sendPost("server-1", "/v1/import", formatBody(id, overwrite));
        } while (result.status() == 503);
        return result.expectJson(expectedStatus);
    }

    private static String formatBody(String id, boolean overwrite) {
        return "{\"id\":\"" + id + "\",\"file\":\"rows.jsonl\",\"overwrite\":" + overwrite + ",\"timeout_ms\":1000}";
    }
}
