package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class HealthCommandsTest {
    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(2).setChunkCount(8));

    @Test
    void exitCodesAndRoutesFollowTheReplicasAtOnce() throws Exception {
        List<String> servers = listNames(NodeEntry.Role.SERVER);
        cluster.runCli("node", "can-restart", servers.get(0), "--wait").expectExitCode(0);
        TestCluster.waitUntil("health", () -> cluster.runCli("health").exitCode() == 0);
        assertThat(cluster.sendGet(servers.get(0), "/v1/health").status()).isEqualTo(200);
        assertThat(cluster.runCli("node", "can-restart", "typo", "--wait")
                        .expectExitCode(3)
                        .err())
                .contains("no node typo");

        cluster.signalNode(servers.get(1), "STOP");

        assertThat(cluster.runCli("node", "can-restart", servers.get(0))
                        .expectExitCode(3)
                        .out())
                .contains("Not safe to restart", servers.get(1));
        assertThat(cluster.runJson(3, "health").at("/problems/0/reason").asText())
                .contains(servers.get(1));
        assertThat(cluster.sendGet(servers.get(0), "/v1/nodes/" + servers.get(0) + "/can-restart")
                        .status())
                .isEqualTo(409);
        cluster.runCli("node", "can-restart", servers.get(0), "--wait", "--timeout", "1s")
                .expectExitCode(3);
        cluster.runCli("node", "can-restart", servers.get(1), "--wait").expectExitCode(0);

        cluster.killNode(servers.get(2));
        TestCluster.waitUntil(
                "status puts the outage first",
                () -> cluster.runCli("status").out().startsWith("Health:   unavailable: 2 of 2 shards"));
        assertThat(cluster.runCli("status").out()).contains("Balanced: no");

        listNames(NodeEntry.Role.COORDINATOR).forEach(cluster::killNode);
        assertThat(cluster.runCli("health", "--timeout", "1s").expectExitCode(3).out())
                .contains("the coordinators did not answer");
    }

    @Test
    void routerStaysReadyWithoutCoordinatorsButNotWhenItIsCutOff() throws Exception {
        TestCluster.waitUntil(
                "health", () -> cluster.runCli("health", "--strict").exitCode() == 0);
        assertThat(cluster.sendGet("server-1", "/ready").status()).isEqualTo(200);

        for (String coordinator : listNames(NodeEntry.Role.COORDINATOR)) {
            cluster.pauseNode(coordinator);
        }
        Awaitility.await("the router stays ready")
                .during(Duration.ofSeconds(6))
                .atMost(Duration.ofMinutes(2))
                .until(() -> cluster.sendGet("server-1", "/ready").status() == 200);

        cluster.pauseNode("server-2");
        cluster.pauseNode("server-3");
        TestCluster.waitUntil(
                "the router is not ready",
                () -> cluster.sendGet("server-1", "/ready").status() == 503);
        assertThat(cluster.sendGet("server-1", "/health").status()).isEqualTo(200);

        cluster.signalNode("server-2", "CONT");
        TestCluster.waitUntil(
                "the router is ready again",
                () -> cluster.sendGet("server-1", "/ready").status() == 200);
    }

    private List<String> listNames(NodeEntry.Role role) {
        return cluster.getLocalCluster().getClusterFile().getNodes(role).stream()
                .map(NodeEntry::name)
                .toList();
    }
}
