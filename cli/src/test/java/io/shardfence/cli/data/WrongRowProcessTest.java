package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One replica has a flipped or missing row that no block checksum shows. */
class WrongRowProcessTest {
    private static final int ROW_COUNT = 2_000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(layout ->
            layout.setShardCount(2).setChunkCount(2).setInitialShardCount(1).setStopped(true));

    private final Map<String, String> rows = TestRows.createIncompressibleRows(ROW_COUNT);

    @BeforeEach
    void writeRowsToTableFiles() {
        TestRows.writeRows(cluster, rows);
        moveAllRows("first", 1);
    }

    @Test
    void flippedRowIsNeitherServedNorBackedUp() throws IOException {
        String leader = getReplicas().get(0);
        flipRowOnLeader(leader);
        assertThat(TestRows.readRows(cluster)).isEqualTo(rows);
        assertThat(cluster.readLog(leader)).contains("does not match its checksum");
        waitUntilHealthy();

        // Only the third replica can upload the whole shard.
        StoredRows.flipValueBit(cluster, getReplicas().get(1), 1, "key1777");
        waitUntilHealthy();
        flipRowOnLeader(leader);

        assertThat(backUpAndExportRows()).isEqualTo(rows);
    }

    @Test
    void backupHasTheRowThatItsFirstUploaderLacks() throws IOException {
        String leader = getReplicas().get(0);
        StoredRows.deleteRow(cluster, leader, 1, "key1777");
        waitUntilLeading(leader);

        assertThat(backUpAndExportRows()).isEqualTo(rows);

        TestCluster.waitUntil(
                "the uploader is outvoted",
                () -> cluster.getAdmin().getStatus().getScrub().getOutvotedReplicaCount() == 1);
    }

    @Test
    void incrementalBackupHasTheDeleteOfARowThatItsFirstUploaderLacked() throws IOException {
        backUpAndExportRows();
        String leader = getReplicas().get(0);
        StoredRows.deleteRow(cluster, leader, 1, "key1777");
        waitUntilLeading(leader);
        // The leader records no delete, and from then on has the same rows as its followers.
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            client.delete("key1777".getBytes(ISO_8859_1)).join();
        }

        assertThat(backUpAndExportRows()).hasSize(ROW_COUNT - 1).doesNotContainKey("key1777");
    }

    @Test
    void moveWaitsForTheRepairOfAReplicaThatLacksARow() throws IOException {
        // Either follower exports or confirms each file.
        StoredRows.deleteRow(cluster, getReplicas().get(1), 1, "key1777");
        waitUntilLeading(getReplicas().get(0));

        moveAllRows("second", 0);

        assertThat(TestRows.readRows(cluster)).isEqualTo(rows);
        assertThat(cluster.runCli("status").out())
                .contains("a second replica did not confirm: 1", "differed and were rebuilt: 1");
        assertThat(cluster.sendGet(cluster.getAdmin().getStatus().getLeader(), "/metrics")
                        .body())
                .contains("shardfence_copy_mismatches_total 1");
    }

    @Test
    void undecidedRowsAreRefusedUntilTheOperatorImportsThem() throws IOException {
        StoredRows.deleteRow(cluster, getReplicas().get(1), 1, "key1777");
        waitUntilHealthy();
        StoredRows.deleteRow(cluster, getReplicas().get(2), 1, "key1888");
        waitUntilHealthy();

        cluster.runScrub();

        assertThat(cluster.runCli("scrub", "status").out()).contains("cannot be read, moved or backed up");
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            assertThatThrownBy(() -> client.get("key1777".getBytes(ISO_8859_1)).join())
                    .hasMessageContaining("nothing shows which is right");
        }
        CliResult backup = cluster.runCli(
                "backup",
                "--repository",
                cluster.getDirectory().resolve("repository").toString(),
                "--timeout",
                "5s");
        assertThat(backup.expectExitCode(75).err()).contains("replicas that differ");

        Path savedRows = cluster.findLargestFile(getReplicas().get(0), "saved-rows", ".jsonl");
        cluster.runCli("import", "--overwrite", savedRows.toString()).expectExitCode(0);
        TestCluster.waitUntil(
                "the replicas are equal",
                () -> cluster.getAdmin().getStatus().getScrub().getConflictingShardCount() == 0);
        assertThat(TestRows.readRows(cluster)).isEqualTo(rows);
    }

    private Map<String, String> backUpAndExportRows() throws IOException {
        String repository = cluster.getDirectory().resolve("repository").toString();
        Path file = cluster.getDirectory().resolve("rows.jsonl");
        Files.deleteIfExists(file);
        cluster.runJson(0, "backup", "--repository", repository);
        cluster.runJson(0, "export", "--repository", repository, "--output", file.toString());
        return TestRows.readRowFile(file);
    }

    private void flipRowOnLeader(String leader) throws IOException {
        StoredRows.flipValueBit(cluster, leader, 1, "key1888");
        waitUntilLeading(leader);
    }

    private List<String> getReplicas() {
        return cluster.getAdmin().getShards().getShards(1).getReplicasList();
    }

    private void moveAllRows(String job, int shard) {
        cluster.runCli("reshard", "--id", job, "--range", "0%..100%", "--to", Integer.toString(shard))
                .expectExitCode(0);
        cluster.runCli("start").expectExitCode(0);
        TestCluster.waitUntil(
                "the reshard ends", () -> cluster.getAdmin().getStatus().getActiveJobsCount() == 0);
        cluster.runCli("stop").expectExitCode(0);
    }

    private void waitUntilLeading(String node) {
        waitUntilHealthy();
        TestCluster.waitUntil(
                node + " leads",
                () -> cluster.getAdmin().getShards().getShards(1).getLeader().equals(node));
    }

    private void waitUntilHealthy() {
        TestCluster.waitUntil(
                "every replica is usable",
                () -> cluster.getAdmin().checkHealth().getOk()
                        && cluster.getAdmin().getStatus().getScrub().getPendingShardCount() == 0);
    }
}
