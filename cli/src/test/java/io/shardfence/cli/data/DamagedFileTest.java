package io.shardfence.cli.data;

import static io.shardfence.cli.data.TestRows.readRowFile;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.cli.fixture.FaultyDisk;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.ShardSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Flips bytes in the table files of running servers. */
class DamagedFileTest {
    private static final int ROW_COUNT = 2_000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(layout ->
            layout.setShardCount(2).setChunkCount(2).setInitialShardCount(1).setStopped(true));

    @Test
    void readsAndTheScrubFindDamageAndTheReplicasAreRebuilt() throws IOException {
        Map<String, String> rows = writeRowsToTableFiles();
        ShardSummary shard = cluster.getAdmin().getShards().getShards(1);
        String leader = shard.getLeader();

        Path readFile = damageIngestedFile(leader, 50);
        assertThat(TestRows.readRows(cluster)).isEqualTo(rows);
        waitUntilRepaired(leader, readFile);

        String follower = shard.getReplicasList().stream()
                .filter(name -> !name.equals(leader))
                .filter(name ->
                        !name.equals(cluster.getAdmin().getShards().getShards(1).getLeader()))
                .findFirst()
                .orElseThrow();
        cluster.runScrub();
        cluster.killNode(follower);
        Path scrubbedFile = damageIngestedFile(follower, 50);
        cluster.getLocalCluster().startNode(follower);
        cluster.runScrub();
        waitUntilRepaired(follower, scrubbedFile);

        cluster.runScrub();
        assertThat(Stream.of(leader, follower)).allMatch(this::hasFoundDamageOnce);
        assertThat(cluster.runCli("scrub", "status").expectExitCode(0).out()).contains("the oldest pass was");
        assertThat(TestRows.readRows(cluster)).isEqualTo(rows);
    }

    @Test
    void blockThatReturnsEioCostsOneReplicaARebuild() throws Exception {
        Map<String, String> rows = writeRowsToTableFiles();
        FaultyDisk disk = new FaultyDisk(cluster);
        String leader = restartLeaderOn(disk);
        Path file = Collections.min(listIngestedFiles(leader));

        disk.addBadBlock(file, Files.size(file) / 2);

        // On a busy machine another replica can lead for a while, and then no read meets the block.
        TestCluster.waitUntil("a read meets the bad block", () -> {
            assertThat(TestRows.readRows(cluster)).isEqualTo(rows);
            return cluster.readLog(leader).contains("While pread");
        });
        waitUntilRepaired(leader, file);
    }

