package io.shardfence.cli.monitoring;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.api.local.Ports;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.NodeSummary;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ZoneRestartTest {
    private static final List<String> ZONES = List.of("a", "b", "a");

    /** Zone a has two of the four servers. The last server and the coordinator have no zone. */
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(1, 1, null, layout -> {
        int port = Ports.findFreeRange(3 * ZONES.size());
        for (String zone : ZONES) {
            layout.addNode(NodeEntry.Role.SERVER, Ports.LOOPBACK_HOST, zone, port, port + 1, port + 2);
            port += 3;
        }
        layout.setShardCount(4).setChunkCount(8);
    }));

    @Test
    void zoneThatPassesTheCheckCanBeKilledWhole() {
        assertThat(cluster.runCli("node", "maintenance", "--zone", "A", "--for", "1h")
                        .expectExitCode(0)
                        .out())
                .contains("node can-restart --zone A --wait");
        assertThat(listServersInMaintenance()).containsExactly("server-1", "server-3");
        waitUntil(
                "zone a leads no shard",
                () -> cluster.getAdmin().getShards().getShardsList().stream()
                        .allMatch(shard -> List.of("server-2", "server-4").contains(shard.getLeader())));
        assertThat(cluster.runCli("node", "can-restart", "--zone", "a", "--wait", "--timeout", "2m")
                        .expectExitCode(0)
                        .out())
                .contains("without zone a (2 nodes)");
        cluster.runCli("node", "can-restart", "--host", Ports.LOOPBACK_HOST).expectExitCode(3);

        cluster.killNode("server-1");
        cluster.killNode("server-3");

        try (ShardfenceClient client =
                ShardfenceClient.connect(cluster.getLocalCluster().getClusterFile(), Duration.ofMinutes(2))) {
            for (byte key = 0; key < 100; key++) {
                client.set(new byte[] {key}, new byte[] {key}).join();
            }
        }
        assertThat(cluster.runJson(3, "node", "can-restart", "--zone", "b")
                        .get("problem_count")
                        .asInt())
                .isEqualTo(4);
        assertThat(cluster.sendGet("server-2", "/v1/can-restart?zone=b").status())
                .isEqualTo(409);
        cluster.runCli("node", "maintenance", "--host", Ports.LOOPBACK_HOST, "--end")
                .expectExitCode(0);
        assertThat(listServersInMaintenance()).isEmpty();
        checkInvalidSelections();
    }

    private void checkInvalidSelections() {
        assertThat(cluster.runCli("node", "can-restart", "--zone", "typo", "--wait")
                        .expectExitCode(3)
                        .err())
                .contains("no node in zone typo");
        assertThat(cluster.runCli("node", "maintenance", "--host", "typo", "--end")
                        .expectExitCode(3)
                        .toString())
                .contains("no server in host typo");
        cluster.runCli("node", "can-restart", "--zone", "").expectExitCode(2);
        cluster.runCli("node", "can-restart", "server-2", "--zone", "a").expectExitCode(2);
        cluster.runCli("node", "maintenance", "--end").expectExitCode(2);
        assertThat(cluster.sendGet("server-2", "/v1/can-restart?zone=a&host=b").status())
                .isEqualTo(400);
        assertThat(cluster.sendPost("server-2", "/v1/maintenance", "{\"id\":\"a\",\"zone\":\"\",\"duration_ms\":1}")
                        .status())
                .isEqualTo(400);
    }

    private List<String> listServersInMaintenance() {
        return cluster.getAdmin().getShards().getNodesList().stream()
                .filter(NodeSummary::hasMaintenanceEndTimeUs)
                .map(NodeSummary::getName)
                .toList();
    }
}
