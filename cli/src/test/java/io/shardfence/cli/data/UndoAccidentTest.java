package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The procedure "Undo an accident" of the manual. */
@Timeout(600)
class UndoAccidentTest {
    private static final Map<String, String> ROWS = TestRows.createRows(500);

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(2).setChunkCount(16)));

    @TempDir
    Path directory;

    @Test
    void putsBackOnlyTheRowsThatChangedBetweenTwoBackups() throws IOException {
        String repository = "--repository=" + directory.resolve("repository");
        Path output = directory.resolve("undo.jsonl");
        TestRows.writeRows(cluster, ROWS);
        JsonNode before = cluster.runJson(0, "backup", repository);
        TestRows.writeRows(
                cluster, Map.of("key1", "wrong", "{tag}10", "wrong", "created", "wrong", "key3", ROWS.get("key3")));
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            client.delete("key2".getBytes(UTF_8)).join();
        }
        JsonNode after = cluster.runJson(0, "backup", repository);
        TestRows.writeRows(cluster, Map.of("key4", "later"));

        JsonNode exported = cluster.runJson(
                0,
                "export",
                repository,
                "--as-of=" + formatTime(after, -1),
                "--since-backup=" + after.get("backup").asText(),
                "--output=" + output);
        assertThat(exported.get("backup")).isEqualTo(before.get("backup"));
        assertThat(exported.get("row_count").asInt()).isEqualTo(3);
        assertThat(Files.readAllLines(output)).hasSize(4).contains("{\"key\":\"created\",\"deleted\":true}");

        Map<String, String> damagedRows = TestRows.readRows(cluster);
        assertThat(cluster.runJson(2, "import", output.toString()).toString()).contains("--overwrite");
        assertThat(TestRows.readRows(cluster)).isEqualTo(damagedRows);

        Map<String, String> expectedRows = new TreeMap<>(ROWS);
        expectedRows.put("key4", "later");
        // The second run deletes a key that has no row.
        for (int run = 0; run < 2; run++) {
            JsonNode imported = cluster.runJson(0, "import", "--overwrite", output.toString());
            assertThat(imported.get("written_count").asInt()).isEqualTo(3);
            assertThat(imported.get("delete_count").asInt()).isEqualTo(1);
            assertThat(TestRows.readRows(cluster)).isEqualTo(expectedRows);
        }

        assertThat(cluster.runJson(0, "export", repository, "--as-of=" + formatTime(after, 0), "--output=" + output)
                        .get("backup"))
                .isEqualTo(after.get("backup"));
        assertThat(cluster.runJson(3, "restore", repository, "--as-of=" + formatTime(before, -1))
                        .toString())
                .contains("no backup was taken at or before");
        assertThat(cluster.runJson(2, "restore", repository, "--as-of=2027-01-10 14:32")
                        .toString())
                .contains("with its zone");
    }

    @Test
    void refusesATimeAcrossARestoreIntoTheSameCluster() {
        String repository = "--repository=" + directory.resolve("repository");
        String output = "--output=" + directory.resolve("undo.jsonl");
        TestRows.writeRows(cluster, Map.of("key", "correct"));
        JsonNode restored = cluster.runJson(0, "backup", repository);
        TestRows.writeRows(cluster, Map.of("key", "wrong"));
        JsonNode discarded = cluster.runJson(0, "backup", repository);
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            client.delete("key".getBytes(UTF_8)).join();
        }
        cluster.runJson(
                0, "restore", repository, "--backup=" + restored.get("backup").asText());
        JsonNode after = cluster.runJson(0, "backup", repository);
        String base = "--since-backup=" + after.get("backup").asText();

        assertThat(cluster.runJson(3, "export", repository, "--as-of=" + formatTime(after, -1), output)
                        .toString())
                .contains("--backup " + discarded.get("backup").asText());
        assertThat(cluster.runJson(3, "export", repository, "--as-of=" + formatTime(restored, 0), base, output)
                        .toString())
                .contains("two histories");
        cluster.runJson(0, "export", repository, "--as-of=" + formatTime(after, 0), base, output);
    }

    @Test
    void selectsTheSameRowsFromTheClusterAndFromABackup() throws IOException {
        String repository = "--repository=" + directory.resolve("repository");
        Path output = directory.resolve("rows.jsonl");
        Path keysFile = Files.write(directory.resolve("keys"), List.of("key1", "absent", "{tag}20", "key1"));
        TestRows.writeRows(cluster, ROWS);
        cluster.runJson(0, "backup", repository);

        for (String source : List.of(repository, "--timeout=60s")) {
            JsonNode result = cluster.runJson(0, "export", source, "--keys-file=" + keysFile, "--output=" + output);
            assertThat(result.get("missing_count").asInt()).isEqualTo(1);
            assertThat(TestRows.readRowFile(output))
                    .isEqualTo(Map.of("key1", ROWS.get("key1"), "{tag}20", ROWS.get("{tag}20")));
            for (String prefix : List.of("key4", "{tag}1", "{ta")) {
                cluster.runJson(0, "export", source, "--prefix=" + prefix, "--output=" + output);
                Map<String, String> expectedRows = new TreeMap<>(ROWS);
                expectedRows.keySet().removeIf(key -> !key.startsWith(prefix));
                assertThat(TestRows.readRowFile(output)).isNotEmpty().isEqualTo(expectedRows);
            }
        }
    }

    @Test
    void appliesTheDeletesOfAnInputThatIsLargeEnoughForAJob() throws IOException {
        Map<String, String> rows = TestRows.createIncompressibleRows(5_000);
        StringBuilder text = new StringBuilder();
        rows.forEach((key, value) -> text.append("{\"key\":\"" + key + "\",\"value\":\"" + value + "\"}\n"));
        Path input = Files.writeString(directory.resolve("input"), text + "{\"key\":\"key7\",\"deleted\":true}\n");

        assertThat(cluster.runJson(2, "import", input.toString()).toString()).contains("line 5001");
        cluster.runJson(0, "import", "--overwrite", input.toString());

        rows.remove("key7");
        assertThat(TestRows.readRows(cluster)).isEqualTo(rows);
    }

    private static String formatTime(JsonNode backup, long offsetUs) {
        return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(Instant.EPOCH
                .plus(backup.get("time_us").asLong() + offsetUs, ChronoUnit.MICROS)
                .atOffset(ZoneOffset.ofHours(2)));
    }
}
