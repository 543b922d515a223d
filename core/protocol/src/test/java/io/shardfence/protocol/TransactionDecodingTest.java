package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values whose decoded form would be many times their size are refused before they are decoded. */
class TransactionDecodingTest {
    @ParameterizedTest
    @CsvSource({
        "nested groups, 1b1b1c1c, 1, false",
        "groups within a step, 0a047b7b7c7c, 1, false",
        "group with the number of the steps, 0b0c, 1, false",
        "unknown field, 1800, 1, false",
        "truncated step, 0a05, 1, false",
        "steps at the limit, 0a00, 650000, true",
        "steps beyond the limit, 0a00, 650001, false",
        "watches beyond the limit, 1200, 650001, false"
    })
    void decodesOnlyKnownFieldsUpToTheLimit(String description, String hex, int repeatCount, boolean isDecoded) {
        ByteString value = ByteString.fromHex(hex.repeat(repeatCount));

        assertThat(Transactions.parseTransaction(value) != null).as(description).isEqualTo(isDecoded);
    }
}
