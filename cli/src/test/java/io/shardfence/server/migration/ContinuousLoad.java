package io.shardfence.server.migration;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.cli.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Writes, reshards and stops with this release's clients, each on its own thread. Any failed request fails the test. */
final class ContinuousLoad implements AutoCloseable {
    private static final int KEY_COUNT = 200;

    private final TestCluster cluster;
    private final ShardfenceClient client;
    private final List<Loop> loops;
    private volatile boolean closed;

    private record Loop(AtomicInteger completedCount, CompletableFuture<Void> result) {}

    /** With {@code takesHolds} the stops also run, under which no upgrade is finalized. */
    ContinuousLoad(TestCluster cluster, String name, boolean takesHolds) {
        this.cluster = cluster;
        client = ShardfenceClient.connect(cluster.getLocalCluster().getClusterFile(), Duration.ofMinutes(2));
        loops = List.of(
                startLoop(index -> rewriteRow(name, index)),
                startLoop(index -> writeGatedRow(name, index)),
                startLoop(index -> moveRows(name + "-" + index, index % 2, takesHolds)));
    }

    /** Waits until each loop has completed an iteration that began after this call. */
    void awaitProgress() {
        for (Loop loop : loops) {
            int expectedCount = loop.completedCount().get() + 2;
            waitUntil(
                    "the load makes progress",
                    () -> loop.completedCount().get() >= expectedCount
                            || loop.result().isDone());
            assertThat(loop.result()).isNotDone();
        }
    }

    @Override
    public void close() {
        closed = true;
        try (client) {
            loops.forEach(loop -> loop.result().join());
        }
    }

    private void rewriteRow(String name, int index) {
        byte[] key = (name + ":" + index % KEY_COUNT).getBytes(UTF_8);
        assertThat(client.get(key).join().map(value -> new String(value, UTF_8)).orElse(null))
                .isEqualTo(index < KEY_COUNT ? null : String.valueOf(index - KEY_COUNT));
        client.set(key, String.valueOf(index).getBytes(UTF_8)).join();
    }

    /** No key is written again, so a replica that applied this write with another version keeps a different row. */
    private void writeGatedRow(String name, int index) {
        client.set((NextRelease.GATED_PREFIX + name + ":" + index).getBytes(UTF_8), new byte[] {1, 2})
                .join();
    }

    /** Only a part of the rows moves, because a move copies the rows of one replica and would hide a divergence. */
    private void moveRows(String id, int shard, boolean takesHolds) {
        runCli("reshard", "--id", id, "--range", "0%..25%", "--to", String.valueOf(shard));
        if (takesHolds) {
            runCli("stop", "--id", "stop-" + id);
            runCli("start", "--stop-id", "stop-" + id);
        }
        waitUntil(id + " commits", () -> runCli("jobs", id).contains(id + ": committed"));
    }

    private String runCli(String... arguments) {
        return cluster.runCli(arguments).expectExitCode(0).out();
    }

    private Loop startLoop(IntConsumer iteration) {
        AtomicInteger completedCount = new AtomicInteger();
        Runnable body = () -> {
            while (!closed) {
                iteration.accept(completedCount.get());
                completedCount.incrementAndGet();
            }
        };
        return new Loop(completedCount, CompletableFuture.runAsync(body, task -> new Thread(task).start()));
    }
}
