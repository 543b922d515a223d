package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.ChunkSpace;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PositionRangeTest {
    @ParameterizedTest
    @CsvSource({
        "0%..100%, 8, 0, 8",
        "25%..50%, 8, 2, 4",
        "12.5%..12.6%, 8, 1, 2",
        "0%..25%, 1800000, 0, 450000",
        "10%..20%, 1000, 100, 200",
        "33%..67%, 3, 1, 3",
        "2000000000000000..ffffffffffffffff, 8, 1, 8",
        "2000000000000001..50%, 8, 2, 4",
        "0000000000000000..8000000000000001, 8, 0, 5"
    })
    void takesChunksThatStartWithinRange(String text, int chunkCount, int expectedStart, int expectedEnd) {
        assertThat(PositionRange.parse(text).orElseThrow().getChunks(new ChunkSpace(chunkCount)))
                .isEqualTo(ChunkSpace.createRange(expectedStart, expectedEnd));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "..",
                "0..25",
                "50%..50%",
                "60%..50%",
                "0%..100.1%",
                "-1%..5%",
                "0%..1e1%",
                "00..ff",
                "0%..5%..9%"
            })
    void refusesMalformedRange(String text) {
        assertThat(PositionRange.parse(text)).isEmpty();
    }
}
