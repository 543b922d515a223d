package io.shardfence.shard.copy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableRowLimitTest {
    private static final int FILE_BYTES = 1_000;

    private final TableRowLimit limit = new TableRowLimit();

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "compressible rows, 1000, 250, 100, 4000",
        "incompressible rows, 1000, 1010, 100, 1000",
        "rows that compress beyond the largest ratio, 1000, 10, 100, 6000",
        "a slow export, 1000, 250, 1250, 2000",
        "an export beyond the target duration, 1000, 250, 9000, 1000",
        "a small remainder, 100, 25, 1, 1000"
    })
    void limitFollowsTheLatestTable(
            String description, long rowBytes, long fileBytes, long durationMs, int expectedRowBytes) {
        limit.recordTable(FILE_BYTES, rowBytes, fileBytes, durationMs);

        assertThat(limit.getMaxRowBytes(FILE_BYTES)).as(description).isEqualTo(expectedRowBytes);
    }

    @Test
    void failureRestoresTheInitialLimit() {
        limit.recordTable(FILE_BYTES, 1_000, 250, 100);

        limit.recordFailure();

        assertThat(limit.getMaxRowBytes(FILE_BYTES)).isEqualTo(FILE_BYTES);
    }
}
