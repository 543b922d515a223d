package io.shardfence.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RowsTest {
    @Test
    void jsonValuesAreValidJsonOfTheFixedLength() throws IOException {
        ObjectMapper mapper = new ObjectMapper();
        for (int row = 0; row < 1_000; row++) {
            byte[] value = Rows.JSON.encodeValue(row, 3 * row);

            assertThat(value).hasSize(Rows.VALUE_BYTES);
            assertThat(mapper.readTree(value).get("version").asInt()).isEqualTo(3 * row);
        }
    }

    @ParameterizedTest
    @EnumSource(Rows.class)
    void changeOfAnyByteIsDetected(Rows rows) {
        assertThat(rows.decodeVersion(7, rows.encodeValue(7, 12))).isEqualTo(12);
        for (int index = 0; index < Rows.VALUE_BYTES; index++) {
            byte[] value = rows.encodeValue(7, 12);
            value[index] ^= 1;

            assertThat(rows.decodeVersion(7, value)).isEqualTo(Rows.CORRUPT_VERSION);
        }
    }
}
