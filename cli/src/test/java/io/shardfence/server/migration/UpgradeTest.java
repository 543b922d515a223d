package io.shardfence.server.migration;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.Job;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs this version's processes on the files of earlier releases. */
class UpgradeTest {
    @TempDir
    Path directory;

    @Test
    void aKilledClusterKeepsEveryAcknowledgedRowAndCommitsItsReshard() throws IOException {
        ClusterFile file = ReleasedCluster.extractFiles(directory);
        // Format 1 differs only in what its log entries cannot contain.
        Path identity = directory.resolve("data/server-1/identity.properties");
        Files.writeString(identity, Files.readString(identity).replace("format_version=2", "format_version=1"));
        LocalCluster cluster = LocalCluster.startCluster(directory, LocalClusterOptions.DEFAULT);
        try {
            checkRows(file.path(), "rows.tsv");
            runCli("balancer", "set", "--server-rate", "unlimited");
            waitUntil("the reshard commits", () -> runCli("jobs", "unfinished").contains("unfinished: committed"));
            checkRows(file.path(), "rows.tsv");

            // The donors' byte samples decide which chunks a copy reads.
            runCli("reshard", "--range", "0%..100%", "--to", "1", "--wait");
            checkRows(file.path(), "rows.tsv");
            runCli("node", "can-restart", "server-2", "--wait");
            cluster.getNode("server-2").process().destroy();
            checkRows(file.path(), "rows.tsv");
        } finally {
            cluster.killNodes();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterKilledBetweenTableFilesKeepsEveryRowOnEveryReplica(boolean losesUnappliedFile) throws IOException {
        ClusterFile file = ReleasedCluster.extractFiles("format-3-moves.zip", directory);
        assertThat(listTableFiles("server-3")).hasSize(2);
        if (losesUnappliedFile) {
            Files.delete(listTableFiles("server-3")[0].toPath());
        }
        LocalCluster cluster = LocalCluster.startCluster(directory, LocalClusterOptions.DEFAULT);
        try (AdminClient admin = AdminClient.connect(file.path())) {
            runCli("job", "throttle", "unfinished", "--rate", "unlimited");
            waitUntil("the reshard commits", () -> runCli("jobs", "unfinished").contains("unfinished: committed"));
            checkRows(file.path(), "rows.tsv");
            runCli("scrub", "start");
            waitUntil(
                    "the replicas are compared",
                    () -> admin.getStatus().getScrub().getPendingShardCount() == 0);
            runCli("node", "can-restart", "server-1", "--wait");

            for (String server : List.of("server-1", "server-2", "server-3")) {
                waitUntil(server + " has deleted its table files", () -> listTableFiles(server).length == 0);
                assertThat(Files.readString(cluster.getNode(server).logFile()).contains("rebuilds group"))
                        .as("%s took a snapshot", server)
                        .isEqualTo(losesUnappliedFile && server.equals("server-3"));
            }
        } finally {
            cluster.killNodes();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format-4-moves.zip",
                "format-5-moves.zip",
                "format-6-moves.zip",
                "format-7-moves.zip",
                "format-8-moves.zip"
            })
    void aClusterKilledWithMovesInFlightKeepsEveryRowAndGoesOnMoving(String archiveName) throws IOException {
        ClusterFile file = ReleasedCluster.extractFiles(archiveName, directory);
        Instant upgradeTime = Instant.now();
        LocalCluster cluster = LocalCluster.startCluster(directory, LocalClusterOptions.DEFAULT);
        try (AdminClient admin = AdminClient.connect(file.path())) {
            checkRows(file.path(), "rows.tsv");
            // The throttled job needs about ten more seconds, so on a slow machine it has committed by now.
            assertThat(admin.getJob("unfinished").getBytesPerSecond()).isEqualTo(100 << 10);
            waitUntil("the reshard commits", () -> runCli("jobs", "unfinished").contains("unfinished: committed"));
            Job job = admin.getJob("unfinished");
            assertThat(Instant.EPOCH.plus(job.getEndTimeUs(), ChronoUnit.MICROS))
                    .as("the commit, which the throttle delays")
                    .isAfter(upgradeTime.plusSeconds(5));
            runCli("step-down");
            runCli("reshard", "--range", "25%..75%", "--to", "0", "--wait");
            runCli("scrub", "start");
            waitUntil(
                    "the replicas are compared",
                    () -> admin.getStatus().getScrub().getPendingShardCount() == 0);
            runCli("node", "can-restart", "server-1", "--wait");
            cluster.getNode("server-1").process().destroy();

            checkRows(file.path(), "rows.tsv");
            for (NodeEntry node : file.nodes()) {
                assertThat(file.getDataDirectory(node).resolve("diverged")).doesNotExist();
                assertThat(file.getDataDirectory(node).resolve("damaged")).doesNotExist();
            }
        } finally {
            cluster.killNodes();
        }
    }

    @Nested
    class Backups {
        @RegisterExtension
        final TestCluster cluster = new TestCluster(LocalClusterOptions.DEFAULT);

        @Test
        void aBackupIsRestored() throws IOException {
            ReleasedCluster.extractFiles(directory);
            cluster.runCli("restore", directory.resolve("backup").toString()).expectExitCode(0);
            checkRows(cluster.getLocalCluster().getClusterFilePath(), "backup-rows.tsv");
        }

        @Test
        void snapshotFilesOfVersion2AreRestored() throws IOException {
            ReleasedCluster.extractArchive("backups-0.7.0.zip", directory);
            cluster.runCli("restore", directory.resolve("snapshots").toString()).expectExitCode(0);
            checkRows(cluster.getLocalCluster().getClusterFilePath(), "rows.tsv");
        }

        @Test
        void anIncrementalBackupOfAnEncryptedRepositoryIsRestored() throws IOException {
            ReleasedCluster.extractArchive("backups-0.7.0.zip", directory);
            String repository = directory.resolve("repository").toString();
            String keyFile = directory.resolve("backup.key").toString();
            cluster.runCli("restore", "--repository", repository, "--key-file", keyFile)
                    .expectExitCode(0);
            checkRows(cluster.getLocalCluster().getClusterFilePath(), "rows.tsv");
        }
    }

    private File[] listTableFiles(String server) {
        return directory.resolve("data/" + server + "/state/tables").toFile().listFiles();
    }

    private String runCli(String... arguments) {
        Stream<String> clusterOption =
                Stream.of("--cluster", directory.resolve("cluster.yaml").toString());
        return Cli.runCommand(Stream.concat(Stream.of(arguments), clusterOption).toArray(String[]::new))
                .expectExitCode(0)
                .out();
    }

    private void checkRows(Path clusterFile, String rowsFile) throws IOException {
        List<String> lines = Files.readAllLines(directory.resolve(rowsFile));
        assertThat(lines).hasSizeGreaterThanOrEqualTo(1_000);
        try (ShardfenceClient client = ShardfenceClient.connect(ClusterFile.load(clusterFile), Duration.ofMinutes(1))) {
            for (String line : lines) {
                String[] row = line.split("\t", -1);
                assertThat(client.get(row[0].getBytes(UTF_8)).join().map(value -> new String(value, UTF_8)))
                        .as(row[0])
                        .isEqualTo(Optional.of(row[1]).filter(value -> !value.isEmpty()));
            }
        }
    }
}
