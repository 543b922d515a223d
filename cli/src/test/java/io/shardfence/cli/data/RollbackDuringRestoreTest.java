package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.job.LoadJobs;
import io.shardfence.backup.job.RepositoryRestore;
import io.shardfence.backup.job.SnapshotRestore;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.fixture.DiskCopies;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Disks return to a copy that has the fence of the running restore, and none of its rows. */
@Timeout(600)
class RollbackDuringRestoreTest {
    private static final Map<String, String> ROWS = TestRows.createRows(200);

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 2, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(2)));

    @TempDir
    Path directory;

    private DiskCopies disks;

    @BeforeEach
    void writeRows() throws IOException {
        disks = new DiskCopies(cluster, directory.resolve("disks"));
        disks.saveDisks();
        TestRows.writeRows(cluster, ROWS);
    }

    @Test
    void shardThatLosesItsLoadedRowsLoadsThemAgainBeforeTheRestoreEnds() throws Exception {
        String location = directory.resolve("repository").toString();
        cluster.runJson(0, "backup", "--repository", location);
        disks.restoreDisks();

        try (Repository repository = Repository.open(
                RepositoryAccess.newBuilder().setLocation(location).build())) {
            LoadJobs jobs = createJobs(() -> disks.restoreDisk("server-2"));
            runRestore(new RepositoryRestore(
                    jobs, repository, new Catalog(repository).readManifest(null), false, notice -> {}));
        }

        assertThat(TestRows.readRows(cluster)).isEqualTo(ROWS);
    }

    @Test
    void restoreFailsIfEveryNodeIsRolledBack() throws Exception {
        String location = directory.resolve("repository").toString();
        cluster.runJson(0, "backup", "--repository", location);
        disks.restoreDisks();

        try (Repository repository = Repository.open(
                RepositoryAccess.newBuilder().setLocation(location).build())) {
            RestoreSource source = new RepositoryRestore(
                    createJobs(disks::restoreDisks),
                    repository,
                    new Catalog(repository).readManifest(null),
                    false,
                    notice -> {});
            assertThatThrownBy(() -> runRestore(source)).hasMessageStartingWith("retryable: ");
        }
        assertResumes("--repository=" + location);
    }

    @Test
    void restoreOfSnapshotFilesFailsIfEveryNodeIsRolledBackAfterItsCommit() throws Exception {
        Path snapshots = directory.resolve("snapshots");
        cluster.runJson(0, "backup", "--output=" + snapshots);
        disks.restoreDisks();
        LoadJobs jobs = RestoreSources.createJobs(cluster, job -> {
            TestCluster.waitUntil("the job has committed", () -> job.pollJob().hasResult());
            disks.restoreDisks();
        });

        try (SnapshotRestore source = RestoreSources.openSnapshots(jobs, snapshots)) {
            assertThatThrownBy(() -> RestoreSources.restoreBackup(
                            cluster, RestoreSources.runBeforeLoad(source, disks::saveDisks)))
                    .hasMessageStartingWith("retryable: ");
        }
        assertResumes(snapshots.toString());
    }

    /** {@code rollback} runs when the shard of server-2 has reported that it is loaded, while the other one is down. */
    private LoadJobs createJobs(RestoreSources.Step rollback) {
        return RestoreSources.createJobs(cluster, job -> {
            TestCluster.waitUntil(
                    "one shard is loaded", () -> job.pollJob().getProgress().getChunksDone() == 1);
            rollback.run();
        });
    }

    /** Copies the disks before the first row. */
    private void runRestore(RestoreSource source) throws IOException, InterruptedException {
        RestoreSources.restoreBackup(cluster, RestoreSources.runBeforeLoad(source, () -> {
            disks.saveDisks();
            cluster.killNode("server-1");
        }));
    }

    private void assertResumes(String sourceArgument) {
        assertThat(Restores.isUnfinished(cluster.getAdmin().getStatus().getRestore()))
                .isTrue();
        assertThat(cluster.runJson(0, "restore", sourceArgument).get("result").asText())
                .isEqualTo("resumed");
        assertThat(TestRows.readRows(cluster)).isEqualTo(ROWS);
    }
}
