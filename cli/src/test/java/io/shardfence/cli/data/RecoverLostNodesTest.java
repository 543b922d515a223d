package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RecoverLostNodesTest {
    private static final int ROW_COUNT = 200;
    private static final List<String> LOST_NAMES = List.of("server-2", "server-3", "coordinator-2", "coordinator-3");

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(3).setChunkCount(12));

    @Test
    void oneOfThreeMachinesGoesOnAndTheClusterIsRebuilt() throws Exception {
        writeRows("before");
        TestCluster.waitUntil(
                "every replica has the rows", () -> cluster.runCli("health").exitCode() == 0);
        assertThat(cluster.runCli("recover", "--lost-nodes", "server-2", "--accept-data-loss")
                        .expectExitCode(3)
                        .err())
                .contains("server-2 still runs");
        cluster.runCli("recover", "--lost-nodes", "server-2").expectExitCode(2);
        cluster.runCli("recover", "--lost-nodes", "typo", "--dry-run").expectExitCode(3);

        LOST_NAMES.subList(0, 2).forEach(cluster::killNode);
        TestCluster.waitUntil(
                "status names the remedy",
                () -> cluster.runCli("status")
                        .out()
                        .contains("`shardfence recover --lost-nodes server-2,server-3 --dry-run`"));
        assertThat(cluster.runCli("recover", "--trust-disks").expectExitCode(3).out())
                .contains("nothing was changed", "--lost-nodes");
        TestCluster.waitUntil(
                "the plan names the shards without a leader",
                () -> cluster.runJson(0, "node", "replace", "server-2", "server-4", "--dry-run")
                        .get("blockers")
                        .toString()
                        .contains("shard 0 has no leader"));

        LOST_NAMES.subList(2, 4).forEach(cluster::killNode);
        assertThat(cluster.runCli("recover", "--lost-nodes", String.join(",", LOST_NAMES), "--dry-run")
                        .expectExitCode(0)
                        .out())
                .contains(
                        "coordinator goes on from coordinator-1",
                        "shard 2 goes on from server-1. Acknowledged writes MAY BE LOST");
        assertThat(cluster.runCli("status", "--timeout", "1s")
                        .expectExitCode(75)
                        .out())
                .contains("`shardfence recover --lost-nodes NAME,... --dry-run`");
        assertThat(cluster.runJson(
                                0,
                                "recover",
                                "--lost-nodes",
                                String.join(",", LOST_NAMES),
                                "--accept-data-loss",
                                "--timeout",
                                "2m")
                        .get("groups"))
                .hasSize(4);

        checkRows("before");
        writeRows("after");
        var repeated = cluster.runCli(
                        "recover",
                        "--lost-nodes",
                        String.join(",", LOST_NAMES),
                        "--accept-data-loss",
                        "--timeout",
                        "2m")
                .expectExitCode(0);
        assertThat(repeated.out()).containsPattern("shard 2 .*MAY BE LOST");
        assertThat(repeated.out() + repeated.err()).doesNotContain("loses nothing");
        assertThat(cluster.runCli("audit").out()).contains("lost_nodes");
        for (String name : LOST_NAMES) {
            String successor = "new-" + name;
            cluster.runCli("node", "replace", name, successor).expectExitCode(0);
            cluster.getLocalCluster().startNode(successor);
        }
        TestCluster.waitUntil(
                "health", () -> cluster.runCli("health", "--strict").exitCode() == 0);
        cluster.killNode("server-1");
        cluster.killNode("coordinator-1");
        checkRows("after");
    }

    private void writeRows(String value) {
        try (ShardfenceClient client = connectClient()) {
            IntStream.range(0, ROW_COUNT)
                    .forEach(key -> client.set(encodeText("key-" + key), encodeText(value))
                            .join());
        }
    }

    private void checkRows(String value) {
        try (ShardfenceClient client = connectClient()) {
            IntStream.range(0, ROW_COUNT)
                    .forEach(key -> assertThat(
                                    client.get(encodeText("key-" + key)).join())
                            .contains(encodeText(value)));
        }
    }

    private ShardfenceClient connectClient() {
        return ShardfenceClient.connect(
                ClusterFile.load(cluster.getLocalCluster().getClusterFilePath()), Duration.ofMinutes(2));
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
