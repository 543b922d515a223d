package io.shardfence.bench.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowFilesTest {
    private List<String> lines;
    private int rowCount;

    @BeforeEach
    void writeRows(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("rows.jsonl");
        rowCount = RowFiles.writeRows(file, 100_000).rowCount();
        lines = new ArrayList<>(Files.readAllLines(file));
    }

    @Test
    void acceptsTheWrittenRows() throws IOException {
        assertThat(lines).hasSize(rowCount);
        assertThat(countMismatches()).isZero();
    }

    @Test
    void countsMissingRepeatedAndWrongRows() throws IOException {
        lines.remove(7);
        lines.add(lines.get(0));
        lines.set(3, lines.get(3).replace("pay_", "pax_"));
        assertThat(countMismatches()).isEqualTo(3);
    }

    @Test
    void countsRowsThatMissedAnUpdateOrADelete() throws IOException {
        assertThat(RowChange.NIGHT.createValue(50)).isEmpty();
        assertThat(countMismatches(RowChange.NIGHT)).isEqualTo((rowCount + 49) / 50);
    }

    @Test
    void countsARowThatTwoExportsHave() {
        List<InputStream> exports = List.of(openExport(lines.subList(0, 11)), openExport(lines.subList(10, rowCount)));
        assertThat(RowFiles.countMismatches(exports, rowCount, List.of())).isEqualTo(1);
    }

    private long countMismatches(RowChange... changes) {
        return RowFiles.countMismatches(List.of(openExport(lines)), rowCount, List.of(changes));
    }

    private static InputStream openExport(List<String> exportLines) {
        return new ByteArrayInputStream(String.join("\n", exportLines).getBytes(UTF_8));
    }
}
