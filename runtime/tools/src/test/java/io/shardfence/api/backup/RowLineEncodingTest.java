package io.shardfence.api.backup;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowLineEncodingTest {
    private static final String VALUE = "caf\u00e9 \ud83d\ude00";
    private static final String TEXT = "\ufeff{\"key\":\"a\",\"value\":\"" + VALUE + "\"}\r\n";

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void fileWithAByteOrderMarkIsRead(String encoding) throws Exception {
        assertThat(readValues(TEXT.getBytes(Charset.forName(encoding)))).containsExactly(VALUE);
    }

    @Test
    void unpairedSurrogateInUtf16IsRefused() {
        byte[] bytes = TEXT.getBytes(UTF_16LE);
        bytes[2 * TEXT.indexOf(VALUE.charAt(5)) + 3] = 0;

        assertThatThrownBy(() -> readValues(bytes))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("rows.jsonl", "not valid UTF-16");
    }

    private static List<String> readValues(byte[] bytes) throws IOException, InterruptedException {
        List<String> values = new ArrayList<>();
        RowLineReader.readRows(
                Path.of("rows.jsonl"),
                new ByteArrayInputStream(bytes),
                (key, value) -> values.add(value.toStringUtf8()));
        return values;
    }
}
