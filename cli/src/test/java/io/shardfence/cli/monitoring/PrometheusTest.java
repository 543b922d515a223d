package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.JsonValues;
import io.shardfence.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The alerts of a real Prometheus, while a cluster with credentials fails step by step. */
class PrometheusTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            3, 5, null, layout -> layout.setShardCount(3).setChunkCount(12)));

    @Test
    void alertsFollowTheOutages() throws Exception {
        try (PrometheusServer prometheus = new PrometheusServer(cluster.restartWithCredentials())) {
            waitForAlerts(prometheus, "BackupOverdue");
            cluster.runCli(
                            "backup",
                            "--unencrypted",
                            "--repository",
                            cluster.getDirectory().resolve("repository").toString())
                    .expectExitCode(0);
            waitForAlerts(prometheus);
            checkMetricsAndDashboard(prometheus);

            cluster.runCli("balancer", "set", "--repair-timeout", "2s").expectExitCode(0);
            cluster.killNode("server-5");
            waitForAlerts(prometheus, "CommitWitnessesMissing", "NodeDown");
            // A rule that fails keeps its last alerts. ScrapeFailing once did so whenever several coordinators reported
            // a dead node.
            assertThat(prometheus.listRuleErrors()).isEmpty();
            TestCluster.waitUntil(
                    "the repair ends", () -> cluster.runCli("health").exitCode() == 0);
            assertThat(cluster.runCli("health", "--strict").expectExitCode(3).out())
                    .contains("server-5 is down", "no commit witnesses in shard 0");
            assertThat(cluster.runCli("status").out()).contains("Warning:  no commit witnesses in shard 0");

            cluster.killNode("coordinator-2");
            cluster.killNode("coordinator-3");
            waitForAlerts(prometheus, "NoCoordinatorLeader", "ScrapeFailing");

            List.of("server-2", "server-3", "server-4").forEach(cluster::killNode);
            waitForAlerts(prometheus, "NoCoordinatorLeader", "RouterNotReady", "ScrapeFailing", "ShardUnavailable");
            assertThat(prometheus.runQuery("count(up)").get(0).at("/value/1").asInt())
                    .isEqualTo(8);

            cluster.getLocalCluster().killNodes();
            waitForAlerts(prometheus, "ClusterUnreachable");
        }
    }

    private void checkMetricsAndDashboard(PrometheusServer prometheus) throws Exception {
        cluster.runCli("stop", "--id", "hold").expectExitCode(0);
        cluster.runCli("drain", "1", "--id", "drain").expectExitCode(0);
        String dashboard = Files.readString(PrometheusServer.MANUAL_DIRECTORY.resolve("grafana-dashboard.json"));
        String rules = Files.readString(PrometheusServer.MANUAL_DIRECTORY.resolve("alerts.yaml"));
        for (String metric : Pattern.compile("shardfence_\\w+")
                .matcher(rules + dashboard)
                .results()
                .map(MatchResult::group)
                .toList()) {
            TestCluster.waitUntil(
                    "a sample of " + metric, () -> !prometheus.runQuery(metric).isEmpty());
        }
        for (JsonNode expression : JsonValues.parseValue(dashboard).findValues("expr")) {
            String query = expression.asText().replace("$job", "shardfence").replace("$__rate_interval", "1m");
            TestCluster.waitUntil(
                    "a result of " + query, () -> !prometheus.runQuery(query).isEmpty());
        }
        cluster.runCli("abort", "drain").expectExitCode(0);
        cluster.runCli("start", "--stop-id", "hold").expectExitCode(0);
    }

    private static void waitForAlerts(PrometheusServer prometheus, String... names) {
        Awaitility.await()
                .atMost(Duration.ofMinutes(2))
                .untilAsserted(() -> assertThat(prometheus.listFiringAlerts()).containsExactly(names));
    }
}
