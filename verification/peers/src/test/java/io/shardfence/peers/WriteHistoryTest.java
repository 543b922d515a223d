package io.shardfence.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteHistoryTest {
    private final WriteHistory history = new WriteHistory();

    @Test
    void acceptsOnlyTheLastWritesOfRow() {
        history.recordWrite(7, 1, 10, 20);
        history.recordWrite(7, 2, 30, 50);
        history.recordWrite(7, 3, 40, 45);
        assertThat(IntStream.range(0, 5).filter(version -> history.isCurrent(7, Rows.encodeValue(7, version))))
                .containsExactly(2, 3);
    }

    @Test
    void rejectsMissingAndForeignValuesOfUnwrittenRow() {
        assertThat(history.isCurrent(7, Rows.encodeValue(7, 0))).isTrue();
        assertThat(history.isCurrent(7, Rows.encodeValue(8, 0))).isFalse();
        assertThat(history.isCurrent(7, new byte[0])).isFalse();
    }
}
