package io.shardfence.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.bench.machine.MachineProbe;
import io.shardfence.bench.machine.SamplerServer;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a small form of the dense workload twice on one cluster of real processes. */
class DenseIntegrationTest {
    private static final String MOVING_PHASES = """
            --set=phases=[
              {name: stopped, balancer: false, duration: 1s},
              {name: rebalance, renew_imbalance: true, until_balanced: true, stop_interval: 1s},
              {name: reshard, reshard_back: true, duration: 0s, observation: 0.5s}]""";

    @Test
    void measuresMovesAndLaterFindsLostRow(@TempDir Path directory) {
        LocalCluster cluster = LocalCluster.startCluster(
                directory,
                LocalClusterOptions.DEFAULT.withLayout(layout -> layout.setShardCount(2)
                        .setChunkCount(8)
                        .setInitialShardCount(1)
                        .setStopped(true)));
        ClusterFile file = cluster.getClusterFile();
        try (AdminClient admin = AdminClient.connect(file);
                ShardfenceClient client = ShardfenceClient.connect(cluster.getClusterFilePath());
                SamplerServer sampler = new SamplerServer(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        new MachineProbe(file, admin, file.getNodes(NodeEntry.Role.SERVER)))) {
            JsonNode report = runDense(cluster, sampler, 0, MOVING_PHASES);
            assertThat(report.at("/figures/rows_verified").asInt()).isEqualTo(4_096);
            for (JsonNode figures : List.of(report.at("/phases/1/figures"), report.at("/phases/2/figures"))) {
                assertThat(figures.get("committed_mib").asDouble()).isPositive();
                assertThat(figures.get("max_resident_mib").asDouble()).isPositive();
                assertThat(figures.fieldNames())
                        .toIterable()
                        .contains("recipient_share_of_limit", "recipient_cpu_s_per_gib", "write_p99_over_stopped");
            }

            assertThat(client.delete("row0:4000".getBytes(UTF_8)).join()).isTrue();
            report = runDense(cluster, sampler, 1, "--set=phases=[{name: idle, write_rate: 0, duration: 0s}]");
            assertThat(report.at("/figures/rows_preloaded").asInt()).isZero();
            assertThat(report.at("/check/promises/3").toString()).contains("key 4000 ");
        } finally {
            cluster.deleteCluster();
        }
    }

    private static JsonNode runDense(LocalCluster cluster, SamplerServer sampler, int expectedExitCode, String phases) {
        return BenchIntegrationTest.runCommand(
                expectedExitCode,
                new BenchCommand(),
                "--workload=dense",
                "--cluster=" + cluster.getClusterFilePath(),
                "--sampler-port=" + sampler.getPort(),
                "--write-rate=100",
                "--set=data.rows_mib=4",
                "--set=phase_defaults.lead_in=0s",
                phases);
    }
}
