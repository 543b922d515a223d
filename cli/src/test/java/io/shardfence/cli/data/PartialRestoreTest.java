package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.job.LoadJobs;
import io.shardfence.backup.job.SnapshotRestore;
import io.shardfence.cli.fixture.DiskCopies;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.protocol.Restores;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** One of two shards has committed its table files when the command of a restore ends and every node is killed. */
@Timeout(600)
class PartialRestoreTest {
    private static final Map<String, String> ROWS = TestRows.createRows(200);

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 2, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(2)));

    @TempDir
    Path directory;

    @BeforeEach
    void loadOneShard() throws Exception {
        DiskCopies emptyDisks = new DiskCopies(cluster, directory.resolve("disks"));
        emptyDisks.saveDisks();
        TestRows.writeRows(cluster, ROWS);
        cluster.runJson(0, "backup", "--output=" + getSnapshotDirectory());
        emptyDisks.restoreDisks();
        LoadJobs jobs = RestoreSources.createJobs(cluster, job -> {
            TestCluster.waitUntil(
                    "one shard is loaded", () -> job.pollJob().getProgress().getChunksDone() == 1);
            throw new IllegalStateException("interrupted");
        });
        try (SnapshotRestore snapshots = RestoreSources.openSnapshots(jobs, getSnapshotDirectory())) {
            RestoreSource source = RestoreSources.runBeforeLoad(snapshots, () -> cluster.killNode("server-1"));
            assertThatThrownBy(() -> RestoreSources.restoreBackup(cluster, source))
                    .hasMessage("interrupted");
        }
        cluster.getLocalCluster().killNodes();
        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);
    }

    @Test
    void loadedRowsStayFencedUntilAnAbandonAndTheRestoreResumes() {
        assertThat(readServedRows()).isEmpty();

        cluster.runJson(0, "restore", "--abandon");

        Map<String, String> servedRows = readServedRows();
        assertThat(servedRows).isNotEmpty().hasSizeLessThan(ROWS.size());
        assertThat(ROWS).containsAllEntriesOf(servedRows);
        assertThat(cluster.runJson(0, "restore", getSnapshotDirectory().toString())
                        .get("result")
                        .asText())
                .isEqualTo("resumed");
        assertThat(TestRows.readRows(cluster)).isEqualTo(ROWS);
    }

    @Test
    void discardDeletesTheLoadedRowsAndTheNextRestoreLoadsThemAgain() {
        cluster.runJson(0, "restore", "--discard");

        assertThat(TestRows.readRows(cluster)).isEmpty();
        cluster.runJson(0, "restore", getSnapshotDirectory().toString());
        assertThat(TestRows.readRows(cluster)).isEqualTo(ROWS);
    }

    /** Every key of {@link #ROWS} must have a value, or be refused with the error that names the restore. */
    private Map<String, String> readServedRows() {
        Map<String, String> servedRows = new TreeMap<>();
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            for (String key : ROWS.keySet()) {
                try {
                    servedRows.put(
                            key,
                            new String(client.get(key.getBytes(UTF_8)).join().orElseThrow(), UTF_8));
                } catch (CompletionException e) {
                    assertThat(e).hasMessageContaining(Restores.UNFINISHED_REASON);
                }
            }
        }
        return servedRows;
    }

    private Path getSnapshotDirectory() {
        return directory.resolve("snapshots");
    }
}
