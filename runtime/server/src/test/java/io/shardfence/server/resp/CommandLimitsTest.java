package io.shardfence.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The documented limits of RESP, at their largest values and one above. */
class CommandLimitsTest {
    private static final int MAX_BYTES = 4 << 20;
    private static final int KEY_BYTES = 8;

    private final TestConnection connection = new TestConnection(1, null);

    @ParameterizedTest
    @CsvSource({"4, 0, *4", "4, 1, -EXECABORT", "1024, 0, *1024", "1024, 1, -EXECABORT", "1025, -1000, -EXECABORT"})
    void transactionHas1024CommandsAndFourMib(int rowCount, int extraBytes, String expectedPrefix) {
        List<String> pairs = createPairs(rowCount, MAX_BYTES + extraBytes);
        connection.runCommand("WATCH", pairs.get(0));
        connection.runCommand("MULTI");
        for (int index = 0; index < pairs.size(); index += 2) {
            connection.runCommand("SET", pairs.get(index), pairs.get(index + 1));
        }

        assertThat(connection.runCommand("EXEC")).startsWith(expectedPrefix);
        assertThat(connection.keyspace.rows).hasSize(expectedPrefix.startsWith("-") ? 0 : rowCount);
    }

    @ParameterizedTest
    @CsvSource({"MSET, 1024, 0, +OK", "MSET, 1024, 1, -ERR", "MSET, 1025, 0, -ERR", "MSETNX, 1024, 0, :1"})
    void msetHas1024KeysAndFourMib(String name, int rowCount, int extraBytes, String expectedPrefix) {
        List<String> arguments = createPairs(rowCount, MAX_BYTES - name.length() + extraBytes);
        arguments.add(0, name);

        assertThat(connection.runCommand(arguments.toArray(String[]::new))).startsWith(expectedPrefix);
        assertThat(connection.keyspace.rows).hasSize(expectedPrefix.startsWith("-") ? 0 : rowCount);
    }

    /** Returns alternating keys and values of {@code totalBytes}. */
    private static List<String> createPairs(int rowCount, int totalBytes) {
        List<String> pairs = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            pairs.add("{t}" + (10_000 + index));
            pairs.add("v".repeat(totalBytes / rowCount - KEY_BYTES + (index == 0 ? totalBytes % rowCount : 0)));
        }
        return pairs;
    }
}
