package io.shardfence.cli.data;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class BackupScheduleTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(8)));

    @TempDir
    Path directory;

    @Test
    void repetitionFailsWhileNoScheduledBackupSucceeds() throws Exception {
        Path keyFile = Files.writeString(directory.resolve("key"), "k".repeat(32));
        String[] schedule = {
            "backup",
            "schedule",
            "--repository=" + directory.resolve("repository"),
            "--key-file=" + keyFile,
            "--every=1h",
            "--id=schedule"
        };

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(cluster.runJson(75, schedule).toString()).contains("SHARDFENCE_KEY_FILE");
        }
    }

    @Test
    void serversTakeVerifyAndPruneEncryptedBackupsWithTheirOwnKey() throws Exception {
        String repository = "--repository=" + directory.resolve("repository");
        Path keyFile = Files.writeString(directory.resolve("key"), "k".repeat(32));
        String key = "--key-file=" + keyFile;
        String[] schedule = {"backup", "schedule", repository, key, "--every=2s", "--keep=2"};
        assertThat(cluster.runJson(75, schedule).toString()).contains("SHARDFENCE_KEY_FILE");
        cluster.killNode("server-1");
        cluster.startNodesFromShell("export SHARDFENCE_KEY_FILE='" + keyFile + "'")
                .expectExitCode(0);
        cluster.runJson(0, schedule);

        TestRows.writeRows(cluster, Map.of("payment", "settled"));
        long writeTimeUs = cluster.getAdmin().getStatus().getTimeUs();
        waitUntil(
                "two later backups have been cut",
                () -> cluster.getAdmin().getStatus().getBackupSchedule().getCutTimeUs() > writeTimeUs + 3_000_000);
        waitUntil("a prune has deleted a backup", () -> {
            String job = cluster.getAdmin().getStatus().getBackupSchedule().getPruneJob();
            return !job.isEmpty()
                    && cluster.getAdmin().getJob(job).getResult().getPrune().getDeletedCount() > 0;
        });
        assertThat(cluster.runCli("status").expectExitCode(0).out()).contains("every 2");
        cluster.runJson(0, "backup", "schedule", "--off");
        waitUntil("the jobs have ended", () -> cluster.getAdmin().getStatus().getActiveJobsCount() == 0);

        assertThat(cluster.getAdmin().getStatus().hasBackupSchedule()).isFalse();
        Path output = directory.resolve("rows.jsonl");
        cluster.runJson(0, "export", repository, key, "--output=" + output);
        assertThat(output).hasContent("{\"key\":\"payment\",\"value\":\"settled\"}");
    }
}
