package io.shardfence.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard loses the snapshot on which a RANGE continues. */
class RangeRestartTest {
    private final TestConnection connection = new TestConnection(1, null);

    @BeforeEach
    void addRows() {
        for (int index = 0; index < 5; index++) {
            connection.keyspace.addRow("{t}" + index);
        }
        connection.keyspace.maxPageRowCount = 2;
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " WITHVALUES", " REV LIMIT 3"})
    void rowsOfTheLostSnapshotAreReadAgain(String options) {
        String command = "RANGE {t} {t}z" + options + "\n";
        String expectedReply = connection.exchangeBytes(command);
        connection.keyspace.lostSnapshotCount = 2;

        assertThat(connection.exchangeBytes(command)).startsWith("*").isEqualTo(expectedReply);
        assertThat(connection.keyspace.lostSnapshotCount).isZero();
    }

    @Test
    void rangeFailsIfEverySnapshotIsLost() {
        connection.keyspace.lostSnapshotCount = Integer.MAX_VALUE;

        assertThat(connection.exchangeBytes("RANGE {t} {t}z\n")).startsWith("-UNAVAILABLE");
    }
}
