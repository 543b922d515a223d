package io.shardfence.server.migration;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs this version's processes on the files of release 0.2.0. */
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
