package io.shardfence.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WriteHistoryTest {
    @ParameterizedTest
    @EnumSource(Rows.class)
    void acceptsOnlyTheLastWritesOfRow(Rows rows) {
        WriteHistory history = new WriteHistory(rows);
        history.recordWrite(7, 1, 10, 20);
        history.recordWrite(7, 2, 30, 50);
        history.recordWrite(7, 3, 40, 45);
        assertThat(IntStream.range(0, 5).filter(version -> history.isCurrent(7, rows.encodeValue(7, version))))
                .containsExactly(2, 3);
    }

    @ParameterizedTest
    @EnumSource(Rows.class)
    void rejectsMissingAndForeignValuesOfUnwrittenRow(Rows rows) {
        WriteHistory history = new WriteHistory(rows);
        assertThat(history.isCurrent(7, rows.encodeValue(7, 0))).isTrue();
        assertThat(history.isCurrent(7, rows.encodeValue(8, 0))).isFalse();
        assertThat(history.isCurrent(7, new byte[0])).isFalse();
    }
}
