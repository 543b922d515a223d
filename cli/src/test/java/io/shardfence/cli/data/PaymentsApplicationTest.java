package io.shardfence.cli.data;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.fixture.Tools;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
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

    private final AtomicInteger finishedRunCount = new AtomicInteger();
    private volatile boolean hasApplicationFailed;

    @Test
    void ledgerIsExactDuringReshardsAndLeaderChanges() throws Exception {
        String expected = Files.readString(Path.of("../docs/concepts/payments.md"))
                .split("```text\n", -1)[1]
                .split("```", -1)[0];
        String port = "" + cluster.getFirstServer().respPort();
        writeFillerRows();

        CompletableFuture<Void> faults = CompletableFuture.runAsync(() -> {
            reshardWithLeaderChanges("0-1", "server-2");
            reshardWithLeaderChanges("2-3", "server-3");
            reshardWithLeaderChanges("0-1", "server-1");
            reshardAtFullRate("2-3", "server-2");
            reshardAtFullRate("0-1", "server-3");
            reshardAtFullRate("2-3", "server-1");
        });
        try {
            for (int merchant = 0; !faults.isDone(); merchant++) {
                assertThat(Tools.runProgram(
                                "redis-py", List.of("../docs/concepts/payments.py", port, "m" + merchant), ""))
                        .isEqualTo(expected);
                finishedRunCount.incrementAndGet();
            }
        } finally {
            hasApplicationFailed = !faults.isDone();
            faults.join();
        }
    }

    /** 32 MiB, so that a reshard at its first rate outlasts the leader changes. */
    private void writeFillerRows() {
        byte[] value = new byte[64 << 10];
        new Random(1).nextBytes(value);
        try (ShardfenceClient client =
                ShardfenceClient.connect(cluster.getDirectory().resolve("cluster.yaml"))) {
            IntStream.range(0, 512)
                    .forEach(index -> client.set(("filler-" + index).getBytes(UTF_8), value)
                            .join());
        }
    }

    /** The leader changes and one whole run of the application happen during the copies. The cutovers meet a later run. */
    private void reshardWithLeaderChanges(String shards, String killedServer) {
        String job = "beside-" + killedServer;
        cluster.runJson(0, "reshard", "--id", job, "--range", "0%..100%", "--to", shards, "--rate", "64KiB");
        int expectedRunCount = finishedRunCount.get() + 2;
        cluster.killNode(killedServer);
        cluster.runJson(0, "step-down");
        LocalCluster.startCluster(cluster.getDirectory(), OPTIONS);
        waitUntil("the application has run", () -> hasApplicationFailed || finishedRunCount.get() >= expectedRunCount);
        assertThat(getJobState(job)).isEqualTo("running");

        cluster.runJson(0, "job", "throttle", job, "--rate", "unlimited");
        waitUntil("the reshard commits", () -> getJobState(job).equals("committed"));
    }

    /** The faults can meet the cutovers, and `--wait` must outlast the step-down. */
    private void reshardAtFullRate(String shards, String killedServer) {
        CompletableFuture<?> reshard = CompletableFuture.runAsync(
                () -> cluster.runJson(0, "reshard", "--range", "0%..100%", "--to", shards, "--wait"),
                task -> new Thread(task).start());
        cluster.killNode(killedServer);
        cluster.runJson(0, "step-down");
        LocalCluster.startCluster(cluster.getDirectory(), OPTIONS);
        reshard.join();
    }

    private String getJobState(String job) {
        return cluster.runJson(0, "jobs", job).findValue("state").asText();
    }
}
