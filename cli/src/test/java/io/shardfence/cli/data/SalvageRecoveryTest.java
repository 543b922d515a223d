package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.protocol.wire.Hold;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Follows the procedure of docs/operating/scrub.md, and then loses one node after another. */
class SalvageRecoveryTest {
    @RegisterExtension
    static final TestCluster NEW_CLUSTER = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(1).setReplicaCount(1)));

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(2).setChunkCount(16));

    @Test
    void filesOfAllShardsHaveTheCurrentRowsUnlessARunExitsWith3() throws IOException {
        Map<String, String> rows = TestRows.createRows(500);
        TestRows.writeRows(cluster, rows);
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            var unused = client.delete("key1".getBytes(UTF_8)).join();
            rows.remove("key1");
        }

        JsonNode first = salvageShard(0, 0, "first.jsonl", "30s");
        assertThat(cluster.getAdmin().getStatus().getHoldsList())
                .map(Hold::getName)
                .containsExactly("salvage");
        cluster.runCli("reshard", "--id", "job", "--range", "0%..100%", "--to", "0")
                .expectExitCode(0);
        JsonNode second = salvageShard(0, 1, "second.jsonl", "30s");

        assertThat(second.get("map_version")).isEqualTo(first.get("map_version"));
        assertThat(cluster.getAdmin().getStatus().getHoldsList()).hasSize(1);
        for (JsonNode result : List.of(first, second)) {
            assertThat(NEW_CLUSTER
                            .runJson(0, "import", result.get("path").asText())
                            .get("skipped_count")
                            .asInt())
                    .isZero();
        }
        assertThat(TestRows.readRows(NEW_CLUSTER)).isEqualTo(rows);

        cluster.killNode("server-1");
        cluster.killNode("server-2");
        assertThat(salvageShard(3, 1, "minority.jsonl", "8s").get("warnings")).hasSize(2);
        assertThat(TestRows.readRowFile(getOutput("minority.jsonl")))
                .isEqualTo(TestRows.readRowFile(getOutput("second.jsonl")));

        cluster.killNode("server-3");
        JsonNode absent = salvageShard(3, 1, "absent.jsonl", "3s");
        assertThat(absent.get("lost_ranges")).map(JsonNode::asText).containsExactly("8000000000000000..100%");
        assertThat(absent.get("warnings")).hasSize(3);
        assertThat(getOutput("absent.jsonl")).isEmptyFile();

        // A removed coordinator has no quorum either, and its topology may name former replicas.
        cluster.killNode("coordinator-1");
        cluster.killNode("coordinator-2");
        assertThat(cluster.getAdmin().getTopology().getShardsCount()).isEqualTo(2);
        assertThatThrownBy(cluster.getAdmin().withTimeout(Duration.ofSeconds(1))::getCurrentTopology)
                .isInstanceOf(AdminException.class);
    }

    private JsonNode salvageShard(int expectedExitCode, int shard, String fileName, String timeout) {
        return cluster.runJson(
                expectedExitCode,
                "salvage",
                "--shard=" + shard,
                "--output=" + getOutput(fileName),
                "--timeout=" + timeout);
    }

    private Path getOutput(String fileName) {
        return cluster.getDirectory().resolve(fileName);
    }
}
