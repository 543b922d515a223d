package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.FaultyDisk;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowList;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class BatchedRestoreTest {
    @RegisterExtension
    final TestCluster source = createCluster(2);

    @RegisterExtension
    final TestCluster target = createCluster(5);

    @Test
    void restoresRowsOfEverySizeIntoOtherShardsWithFewOperations(@TempDir Path directory) {
        Map<String, String> rows = TestRows.createRows(8_000);
        rows.put("", "empty key");
        rows.put("largest", "v".repeat(Limits.MAX_VALUE_BYTES));
        TestRows.writeRows(source, rows);
        source.runJson(0, "backup", "--output", directory.toString());

        target.runJson(0, "restore", directory.toString());

        assertThat(target.sendGet(target.getFirstServer().name(), "/metrics").body())
                .as("fewer than 100 operations")
                .containsPattern("shardfence_operations_total\\{result=\"ok\"} \\d{1,2}\\b");
        try (ShardfenceClient client =
                ShardfenceClient.connect(target.getLocalCluster().getClusterFilePath())) {
            ByteString batch = RowList.newBuilder()
                    .addRows(Row.getDefaultInstance())
                    .build()
                    .toByteString();
            assertThat(client.execute(OperationKind.OPERATION_KIND_REPLACE, ByteString.EMPTY, batch)
                            .join()
                            .status())
                    .as("a batch of release 0.6.2")
                    .isEqualTo(DataResult.Status.INVALID);
        }
        assertThat(TestRows.readRows(target)).isEqualTo(rows);
    }

    /** The first job cannot end, because the server's large syncs hang. The second one replaces it while every sync takes 500 ms. */
    @Test
    void killedRestoreResumesOnAServerThatCannotKeepUp(@TempDir Path directory) throws Exception {
        Map<String, String> rows = TestRows.createIncompressibleRows(3_000);
        TestRows.writeRows(source, rows);
        source.runJson(0, "backup", "--output", directory.toString());
        FaultyDisk disk = new FaultyDisk(target);
        target.killNode("server-1");
        disk.startNodes().expectExitCode(0);
        disk.hangLargeSyncs();
        Process restore = new ProcessBuilder(
                        Cli.writeExecutable(target.getDirectory().resolve("bin"))
                                .toString(),
                        "restore",
                        directory.toString(),
                        "--cluster",
                        target.getLocalCluster().getClusterFilePath().toString())
                .start();
        try {
            TestCluster.waitUntil(
                    "the job has begun", () -> target.getAdmin().getStatus().getActiveJobsCount() > 0);
        } finally {
            restore.destroyForcibly().waitFor();
        }
        assertThat(Restores.isUnfinished(target.getAdmin().getStatus().getRestore()))
                .isTrue();
        disk.slowSyncs();

        target.runJson(0, "restore", directory.toString());

        assertThat(TestRows.readRows(target)).isEqualTo(rows);
    }

    @Test
    void serverLoadsARepositoryAfterItsCoordinatorWasReplaced(@TempDir Path directory) {
        Map<String, String> rows = TestRows.createRows(100);
        TestRows.writeRows(source, rows);
        source.runJson(0, "backup", "--repository", directory.toString());
        target.runJson(0, "node", "add", "coordinator-2", "--role", "coordinator");
        target.getLocalCluster().startNode("coordinator-2");
        target.runJson(0, "node", "remove", "coordinator-1", "--wait");
        target.killNode("coordinator-1");

        target.runJson(0, "restore", "--repository", directory.toString());

        assertThat(TestRows.readRows(target)).isEqualTo(rows);
    }

    private static TestCluster createCluster(int shardCount) {
        return new TestCluster(new LocalClusterOptions(
                1, 1, null, layout -> layout.setShardCount(shardCount).setReplicaCount(1)));
    }
}
