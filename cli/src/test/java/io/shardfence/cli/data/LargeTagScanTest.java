package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.resps.ScanResult;

@Timeout(300)
class LargeTagScanTest {
    private static final LocalClusterOptions OPTIONS = new LocalClusterOptions(1, 3, null, layout -> {});
    private static final List<String> KEYS =
            IntStream.range(0, 6_000).mapToObj(index -> "{tag}" + index).toList();

    @RegisterExtension
    final TestCluster cluster = new TestCluster(OPTIONS);

    @Test
    void cursorInsideATagWorksOnEveryRouterUntilItsOwnRestarts() {
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            KEYS.stream()
                    .map(key -> client.set(key.getBytes(UTF_8), new byte[1]))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        List<NodeEntry> servers = ClusterFile.load(cluster.getDirectory().resolve("cluster.yaml")).nodes().stream()
                .filter(node -> node.role() == NodeEntry.Role.SERVER)
                .toList();
        List<String> cursors = new ArrayList<>(List.of("0"));
        List<String> scannedKeys = new ArrayList<>();
        ScanResult<String> page;
        do {
            page = scanPage(servers.get(cursors.size() % servers.size()), cursors.get(cursors.size() - 1));
            assertThat(page.getResult()).hasSizeLessThan(KEYS.size() / 2);
            scannedKeys.addAll(page.getResult());
            cursors.add(page.getCursor());
        } while (!page.isCompleteIteration());
        assertThat(scannedKeys).containsExactlyInAnyOrderElementsOf(KEYS);

        // The first call ends before the tag, and the second, on the third server, inside it.
        cluster.killNode(servers.get(2).name());
        LocalCluster.startCluster(cluster.getDirectory(), OPTIONS);

        assertThatThrownBy(() -> scanPage(servers.get(2), cursors.get(2))).hasMessageStartingWith("ERR cursor expired");
        assertThatThrownBy(() -> scanPage(servers.get(0), cursors.get(2))).hasMessageStartingWith("ERR cursor expired");
    }

    private static ScanResult<String> scanPage(NodeEntry server, String cursor) {
        try (Jedis jedis = new Jedis(server.host(), server.respPort(), 60_000)) {
            return jedis.scan(cursor);
        }
    }
}
