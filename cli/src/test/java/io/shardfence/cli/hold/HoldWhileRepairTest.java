package io.shardfence.cli.hold;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class HoldWhileRepairTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 4, null, layout -> layout.setShardCount(4).setChunkCount(8)));

    @Test
    void repairDuringTheCommandGivesExitCode3() throws Exception {
        Path marker = cluster.getDirectory().resolve("marker");
        CompletableFuture<CliResult> holdWhile = CompletableFuture.supplyAsync(() -> Cli.runCommand(
                "hold-while",
                "--json",
                "--cluster=" + cluster.getLocalCluster().getClusterFilePath(),
                "--",
                "sh",
                "-c",
                "touch \"$0\"; while [ -e \"$0\" ]; do sleep 0.05; done",
                marker.toString()));
        TestCluster.waitUntil("the command runs", () -> Files.exists(marker));

        cluster.killNode("server-4");
        cluster.runJson(0, "balancer", "set", "--repair-timeout", "5s");
        int deadServer =
                cluster.getLocalCluster().getClusterFile().nodes().get(4).id();
        TestCluster.waitUntil(
                "the repair ends",
                () -> cluster.getAdmin().getTopology().getShardsList().stream()
                        .noneMatch(shard -> shard.getReplicasList().contains(deadServer)));
        Files.delete(marker);

        JsonNode result = holdWhile.get().expectExitCode(3).parseJson();
        assertThat(result.get("hold_unbroken").asBoolean()).isTrue();
        assertThat(result.get("members_unchanged").asBoolean()).isFalse();
    }
}