    @Test
    void leaderWhoseReadsHangHandsOverAndFailsTheHealthCheck() throws Exception {
        Map<String, String> rows = writeRowsToTableFiles();
        FaultyDisk disk = new FaultyDisk(cluster);
        restartLeaderOn(disk);

        disk.hangReads();

        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            assertThat(client.get("key7".getBytes(ISO_8859_1)).join())
                    .contains(rows.get("key7").getBytes(ISO_8859_1));
        }
        assertThat(cluster.getAdmin().checkHealth().getOk()).isFalse();
    }

    /** Returns the preferred leader of shard 1, once it leads again. */
    private String restartLeaderOn(FaultyDisk disk) throws Exception {
        String leader = cluster.getAdmin().getShards().getShards(1).getReplicas(0);
        cluster.killNode(leader);
        disk.startNodes().expectExitCode(0);
        TestCluster.waitUntil(
                leader + " leads again",
                () -> cluster.getAdmin().checkHealth().getOk()
                        && cluster.getAdmin()
                                .getShards()
                                .getShards(1)
                                .getLeader()
                                .equals(leader));
        return leader;
    }

    @Test
    void salvageSavesTheUnionOfThreeDamagedReplicasAndNamesWhatAllHaveLost() throws IOException {
        // The backup precedes the table files, whose blocks it would leave in a cache.
        TestRows.writeRows(cluster, TestRows.createIncompressibleRows(ROW_COUNT));
        String repository = cluster.getDirectory().resolve("repository").toString();
        cluster.runJson(0, "backup", "--repository", repository);
        Map<String, String> rows = writeRowsToTableFiles();
        List<String> servers = cluster.getAdmin().getShards().getShards(1).getReplicasList();
        for (int index = 0; index < servers.size(); index++) {
            damageIngestedFile(servers.get(index), 20 + 10 * index);
        }
        cluster.runCli("scrub", "start").expectExitCode(0);
        TestCluster.waitUntil(
                "all are damaged",
                () -> cluster.getAdmin().getStatus().getScrub().getDamagedReplicaCount() == 3);
        assertThat(cluster.runCli("status").out()).contains("no undamaged replica", "salvage --shard 1");

        Path wholeFile = cluster.getDirectory().resolve("whole.jsonl");
        cluster.runJson(0, "salvage", "--shard", "1", "--output", wholeFile.toString());
        assertThat(readRowFile(wholeFile)).isEqualTo(rows);

        for (String server : servers) {
            // The restart empties the block cache.
            cluster.killNode(server);
            damageIngestedFile(server, 70);
            cluster.getLocalCluster().startNode(server);
        }
        Path partialFile = cluster.getDirectory().resolve("partial.jsonl");
        JsonNode lostRanges = cluster.runJson(3, "salvage", "--shard", "1", "--output", partialFile.toString())
                .get("lost_ranges");
        assertThat(lostRanges).hasSize(1);
        Path lostFile = cluster.getDirectory().resolve("lost.jsonl");
        cluster.runJson(
                0,
                "export",
                "--repository",
                repository,
                "--range",
                lostRanges.get(0).asText(),
                "--output",
                lostFile.toString());
        Map<String, String> recoveredRows = new HashMap<>(readRowFile(lostFile));
        recoveredRows.putAll(readRowFile(partialFile));
        assertThat(recoveredRows.size()).isEqualTo(rows.size());
        assertThat(recoveredRows).isEqualTo(rows);
        String[] bounds = lostRanges.get(0).asText().split("\\.\\.", -1);
        rows.keySet().removeIf(key -> {
            String position = Positions.formatHex(Positions.hashKey(key.getBytes(ISO_8859_1)));
            return bounds[0].compareTo(position) < 0 && position.compareTo(bounds[1]) <= 0;
        });
        assertThat(readRowFile(partialFile))
                .hasSizeBetween(ROW_COUNT - 10, ROW_COUNT - 1)
                .isEqualTo(rows);
    }

    @Test
    void importRestoresTheRowThatOnlyAnOutvotedReplicaHad() throws IOException {
        Map<String, String> rows = writeRowsToTableFiles();
        List<String> servers = cluster.getAdmin().getShards().getShards(1).getReplicasList();
        deleteRowSilently(servers.get(1), "key7");
        deleteRowSilently(servers.get(2), "key7");

        cluster.runScrub();

        TestCluster.waitUntil(
                "every replica has saved its rows",
                () -> cluster.getAdmin().getStatus().getScrub().getSavedFilesCount() == 3);
        assertThat(TestRows.readRows(cluster)).hasSize(ROW_COUNT - 1);
        String prefix = servers.get(0) + ":";
        String savedFile = cluster.runCli("status")
                .out()
                .lines()
                .map(String::strip)
                .filter(line -> line.startsWith(prefix))
                .findFirst()
                .orElseThrow()
                .substring(prefix.length());
        cluster.runCli("import", savedFile).expectExitCode(0);
        assertThat(TestRows.readRows(cluster)).isEqualTo(rows);
    }

    private void deleteRowSilently(String node, String key) throws IOException {
        StoredRows.deleteRow(cluster, node, 1, key);
        TestCluster.waitUntil(
                "every replica is usable",
                () -> cluster.getAdmin().checkHealth().getOk());
    }

    private Map<String, String> writeRowsToTableFiles() {
        Map<String, String> rows = TestRows.createIncompressibleRows(ROW_COUNT);
        TestRows.writeRows(cluster, rows);
        // A reshard puts the rows into table files of their own, and leaves no block in a cache.
        cluster.runCli("reshard", "--id", "job", "--range", "0%..100%", "--to", "1")
                .expectExitCode(0);
        cluster.runCli("start").expectExitCode(0);
        TestCluster.waitUntil(
                "the reshard ends", () -> cluster.getAdmin().getStatus().getActiveJobsCount() == 0);
        return rows;
    }

    private void waitUntilRepaired(String node, Path damagedFile) {
        TestCluster.waitUntil("the damaged file is deleted", () -> !Files.exists(damagedFile));
        TestCluster.waitUntil(
                "every replica is usable", () -> cluster.getAdmin().getStatus().getProblemCount() == 0);
        assertThat(hasFoundDamageOnce(node)).isTrue();
    }

    private boolean hasFoundDamageOnce(String node) {
        return cluster.sendGet(node, "/metrics").body().contains("\nshardfence_found_damaged_replicas_total 1");
    }

    private Path damageIngestedFile(String node, int offsetPercent) throws IOException {
        TestCluster.waitUntil(
                "a file is ingested", () -> !listIngestedFiles(node).isEmpty());
        Path path = Collections.min(listIngestedFiles(node));
        FaultyDisk.flipByte(path, Files.size(path) * offsetPercent / 100);
        return path;
    }

    private List<Path> listIngestedFiles(String node) throws IOException {
        List<Path> paths = new ArrayList<>();
        try (Stream<Path> files =
                Files.list(cluster.getDirectory().resolve("data").resolve(node).resolve("state"))) {
            for (Path path :
                    files.filter(file -> file.toString().endsWith(".sst")).toList()) {
                try {
                    // Part of the name of a property, whose prefix is compressed away.
                    if (Files.readString(path, ISO_8859_1).contains("ternal_sst_file")) {
                        paths.add(path);
                    }
                } catch (NoSuchFileException e) {
                    // A compaction has replaced it.
                }
            }
        }
        return paths;
    }
}
