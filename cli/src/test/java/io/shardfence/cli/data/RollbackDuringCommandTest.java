package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.backup.ClusterExport;
import io.shardfence.api.backup.EntryCheck;
import io.shardfence.api.backup.RowSelection;
import io.shardfence.api.backup.SnapshotDownload;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.api.salvage.CheckedReplicaReader;
import io.shardfence.cli.fixture.DiskCopies;
import io.shardfence.cli.fixture.FaultyDisk;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Every disk returns to a copy that was taken while the command ran, which changes neither the history id nor the audit log. */
@Timeout(600)
class RollbackDuringCommandTest {
    private static final LocalClusterOptions OPTIONS = new LocalClusterOptions(
            1, 2, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(2));
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final RowSelection ALL_ROWS = RowSelection.selectPositions(0, -1);

    @RegisterExtension
    final TestCluster cluster = new TestCluster(OPTIONS);

    @TempDir
    Path directory;

    private DiskCopies disks;

    @BeforeEach
    void createDiskCopies() {
        disks = new DiskCopies(cluster, directory.resolve("disks"));
    }

    @Test
    void writesAreConfirmedAfterARestartButNotAfterARollback() throws Exception {
        try (ShardfenceClient client = connectClient()) {
            EntryCheck check = new EntryCheck(client);
            writeRows(client, "early");
            disks.saveDisks();
            check.run();
            writeRows(client, "late");

            disks.restoreDisks();
            // The logs reach the lost indexes again.
            for (int round = 0; round < 3; round++) {
                writeRows(client, "new");
            }

            assertThatThrownBy(check::run).hasMessageContaining("no longer contains an entry");
        }
    }

    @Test
    void exportFailsIfAShardIsRolledBackBeforeItsFirstRead() throws Exception {
        Map<Boolean, List<String>> keysByHalf = TestRows.createRows(5_000).keySet().stream()
                .collect(Collectors.partitioningBy(key -> Positions.hashKey(key.getBytes(UTF_8)) >= 0));
        TestRows.writeRows(cluster, keysByHalf.get(true).stream().collect(Collectors.toMap(key -> key, key -> "kept")));
        disks.saveDisks();
        TestRows.writeRows(cluster, Map.of(keysByHalf.get(false).get(0), "lost"));
        AtomicBoolean isRestored = new AtomicBoolean();

        try (ShardfenceClient client = connectClient()) {
            assertThatThrownBy(() -> new ClusterExport(client, 2, TIMEOUT).readRows(ALL_ROWS, (key, value) -> {
                        if (!isRestored.getAndSet(true)) {
                            assertThatCode(disks::restoreDisks).doesNotThrowAnyException();
                        }
                    }))
                    .hasMessageContaining("no longer contains an entry");
        }
    }

    @Test
    void salvageFailsOnceTheReplicaHasAnotherEntryAtItsIndex() throws Exception {
        disks.saveDisks();
        Topology topology = cluster.getAdmin().getTopology();
        try (ShardfenceClient client = connectClient()) {
            CheckedReplicaReader reader = new CheckedReplicaReader(request ->
                    client.salvageRows(topology, 0, topology.getShards(0).getReplicas(0), request));
            writeRows(client, "lost");
            reader.readPage(SalvageRows.getDefaultInstance()).join();

            disks.restoreDisks();
            for (int round = 0; round < 3; round++) {
                writeRows(client, "new");
            }

            assertThatThrownBy(reader.readPage(SalvageRows.getDefaultInstance())::join)
                    .hasMessageContaining("no longer contains entry");
        }
    }

