package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.nio.file.Files;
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

    @Test
    void pruneAndMergeLeaveTheRepositoryOfAnotherClusterAlone() throws IOException {
        Path location = directory.resolve("repository");
        Repository.openOrCreate(
                        RepositoryAccess.newBuilder()
                                .setLocation(location.toString())
                                .build(),
                        "production")
                .close();

        assertThat(cluster.runJson(3, "backup", "prune", "--repository=" + location, "--keep=1")
                        .toString())
                .contains("holds the backups of cluster production");
        assertThat(cluster.runJson(3, "backup", "merge", "--repository=" + location)
                        .toString())
                .contains("holds the backups of cluster production");
    }

    /** A path below /proc/self/cwd names another directory on the server, as a missing mount does. */
    @Test
    void pruneWhoseJobHasFailedDeletesNothing() throws IOException {
        Path relativePath = Files.createTempDirectory(Path.of("target"), "repository");
        try {
            for (int count = 0; count < 2; count++) {
                cluster.runJson(0, "backup", "--repository=" + relativePath.toAbsolutePath());
            }
            String[] prune = {"backup", "prune", "--repository=/proc/self/cwd/" + relativePath, "--keep=1", "--id=prune"
            };

            assertThat(cluster.runCli(prune).expectExitCode(75).err()).contains("--local");
            cluster.runJson(0, "abort", "prune");
            assertThat(cluster.runJson(3, prune).toString()).contains("only a new --id repeats it");

            assertThat(relativePath.resolve("backups").toFile().list()).hasSize(2);
        } finally {
            DurableFiles.deleteDirectory(relativePath);
        }
    }
}
