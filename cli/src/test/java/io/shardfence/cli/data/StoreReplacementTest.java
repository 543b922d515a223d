package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.FaultyDisk;
import io.shardfence.cli.fixture.TestCluster;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the files that all replicas of a node share. */
class StoreReplacementTest {
    private static final int ROW_COUNT = 200;
    private static final int FIRST_RECORD_OFFSET = 16 << 10;
    private static final int SLOT_END_FIELD_OFFSET = 16;
    private static final int TRUNCATED_SEGMENT_BYTES = 10_000;

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(2).setChunkCount(2).setStopped(true));

    private final Map<String, String> rows = TestRows.createIncompressibleRows(ROW_COUNT);

    @ParameterizedTest
    @ValueSource(strings = {"server-2", "coordinator-2"})
    void nodeWithAnUnreadableLogRebuildsItself(String node) throws Exception {
        TestRows.writeRows(cluster, rows);
        waitUntilHealthy();
        cluster.killNode(node);
        FaultyDisk disk = new FaultyDisk(cluster);
        disk.addBadBlock(cluster.findLargestFile(node, "log", ".log"), FIRST_RECORD_OFFSET);

        disk.startNodes().expectExitCode(0);

        waitForLogLine(node, "because each of its groups has an intact replica");
        assertThat(cluster.getDataDirectory(node).resolve("damaged")).doesNotExist();
        assertAllReplicasAreWhole();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unreadablePageOfAnInterruptedCommitLosesNoRow(boolean hasLargeBlocks) throws Exception {
        TestRows.writeRows(cluster, rows);
        waitUntilHealthy();
        cluster.killNode("server-2");
        Path segment = cluster.findLargestFile("server-2", "log", ".log");
        int syncedOffset = FIRST_RECORD_OFFSET
                + ByteBuffer.wrap(Files.readAllBytes(segment)).getInt(SLOT_END_FIELD_OFFSET);
        FaultyDisk disk = new FaultyDisk(cluster);
        int blockBytes = FaultyDisk.LARGE_BLOCK_BYTES;
        disk.addBadBlock(segment, hasLargeBlocks ? (syncedOffset / blockBytes + 1) * blockBytes : syncedOffset);
        if (hasLargeBlocks) {
            disk.reportLargeBlocks();
        }
        disk.repairBlocksOnWrite();

        disk.startNodes().expectExitCode(0);

        assertAllReplicasAreWhole();
        assertThat(segment).content(ISO_8859_1).contains(rows.get("key7"));
    }

    @Test
    void damagedLogIsKeptUntilAPeerHasTheRows() throws Exception {
        // If server-2 won an election just before its kill, its log could be the longest, and its group would wait.
        TestCluster.waitUntil(
                "server-2 leads shard 1",
                () -> cluster.getAdmin().getShards().getShards(1).getLeader().equals("server-2"));
        TestRows.writeRows(cluster, rows);
        waitUntilHealthy();
        List.of("server-2", "server-1", "server-3").forEach(cluster::killNode);
        Path segment = cluster.findLargestFile("server-2", "log", ".log");
        FaultyDisk.flipByte(segment, FIRST_RECORD_OFFSET);

        cluster.getLocalCluster().startNode("server-2");

        TestCluster.waitUntil(
                "server-2 waits for its peers",
                () -> cluster.getAdmin().getStatus().getWaitingGroupsCount() == 2);
        Path keptSegment =
                cluster.getDataDirectory("server-2").resolve("damaged/log").resolve(segment.getFileName());
        assertThat(keptSegment).content(ISO_8859_1).contains(rows.get("key7"));
        List.of("server-1", "server-3").forEach(cluster.getLocalCluster()::startNode);
        TestCluster.waitUntil("the damaged log is deleted", () -> !Files.exists(keptSegment));
        assertAllReplicasAreWhole();
    }

    @Test
    void truncatedLogBesideKilledPeersWaitsForTrustAndLosesNoRow() throws Exception {
        TestRows.writeRows(cluster, rows);
        waitUntilHealthy();
        List<String> servers = List.of("server-1", "server-2", "server-3");
        servers.forEach(cluster::killNode);
        Path segment = cluster.findLargestFile("server-2", "log", ".log");
        try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            channel.truncate(FIRST_RECORD_OFFSET + TRUNCATED_SEGMENT_BYTES);
        }

        servers.forEach(cluster.getLocalCluster()::startNode);

        TestCluster.waitUntil(
                "both replicas of server-2 wait for their damaged log",
                () -> cluster.getAdmin().getStatus().getWaitingGroupsList().stream()
                                .filter(group -> group.getRemedy().contains("may hold later entries"))
                                .count()
                        == 2);
        // It is refused while a peer is silent, as on a loaded machine.
        TestCluster.waitUntil(
                "the disks are trusted",
                () -> cluster.runCli("recover", "--trust-disks").exitCode() == 0);
        assertAllReplicasAreWhole();
    }

    @Test
    void recoverRefusesToDropTheWritesInDamagedStoresWhichReturnOnceReadable() throws Exception {
        waitUntilHealthy();
        cluster.killNode("server-3");
        TestRows.writeRows(cluster, rows);
        TestRows.writeRows(cluster, rows);
        List<String> damagedNodes = List.of("server-1", "server-2");
        damagedNodes.forEach(cluster::killNode);
        for (String node : damagedNodes) {
            FaultyDisk.flipByte(cluster.findLargestFile(node, "log", ".log"), FIRST_RECORD_OFFSET);
        }
        List.of("server-1", "server-2", "server-3").forEach(cluster.getLocalCluster()::startNode);
        TestCluster.waitUntil(
                "every replica names the entries in damaged/",
                () -> cluster.getAdmin().getStatus().getWaitingGroupsList().stream()
                                .filter(group -> group.getRemedy().contains("They hold committed entry"))
                                .count()
                        == 6);

        cluster.runCli("recover", "--trust-disks").expectExitCode(3);

        for (String node : damagedNodes) {
            FaultyDisk.flipByte(cluster.findLargestFile(node, "damaged/log", ".log"), FIRST_RECORD_OFFSET);
        }
        assertAllReplicasAreWhole();
    }

    @Test
    void badBlockAheadOfTheLogDoesNotBlockIt() throws Exception {
        FaultyDisk disk = new FaultyDisk(cluster);
        cluster.killNode("server-2");
        disk.startNodes().expectExitCode(0);
        waitUntilHealthy();
        Path segment = cluster.findLargestFile("server-2", "log", ".log");
        disk.addBadBlock(segment, Files.size(segment) - 1);

        TestRows.writeRows(cluster, rows);

        waitForLogLine("server-2", "the log is writable again");
        assertAllReplicasAreWhole();
    }

    @Test
    void storeWithDamageInLevel0IsReplacedOnlyOnceBothPeersAreIntact() throws Exception {
        TestRows.writeRows(cluster, rows);
        TestCluster.waitUntil(
                "the rows are flushed",
                () -> Files.size(cluster.findLargestFile("server-2", "state", ".sst")) > 200_000);
        // RocksDB reads each new file back, which leaves its blocks in the cache, where no damage of the file shows.
        cluster.killNode("server-2");
        cluster.getLocalCluster().startNode("server-2");
        waitUntilHealthy();
        TestCluster.waitUntil(
                "server-2 leads shard 1",
                () -> cluster.getAdmin().getShards().getShards(1).getLeader().equals("server-2"));
        Path table = cluster.findLargestFile("server-2", "state", ".sst");
        // The second half of the file has the rows of shard 1, which this server leads.
        FaultyDisk.flipByte(table, Files.size(table) * 3 / 4);
        cluster.signalNode("server-3", "STOP");

        assertThat(TestRows.readRows(cluster)).isEqualTo(rows);

        waitForLogLine("server-2", "a table file that all replicas share is damaged");
        TestRows.writeRows(cluster, rows);
        assertThat(cluster.readLog("server-2")).doesNotContain("restarts");
        cluster.signalNode("server-3", "CONT");
        waitForLogLine("server-2", "discards its damaged stores and restarts");
        assertAllReplicasAreWhole();
        TestCluster.waitUntil(
                "server-2 counts the replacement",
                () -> cluster.sendGet("server-2", "/metrics")
                        .body()
                        .contains("\nshardfence_found_damaged_replicas_total 1"));
    }

    private void assertAllReplicasAreWhole() {
        waitUntilHealthy();
        cluster.runScrub();
        assertThat(cluster.getAdmin().getStatus().getScrub().getProblemsList()).isEmpty();
        assertThat(cluster.getAdmin().getStatus().getScrub().getOutvotedReplicaCount())
                .isZero();
        assertThat(TestRows.readRows(cluster)).isEqualTo(rows);
    }

    private void waitUntilHealthy() {
        TestCluster.waitUntil(
                "every replica is usable",
                () -> cluster.getAdmin().checkHealth().getOk());
    }

    private void waitForLogLine(String node, String text) {
        TestCluster.waitUntil(
                node + " logs: " + text, () -> cluster.readLog(node).contains(text));
    }
}
