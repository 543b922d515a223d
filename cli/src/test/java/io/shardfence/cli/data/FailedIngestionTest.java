package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.FaultyDisk;
import io.shardfence.cli.fixture.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Fails the manifest's sync within an ingestion, on a server that has the only replicas. */
class FailedIngestionTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1,
            1,
            null,
            layout -> layout.setShardCount(2)
                    .setChunkCount(2)
                    .setInitialShardCount(1)
                    .setReplicaCount(1)
                    .setStopped(true)));

    @Test
    void storeOpensWithEveryRowAfterTheFailedSync() throws Exception {
        Map<String, String> rows = TestRows.createIncompressibleRows(2_000);
        TestRows.writeRows(cluster, rows);
        String server = cluster.getFirstServer().name();
        FaultyDisk disk = new FaultyDisk(cluster);
        disk.failIngestionSync();
        cluster.killNode(server);
        disk.startNodes().expectExitCode(0);

        cluster.runCli("reshard", "--id", "job", "--range", "0%..100%", "--to", "1")
                .expectExitCode(0);
        cluster.runCli("start").expectExitCode(0);
        TestCluster.waitUntil(
                "the server exits",
                () -> cluster.getLocalCluster().getNode(server).process() == null);
        cluster.getLocalCluster().startNode(server);

        TestCluster.waitUntil(
                "the reshard ends", () -> cluster.getAdmin().getStatus().getActiveJobsCount() == 0);
        assertThat(cluster.readLog(server)).contains("which a failed ingestion deleted");
        assertThat(TestRows.readRows(cluster)).isEqualTo(rows);
    }
}
