package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * The coordinator and shard 0 return with unmarked volumes from before a move to shard 1, so both shards claim its chunks. Each shard has two
 * replicas, because a sole replica serves nothing beside coordinators that have lost entries.
 */
@Timeout(600)
class ContradictingShardsTest {
    private static final List<String> RESTORED_NODES = List.of("coordinator-1", "server-1", "server-2");

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 4, null, layout -> layout.setShardCount(2).setReplicaCount(2).setChunkCount(4)));

    @Test
    void exportFailsAndSalvageSavesOnlyTheNewerRows(@TempDir Path volumes, @TempDir Path outputDirectory)
            throws IOException, InterruptedException {
        // The restored disks must have the initial chunks, so the balancer may not move any before they are copied.
        cluster.runJson(0, "stop");
        Map<String, String> rows = TestRows.createRows(50);
        TestRows.writeRows(cluster, rows.keySet().stream().collect(Collectors.toMap(key -> key, key -> "older")));
        for (String node : RESTORED_NODES) {
            cluster.pauseNode(node);
            PathUtils.copyDirectory(cluster.getDataDirectory(node), volumes.resolve(node));
            cluster.signalNode(node, "CONT");
        }
        TestRows.writeRows(cluster, rows);
        cluster.runJson(0, "start");
        cluster.runJson(0, "reshard", "--range", "0%..100%", "--to", "1", "--wait");
        cluster.runJson(0, "stop", "--wait-cleanup");
        RESTORED_NODES.forEach(cluster::killNode);
        for (String node : RESTORED_NODES) {
            PathUtils.deleteDirectory(cluster.getDataDirectory(node));
            PathUtils.copyDirectory(volumes.resolve(node), cluster.getDataDirectory(node));
            cluster.getLocalCluster().startNode(node);
        }
        TestCluster.waitUntil("the rollback is logged, and shard 0 is suspended", () -> {
            String status = cluster.runCli("status").out();
            return status.contains("recover --coordinators") && status.contains("to confirm its chunks");
        });
        Path output = outputDirectory.resolve("rows.jsonl");

        // The export exits 75 only if the coordinator, too, does not answer within the timeout.
        CliResult export = Stream.iterate(5, timeoutSeconds -> 2 * timeoutSeconds)
                .limit(4)
                .map(timeoutSeconds ->
                        cluster.runCli("export", "--output=" + output, "--timeout=" + timeoutSeconds + "s"))
                .filter(result -> result.exitCode() != 75)
                .findFirst()
                .orElseThrow();
        assertThat(export.expectExitCode(3).err())
                .contains("the coordinators have lost entries", "recover --coordinators");
        assertThat(outputDirectory).isEmptyDirectory();
        assertThat(cluster.runJson(3, "salvage", "--shard=1", "--output", output.toString())
                        .toString())
                .contains("the chunks that the shard itself claims");
        assertThat(TestRows.readRowFile(output)).isEqualTo(rows);

        Path donorOutput = outputDirectory.resolve("donor.jsonl");
        assertThat(cluster.runJson(3, "salvage", "--shard=0", "--output", donorOutput.toString())
                        .get("outdated_ranges"))
                .hasToString("[\"0000000000000000..8000000000000000\"]");
        assertThat(TestRows.readRowFile(donorOutput)).isEmpty();
        assertThat(TestRows.readRowFile(outputDirectory.resolve("donor.jsonl.outdated"))
                        .values())
                .containsOnly("older");
    }
}
