package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators have disks from before a move. Only a shard with a leader can tell them, which makes them reject every stop. */
@Timeout(600)
class SalvageAfterRollbackTest {
    private static final List<String> COORDINATORS = List.of("coordinator-1", "coordinator-2", "coordinator-3");

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            COORDINATORS.size(),
            2,
            null,
            layout -> layout.setShardCount(2).setReplicaCount(2).setChunkCount(4)));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recipientSavesTheRowsOfTheLostMove(boolean isRollbackLogged, @TempDir Path directory) throws IOException {
        Map<String, String> rows = TestRows.createRows(50);
        TestRows.writeRows(cluster, rows);
        cluster.getLocalCluster().killNodes();
        for (String node : COORDINATORS) {
            PathUtils.copyDirectory(cluster.getDataDirectory(node), directory.resolve(node));
        }
        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);
        cluster.runJson(0, "reshard", "--range", "0%..100%", "--to", "1", "--wait");
        cluster.runJson(0, "stop", "--wait-cleanup");
        // These writes tell the follower that the move is committed.
        TestRows.writeRows(cluster, rows);

        if (!isRollbackLogged) {
            cluster.killNode("server-2");
        }
        COORDINATORS.forEach(cluster::killNode);
        for (String node : COORDINATORS) {
            PathUtils.deleteDirectory(cluster.getDataDirectory(node));
            PathUtils.copyDirectory(directory.resolve(node), cluster.getDataDirectory(node));
        }
        COORDINATORS.forEach(cluster.getLocalCluster()::startNode);
        if (isRollbackLogged) {
            TestCluster.waitUntil(
                    "the rollback is logged",
                    () -> cluster.runCli("status").out().contains("recover --coordinators"));
        }
        Path output = directory.resolve("rows.jsonl");
        JsonNode result = cluster.runJson(3, "salvage", "--shard=1", "--output", output.toString());

        assertThat(TestRows.readRowFile(output)).isEqualTo(rows);
        assertThat(result.toString()).contains("the chunks that the shard itself claims");
    }
}
