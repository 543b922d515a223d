package io.shardfence.backup.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.backup.RowFile;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.backup.repository.BlobReader;
import io.shardfence.backup.repository.TemporaryBackup;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowSorterTest {
    @TempDir
    Path directory;

    /** The smallest heap gives a run for every few rows, and so two passes of merges. */
    @ParameterizedTest
    @CsvSource({"true, 400", "false, 400", "true, 50000", "false, 100000000"})
    void yieldsEachKeyOnceInRowOrder(boolean lastRowPrevails, long maxHeapBytes) throws Exception {
        Random random = new Random(maxHeapBytes);
        Map<String, String> expectedRows = new HashMap<>();
        List<String> texts = new ArrayList<>();
        for (int fileIndex = 0; fileIndex < 3; fileIndex++) {
            StringBuilder text = new StringBuilder();
            for (int index = 0; index < 10_000; index++) {
                String key = (random.nextInt(4) == 0 ? "{tag}" : "key") + random.nextInt(8_000);
                String value = fileIndex + "-" + index;
                expectedRows.merge(key, value, (earlier, later) -> lastRowPrevails ? later : earlier);
                text.append("{\"key\":\"" + key + "\",\"value\":\"" + value + "\"}\n");
            }
            texts.add(text.toString());
        }

        List<Map.Entry<String, String>> rows = sortTexts(texts, lastRowPrevails, maxHeapBytes);

        assertThat(rows)
                .isEqualTo(expectedRows.entrySet().stream()
                        .sorted(Comparator.comparing(
                                        (Map.Entry<String, String> row) ->
                                                Positions.hashKey(row.getKey().getBytes(UTF_8)),
                                        Long::compareUnsigned)
                                .thenComparing(Map.Entry::getKey))
                        .toList());
    }

    @Test
    void acceptsRowsThatSpanLines() throws Exception {
        String text = IntStream.range(0, 100)
                .mapToObj(index -> "{\n\"key\": \"key" + index + "\",\n\"value\": \"value\"\n}")
                .collect(Collectors.joining("\n"));

        assertThat(sortTexts(List.of(text), false, 400)).hasSize(100);
    }

    @Test
    void namesTheFirstInvalidLineOfTheWholeFile() {
        String row = "{\"key\":\"key\",\"value\":\"value\"}\n";

        assertThatThrownBy(
                        () -> sortTexts(List.of(row, row.repeat(700) + "[]\n" + row.repeat(300) + "[]\n"), false, 400))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("rows-1, line 701:");
    }

    @Test
    void heapLimitCoversTheFilesOfAllThreads() throws IOException {
        try (TemporaryBackup output = new TemporaryBackup(directory)) {
            for (long limitBytes = 4 << 20; limitBytes <= 1 << 30; limitBytes *= 2) {
                assertThat(new RowSorter(output, true, limitBytes).computeMaxHeapBytes())
                        .isBetween(limitBytes / 16, limitBytes);
            }
        }
    }

    private List<Map.Entry<String, String>> sortTexts(List<String> texts, boolean lastRowPrevails, long maxHeapBytes)
            throws IOException, InterruptedException {
        List<RowFile> files = new ArrayList<>();
        try (TemporaryBackup output = new TemporaryBackup(directory)) {
            for (String text : texts) {
                files.add(new RowFile(Files.writeString(directory.resolve("rows-" + files.size()), text)));
            }
            List<BackupRun> runs = new RowSorter(output, lastRowPrevails, maxHeapBytes)
                    .sortFiles(files)
                    .runs();
            assertThat(runs).hasSizeLessThanOrEqualTo(256);
            BackupManifest manifest =
                    output.writeManifest(1, List.of(output.writePart(List.of(ChunkSpace.createRange(0, 1)), runs)));
            List<Map.Entry<String, String>> rows = new ArrayList<>();
            new BackupReader(BlobReader.createUnencrypted(output), manifest)
                    .readPositions(
                            0, -1, (key, value) -> rows.add(Map.entry(key.toStringUtf8(), value.toStringUtf8())));
            return rows;
        } finally {
            for (RowFile file : files) {
                file.close();
            }
        }
    }
}
