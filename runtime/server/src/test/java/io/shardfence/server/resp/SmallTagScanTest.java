package io.shardfence.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SmallTagScanTest {
    private final TestConnection connection = new TestConnection(1, null);

    /** A shard returns one row a page if the values are large. Only a cursor with a handle can expire. */
    @ParameterizedTest
    @CsvSource({"1000, {t}*, false", "1000, *, false", "1001, {t}*, true", "1001, *, true"})
    void onlyATagOfOverAThousandKeysGetsAHandle(int keyCount, String pattern, boolean expectsHandle) {
        for (int index = 0; index < keyCount; index++) {
            connection.keyspace.addRow("{t}" + index);
        }
        connection.keyspace.maxPageRowCount = 1;

        List<String> lines =
                connection.runCommand("SCAN", "0", "MATCH", pattern).lines().toList();
        // Without a tag in the pattern, the first call may stop before the tag.
        if (lines.get(3).equals("*0")) {
            lines = connection
                    .runCommand("SCAN", lines.get(2), "MATCH", pattern)
                    .lines()
                    .toList();
        }

        assertThat(lines.get(3)).isEqualTo("*1000");
        assertThat(ScannedKeys.hasHandle(Long.parseLong(lines.get(2)))).isEqualTo(expectsHandle);
    }
}
