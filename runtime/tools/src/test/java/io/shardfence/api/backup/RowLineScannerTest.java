package io.shardfence.api.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** {@link RowLineReader} is the reference: the scanner must yield the same rows, and fail on the same inputs. */
class RowLineScannerTest {
    private static final List<String> USUAL_LINES = List.of(
            "{\"key\":\"a\",\"value\":\"{\\\"id\\\":1,\\\"path\\\":\\\"\\\\\\/\\b\\f\\n\\r\\t\\\"}\"}\n",
            "{\"key\": \"\", \"value\": \"\\u0000\\u00e9\\u20AC\\ud83d\\ude00\"}\r\n",
            " { \"key\" : \"\u00e9\u20ac\ud83d\ude00\" , \"value_base64\" : \"/+8=\" } \n",
            "{\"key_base64\":\"AA\",\"value\":\"\u007f\"}\n");
    private static final byte[] INSERTED_BYTES =
            "\"\\\n\r\t {}:,ud8c0=_\0\u0080\u00a0\u00bb\u00bf\u00c0\u00c3\u00ed\u00ef\u00f4\u00ff".getBytes(ISO_8859_1);

    private interface Reader {
        void readRows(Path path, InputStream input, RowConsumer consumer) throws IOException, InterruptedException;
    }

    @Test
    void decodesUsualLinesAcrossItsBuffersWithoutTheReader() throws Exception {
        byte[] text = String.join("", USUAL_LINES).repeat(5_000).getBytes(UTF_8);
        List<ByteString> fields = new ArrayList<>();

        InputStream rest = new RowLineScanner()
                .scanLines(new ByteArrayInputStream(text), (key, value) -> fields.addAll(List.of(key, value)));

        assertThat(text.length).isGreaterThan(3 * RowLineScanner.BUFFER_BYTES);
        assertThat(rest).hasContent("\n");
        assertThat(fields).hasSize(2 * 5_000 * USUAL_LINES.size()).isEqualTo(readFields(RowLineReader::readRows, text));
    }

    @Test
    void agreesWithTheReaderOnUnusualLines() throws Exception {
        String row = "{\"key\":\"%s\",\"value\":\"%s\"}\n";
        for (String line : List.of(
                "",
                "\n",
                "\ufeff" + USUAL_LINES.get(0),
                USUAL_LINES.get(0).trim(),
                "{\"value\":\"b\",\"key\":\"a\"}\n",
                "{\"key\":\"a\",\"deleted\":true}\n",
                row.formatted("k".repeat(Limits.MAX_KEY_BYTES), ""),
                row.formatted("k".repeat(Limits.MAX_KEY_BYTES + 1), ""),
                row.formatted("k", "v".repeat(Limits.MAX_VALUE_BYTES)),
                row.formatted("k", "v".repeat(Limits.MAX_VALUE_BYTES + 1)))) {
            assertSameResult(line.getBytes(UTF_8));
            assertSameResult((USUAL_LINES.get(0) + line + USUAL_LINES.get(1)).getBytes(UTF_8));
        }
    }

    @Test
    void agreesWithTheReaderOnALineThatIsCutOffAtTheEndOfItsBuffer() throws Exception {
        for (String line : USUAL_LINES) {
            for (int length = 0; length < line.length(); length++) {
                String truncated = line.substring(0, length) + "\n";
                int spaceCount = RowLineScanner.BUFFER_BYTES - truncated.getBytes(UTF_8).length;
                assertSameResult((" ".repeat(spaceCount) + truncated).getBytes(UTF_8));
            }
        }
    }

    @Test
    void agreesWithTheReaderOnMutatedLines() throws Exception {
        Random random = new Random(1);
        int validCount = 0;
        for (int count = 0; count < 20_000; count++) {
            ByteString text = ByteString.copyFromUtf8(USUAL_LINES.get(count % 4) + USUAL_LINES.get(count / 4 % 4));
            for (int editCount = 1 + random.nextInt(2); editCount > 0; editCount--) {
                int index = random.nextInt(text.size());
                text = text.substring(0, index)
                        .concat(ByteString.copyFrom(
                                INSERTED_BYTES, random.nextInt(INSERTED_BYTES.length), random.nextInt(2)))
                        .concat(text.substring(index + random.nextInt(2)));
            }
            validCount += assertSameResult(text.toByteArray()) ? 1 : 0;
        }

        assertThat(validCount).isBetween(2_000, 18_000);
    }

    /** Returns whether {@code text} has rows and is valid. */
    private static boolean assertSameResult(byte[] text) throws IOException, InterruptedException {
        List<ByteString> expectedFields = readFields(RowLineReader::readRows, text);
        assertThat(readFields(RowLineScanner::readRows, text))
                .as(() -> new String(text, ISO_8859_1).strip())
                .isEqualTo(expectedFields);
        return expectedFields.size() > 1;
    }

    /** Returns the keys and values in turn, or only the name of the exception. */
    private static List<ByteString> readFields(Reader reader, byte[] text) throws IOException, InterruptedException {
        List<ByteString> fields = new ArrayList<>();
        try {
            reader.readRows(
                    Path.of("rows"),
                    new ByteArrayInputStream(text),
                    (key, value) -> fields.addAll(List.of(key, value)));
            return fields;
        } catch (IllegalArgumentException e) {
            return List.of(ByteString.copyFromUtf8(e.getClass().getName()));
        }
    }
}
