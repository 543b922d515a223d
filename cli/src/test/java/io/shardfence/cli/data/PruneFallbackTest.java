package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class PruneFallbackTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(1).setReplicaCount(1).setChunkCount(8)));

    @TempDir
    Path directory;

    @Test
    void pruneRunsWithoutTheCoordinatorsOnlyIfItIsLocal() {
        String repository = "--repository=" + directory.resolve("repository");
        cluster.runJson(0, "backup", repository);
        cluster.runJson(0, "backup", repository);
        cluster.runJson(3, "abort", "aborted");
        cluster.killNode("coordinator-1");

        cluster.runJson(75, "backup", "prune", repository, "--keep=1", "--timeout=2s", "--id=aborted");
        cluster.runJson(75, "backup", "prune", repository, "--keep=1", "--timeout=2s");
        assertThat(directory.resolve("repository/backups").toFile().list()).hasSize(2);

        assertThat(cluster.runJson(0, "backup", "prune", repository, "--keep=1", "--local")
                        .get("deleted"))
                .hasSize(1);
    }
}
