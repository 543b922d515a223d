package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.backup.BackupSet;
import io.shardfence.api.backup.Restore;
import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.job.RepositoryRestore;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.fixture.DiskCopies;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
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

    private interface CallListener {
        void onCall(String methodName) throws IOException;
    }

    @BeforeEach
    void writeRows() throws IOException {
        disks = new DiskCopies(cluster, directory.resolve("disks"));
        disks.saveDisks();
        TestRows.writeRows(cluster, ROWS);
    }

    @Test
    void restoreOfARepositoryFailsIfOneShardLosesLoadedRows() throws Exception {
        String location = directory.resolve("repository").toString();
        cluster.runJson(0, "backup", "--repository", location);
        disks.restoreDisks();

        try (Repository repository = Repository.open(
                RepositoryAccess.newBuilder().setLocation(location).build())) {
            RestoreSource source = new RepositoryRestore(
                    cluster.getAdmin(),
                    repository,
                    new Catalog(repository).readManifest(null),
                    Duration.ofMinutes(1),
                    false,
                    notice -> {});
            assertThatThrownBy(() -> runRestore(source, methodName -> {
                        if (methodName.equals("loadRows")) {
                            disks.restoreDisk("server-2");
                        }
                    }))
                    .hasMessageStartingWith("retryable: ")
                    .hasMessageContaining("no longer contains an entry");
        }
        assertResumes("--repository=" + location);
    }

    @Test
    void restoreOfSnapshotFilesFailsIfEveryNodeIsRolledBack() throws Exception {
        BackupSet source = createSnapshotFiles();

        assertThatThrownBy(() -> runRestore(source, methodName -> {
                    if (methodName.equals("loadRows")) {
                        disks.restoreDisks();
                    }
                }))
                .hasMessageStartingWith("retryable: ")
                .hasMessageContaining("no longer contains an entry");
        assertResumes(source.getLocation());
    }

    @Test
    void finishIsRefusedIfEveryNodeIsRolledBackAfterTheEntryCheck() throws Exception {
        BackupSet source = createSnapshotFiles();
        AtomicBoolean isLoaded = new AtomicBoolean();

        assertThatThrownBy(() -> runRestore(source, methodName -> {
                    if (methodName.equals("loadRows")) {
                        isLoaded.set(true);
                    } else if (isLoaded.get() && methodName.equals("getDigest")) {
                        // The restore is building its finish command.
                        disks.restoreDisks();
                    }
                }))
                .hasMessageStartingWith("retryable: ")
                .hasMessageContaining("another command has begun, resumed or ended a restore");
        assertResumes(source.getLocation());
    }

    private BackupSet createSnapshotFiles() throws IOException, InterruptedException {
        Path snapshots = directory.resolve("snapshots");
        cluster.runJson(0, "backup", "--output=" + snapshots);
        disks.restoreDisks();
        return BackupSet.verifyDirectory(snapshots);
    }

    /** Copies the disks before the first row. {@code listener} runs after each call of {@code source}. */
    private void runRestore(RestoreSource source, CallListener listener) throws IOException, InterruptedException {
        RestoreSource observed = (RestoreSource) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RestoreSource.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("loadRows")) {
                        disks.saveDisks();
                    }
                    Object result = method.invoke(source, arguments);
                    listener.onCall(method.getName());
                    return result;
                });
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            Restore.restoreBackup(cluster.getAdmin(), client, observed);
        }
    }

    private void assertResumes(String sourceArgument) {
        assertThat(Restores.isUnfinished(cluster.getAdmin().getStatus().getRestore()))
                .isTrue();
        assertThat(cluster.runJson(0, "restore", sourceArgument).get("result").asText())
                .isEqualTo("resumed");
        assertThat(TestRows.readRows(cluster)).isEqualTo(ROWS);
    }
}
