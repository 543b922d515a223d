package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.Watch;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.job.FileImport;
import io.shardfence.backup.job.LoadJobs;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Imports that are large enough for table files. */
@Timeout(600)
class ImportJobTest {
    /** About 20 MB. */
    private static final Map<String, String> ROWS = TestRows.createIncompressibleRows(5_000);

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(2).setChunkCount(16)));

    @TempDir
    Path directory;

    @Test
    void keepsExistingRowsAndReachesTheNextIncrementalBackup() throws IOException {
        Map<String, String> existingRows = Map.of("key1", "existing", "other", "existing");
        TestRows.writeRows(cluster, existingRows);
        String repository = "--repository=" + directory.resolve("repository");
        cluster.runJson(0, "backup", repository);

        JsonNode result = cluster.runJson(
                0, "import", writeFile("first", ROWS), writeFile("second", Map.of("key2", "repeated", "added", "row")));

        Map<String, String> expectedRows = new TreeMap<>(ROWS);
        expectedRows.putAll(existingRows);
        expectedRows.put("added", "row");
        assertThat(result.get("written_count").asInt()).isEqualTo(ROWS.size());
        assertThat(result.get("skipped_count").asInt()).isEqualTo(2);
        assertThat(countImportJobs()).isEqualTo(1);
        assertThat(TestRows.readRows(cluster)).isEqualTo(expectedRows);
        assertThat(cluster.runJson(0, "backup", repository).get("incremental").asBoolean())
                .isTrue();
        Path exported = directory.resolve("exported");
        cluster.runJson(0, "export", repository, "--output=" + exported);
        assertThat(TestRows.readRowFile(exported)).isEqualTo(expectedRows);
    }

    @Test
    void mergesIntoChunksThatHaveManyRowsAndFailsTheirWatches() throws IOException {
        Map<String, String> existingRows = new TreeMap<>();
        IntStream.range(4_500, 5_500).forEach(index -> existingRows.put("key" + index, "existing".repeat(200)));
        TestRows.writeRows(cluster, existingRows);

        // A merge keeps the storage id of its chunks, so only the count of the load's changes can fail this watch.
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            Watch watch = client.watch("key4500".getBytes(UTF_8)).join();
            cluster.runJson(
                    0,
                    "import",
                    "--overwrite",
                    writeFile("first", ROWS),
                    writeFile("second", Map.of("key2", "repeated")));
            assertThat(client.setIfUnchanged(watch, "stale".getBytes(UTF_8)).join())
                    .isFalse();
        }

        Map<String, String> expectedRows = new TreeMap<>(existingRows);
        expectedRows.putAll(ROWS);
        expectedRows.put("key2", "repeated");
        assertThat(countImportJobs()).isEqualTo(1);
        assertThat(TestRows.readRows(cluster)).isEqualTo(expectedRows);
    }

    @Test
    void waitsForTheJobOfAKilledImport() throws Exception {
        List<String> killedJobIds = new ArrayList<>();
        LoadJobs killedJobs = new LoadJobs(cluster.getAdmin(), Duration.ofMinutes(2), job -> {
            killedJobIds.add(job.getId());
            throw new InterruptedException();
        });
        ClusterFile clusterFile = cluster.getLocalCluster().getClusterFile();
        Path rows = Path.of(writeFile("rows", ROWS));
        assertThatThrownBy(() -> new FileImport(killedJobs, true, directory, 1 << 30, notice -> {})
                        .importFiles(clusterFile, List.of(rows)))
                .isInstanceOf(InterruptedException.class);
        Map<String, String> newerRows = new TreeMap<>(ROWS);
        newerRows.replaceAll((key, value) -> "newer" + value);

        new FileImport(RestoreSources.createJobs(cluster), true, directory, 1 << 30, notice -> {
                    assertThat(notice).startsWith("waiting for the end of job " + killedJobIds.get(0));
                    cluster.runJson(0, "abort", killedJobIds.get(0));
                })
                .importFiles(clusterFile, List.of(Path.of(writeFile("newer", newerRows))));

        assertThat(cluster.getAdmin().getStatus().getActiveJobsList()).isEmpty();
        assertThat(TestRows.readRows(cluster)).isEqualTo(newerRows);
    }

    @Test
    void namesAnInvalidLineAndWritesNothing() throws IOException {
        String path = writeFile("rows", ROWS);
        Files.writeString(Path.of(path), "{\"key\":\"without value\"}\n", StandardOpenOption.APPEND);

        assertThat(cluster.runJson(2, "import", path).toString()).contains("line " + (ROWS.size() + 1));
        assertThat(TestRows.readRows(cluster)).isEmpty();
    }

    private long countImportJobs() {
        return cluster.runJson(0, "jobs").findValuesAsText("kind").stream()
                .filter("import"::equals)
                .count();
    }

    private String writeFile(String name, Map<String, String> rows) throws IOException {
        return TestRows.writeRowFile(directory.resolve(name), rows);
    }
}
