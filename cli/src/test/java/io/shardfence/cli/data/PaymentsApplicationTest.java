package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.fixture.Tools;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the manual's sample application, and expects the output that the manual shows. */
@Timeout(600)
class PaymentsApplicationTest {
    private static final LocalClusterOptions OPTIONS = new LocalClusterOptions(
            3, 3, null, layout -> layout.setShardCount(4).setChunkCount(64));

    @RegisterExtension
    final TestCluster cluster = new TestCluster(OPTIONS);

    @Test
    void ledgerIsExactDuringReshardsAndLeaderChanges() throws Exception {
        String expected = Files.readString(Path.of("../docs/concepts/payments.md"))
                .split("```text\n", -1)[1]
                .split("```", -1)[0];
        String port = "" + cluster.getFirstServer().respPort();

        CompletableFuture<Void> faults = CompletableFuture.runAsync(() -> {
            reshardWithLeaderChanges("0-1", "server-2");
            reshardWithLeaderChanges("2-3", "server-3");
            reshardWithLeaderChanges("0-1", "server-1");
        });
        try {
            for (int merchant = 0; !faults.isDone(); merchant++) {
                assertThat(Tools.runProgram(
                                "redis-py", List.of("../docs/concepts/payments.py", port, "m" + merchant), ""))
                        .isEqualTo(expected);
            }
        } finally {
            faults.join();
        }
    }

    private void reshardWithLeaderChanges(String shards, String killedServer) {
        CompletableFuture<?> reshard = CompletableFuture.runAsync(
                () -> cluster.runJson(0, "reshard", "--range", "0%..100%", "--to", shards, "--wait"),
                task -> new Thread(task).start());
        cluster.killNode(killedServer);
        cluster.runJson(0, "step-down");
        LocalCluster.startCluster(cluster.getDirectory(), OPTIONS);
        reshard.join();
    }
}