    @Test
    void exportOfAllRowsNeedsEveryShardAndOfOneRowOnlyItsOwner() throws Exception {
        TestRows.writeRows(cluster, Map.of("key", "value"));
        cluster.runJson(0, "reshard", "--range", "0%..100%", "--to", "0", "--wait");
        cluster.runJson(0, "stop", "--wait-cleanup");
        cluster.killNode(cluster.getAdmin().getShards().getShards(1).getLeader());
        Path output = directory.resolve("rows.jsonl");

        assertThat(cluster.runJson(75, "export", "--output=" + output, "--timeout=10s")
                        .toString())
                .contains("the shards [1]");
        assertThat(output).doesNotExist();

        assertThat(cluster.runJson(0, "export", "--key=key", "--output=" + output)
                        .get("silent_shards"))
                .map(JsonNode::asInt)
                .containsExactly(1);
        assertThat(TestRows.readRowFile(output)).containsOnlyKeys("key");
    }

    @Test
    void snapshotOfLostWritesGetsNoFile() throws IOException {
        cluster.runJson(0, "stop");
        disks.saveDisks();
        Path output = directory.resolve("snapshots/0.snapshot");
        try (ShardfenceClient client = connectClient()) {
            writeRows(client, "lost");
            EntryCheck check = new EntryCheck(client);

            assertThatThrownBy(() -> SnapshotDownload.downloadSnapshot(client, 0, output, () -> {
                        assertThatCode(disks::restoreDisks).doesNotThrowAnyException();
                        check.run();
                    }))
                    .hasMessageContaining("no longer contains an entry");
        }
        assertThat(output.getParent()).isEmptyDirectory();
    }

    @Test
    void snapshotCommandFailsAfterARollbackDuringItsDownload() throws Exception {
        cluster.runJson(0, "stop");
        disks.saveDisks();
        try (ShardfenceClient client = connectClient()) {
            writeRows(client, "lost");
        }
        Path output = directory.resolve("snapshots/0.snapshot");
        Path log = directory.resolve("snapshot.log");
        FaultyDisk disk = new FaultyDisk(cluster);
        disk.hangPartialWrites();

        Process command = disk.startCommand(
                ProcessBuilder.Redirect.to(log.toFile()),
                "snapshot",
                "--shard=0",
                "--output=" + output,
                "--timeout=5m");
        try {
            TestCluster.waitUntil("the first write to the file", () -> disk.hasBlockedWrite() || !command.isAlive());
            assertThat(disk.hasBlockedWrite()).as(Files.readString(log)).isTrue();
            disks.restoreDisks();
            disk.resumePartialWrites();

            assertThat(command.waitFor()).isEqualTo(75);
        } finally {
            command.destroyForcibly();
        }
        assertThat(log).content().contains("no longer contains an entry");
        assertThat(output.getParent()).isEmptyDirectory();
    }

    @Test
    void verifyRefusesTheSnapshotsOfTwoUsesOfAStopId() throws IOException {
        Path snapshots = directory.resolve("snapshots");
        disks.saveDisks();
        cluster.runJson(0, "stop", "--id=tonight");
        for (int shard = 0; shard < 2; shard++) {
            cluster.runJson(0, "snapshot", "--shard=" + shard, "--output=" + snapshots.resolve(shard + ".snapshot"));
        }
        assertThat(cluster.runJson(0, "verify", snapshots.toString(), "--stop-id=tonight")
                        .get("history_id")
                        .asText())
                .isEqualTo(cluster.getAdmin().getStatus().getHistoryId());

        disks.restoreDisks();
        cluster.runJson(0, "stop", "--id=tonight");
        cluster.runJson(0, "snapshot", "--shard=0", "--output=" + snapshots.resolve("0.snapshot"));

        assertThat(cluster.runJson(3, "verify", snapshots.toString(), "--stop-id=tonight")
                        .toString())
                .contains("is from another backup");
    }

    private ShardfenceClient connectClient() {
        return ShardfenceClient.connect(cluster.getLocalCluster().getClusterFile(), TIMEOUT);
    }

    /** Writes one at a time, so that each row has an entry of its own. */
    private static void writeRows(ShardfenceClient client, String value) {
        for (int index = 0; index < 20; index++) {
            client.set(("key" + index).getBytes(UTF_8), value.getBytes(UTF_8)).join();
        }
    }
}
