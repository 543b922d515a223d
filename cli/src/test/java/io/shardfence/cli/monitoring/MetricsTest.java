package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MetricsTest {
    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(2).setChunkCount(8));

    @Test
    void labelsHoldsAndJobs() throws Exception {
        cluster.runCli("stop", "--id", "quote\"d", "--hold", "nightly").expectExitCode(0);
        cluster.getAdmin().drain("empty-1", 1);
        String leaderText = scrapeLeader();

        assertThat(leaderText)
                .contains("shardfence_hold_age_seconds{acknowledged=\"true\",hold=\"nightly\",stop_id=\"quote\\\"d\"}")
                .contains("shardfence_job_remaining_chunks{job_id=\"empty-1\",kind=\"drain\",state=\"paused\"} 4");
    }

    @Test
    void deadServerLeavesNoSpareReplica() throws Exception {
        TestCluster.waitUntil("a spare replica", () -> scrapeLeader().contains("spare_replicas{group=\"shard 0\"} 1"));
        cluster.killNode(getServerName());

        TestCluster.waitUntil("no spare replica", () -> scrapeLeader().contains("spare_replicas{group=\"shard 0\"} 0"));
        // The coordinator waits up to 2 s for a relayed heartbeat to expire.
        String deadServerSample = "shardfence_node_alive{node=\"" + getServerName() + "\"} 0";
        Awaitility.await("a dead server")
                .atMost(Duration.ofSeconds(5))
                .until(() -> scrapeLeader().contains(deadServerSample));
    }

    @Test
    void everyCoordinatorExportsTheClusterMetrics() throws Exception {
        List<NodeEntry> coordinators =
                cluster.getLocalCluster().getClusterFile().getNodes(NodeEntry.Role.COORDINATOR);

        assertThat(coordinators).hasSizeGreaterThan(1);
        for (NodeEntry coordinator : coordinators) {
            TestCluster.waitUntil(
                    "the cluster metrics of " + coordinator.name(),
                    () -> cluster.sendGet(coordinator.name(), "/metrics").body().contains("shardfence_spare_replicas"));
        }
    }

    private String scrapeLeader() {
        return cluster.sendGet(cluster.getAdmin().getStatus().getLeader(), "/metrics")
                .body();
    }

    private String getServerName() {
        return cluster.getFirstServer().name();
    }
}
