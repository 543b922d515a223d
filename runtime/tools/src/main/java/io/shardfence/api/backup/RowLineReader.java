package io.shardfence.api.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.protobuf.ByteString;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.httpapi.RowLineWriter;
import io.shardfence.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Reads the JSON Lines that {@link RowLineWriter} writes. */
public final class RowLineReader {
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(2 * Limits.MAX_VALUE_BYTES)
                    .build())
            .build();

    /** {@code value} is null in a delete. */
    private record Change(ByteString key, @Nullable ByteString value) {}

    private RowLineReader() {}

    /** Throws an IllegalArgumentException that names the first invalid line. A delete is invalid unless {@code consumer} is a {@link ChangeConsumer}. */
    public static void readRows(Path path, RowConsumer consumer) throws IOException, InterruptedException {
        try (InputStream input = Files.newInputStream(path)) {
            readRows(path, input, consumer);
        }
    }

    /** Leaves {@code input} open. {@code path} only names it in errors. */
    static void readRows(Path path, InputStream input, RowConsumer consumer) throws IOException, InterruptedException {
        try (JsonParser parser = createParser(input).disable(JsonParser.Feature.AUTO_CLOSE_SOURCE)) {
            for (Change row = readRow(path, parser); row != null; row = readRow(path, parser)) {
                if (row.value() != null) {
                    consumer.acceptRow(row.key(), row.value());
                } else if (consumer instanceof ChangeConsumer changes) {
                    changes.acceptDelete(row.key());
                } else {
                    throw new UnexpectedDeleteException(
                            path, parser.currentLocation().getLineNr());
                }
            }
        }
    }

    static BOMInputStream skipByteOrderMark(InputStream input) throws IOException {
        return BOMInputStream.builder()
                .setInputStream(input)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
    }

    /** Jackson's own reader of UTF-16 would replace an unpaired surrogate without an error. */
    private static JsonParser createParser(InputStream input) throws IOException {
        BOMInputStream text = skipByteOrderMark(input);
        return text.hasBOM() && !text.hasBOM(ByteOrderMark.UTF_8)
                ? JSON.createParser(new InputStreamReader(
                        text, Charset.forName(text.getBOMCharsetName()).newDecoder()))
                : JSON.createParser(text);
    }

    private static @Nullable Change readRow(Path path, JsonParser parser) throws IOException {
        try {
            return parser.nextToken() == null ? null : parseObject(parser);
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(
                    path + ", line " + parser.currentLocation().getLineNr() + " or later: the text is not valid UTF-16",
                    e);
        } catch (JsonProcessingException | IllegalArgumentException e) {
            String problem = e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage();
            throw new IllegalArgumentException(
                    path + ", line " + parser.currentLocation().getLineNr() + ": " + problem, e);
        }
    }

    private static Change parseObject(JsonParser parser) throws IOException {
        requireValid(parser.currentToken() == JsonToken.START_OBJECT, "a row must be a JSON object");
        List<ByteString> keys = new ArrayList<>();
        List<@Nullable ByteString> values = new ArrayList<>();
        for (String field = parser.nextFieldName();
                field != null && keys.size() + values.size() <= 2;
                field = parser.nextFieldName()) {
            switch (field) {
                case RowLineWriter.KEY_FIELD, RowLineWriter.KEY_FIELD + RowLineWriter.BASE64_SUFFIX ->
                    keys.add(parseBytes(parser, field, Limits.MAX_KEY_BYTES));
                case RowLineWriter.VALUE_FIELD, RowLineWriter.VALUE_FIELD + RowLineWriter.BASE64_SUFFIX ->
                    values.add(parseBytes(parser, field, Limits.MAX_VALUE_BYTES));
                case RowLineWriter.DELETED_FIELD -> {
                    requireValid(parser.nextToken() == JsonToken.VALUE_TRUE, field + " must be true");
                    values.add(null);
                }
                default -> throw new IllegalArgumentException("unknown field '" + field + "'");
            }
        }
        requireValid(
                keys.size() == 1 && values.size() == 1,
                "a row needs one of key and key_base64, and one of value and value_base64, or else deleted");
        return new Change(keys.get(0), values.get(0));
    }

    private static ByteString parseBytes(JsonParser parser, String field, int maxBytes) throws IOException {
        requireValid(parser.nextToken() == JsonToken.VALUE_STRING, field + " must be a string");
        try {
            ByteString bytes = field.endsWith(RowLineWriter.BASE64_SUFFIX)
                    ? ByteString.copyFrom(Base64.getDecoder().decode(parser.getText()))
                    : ByteString.copyFrom(UTF_8.newEncoder()
                            .encode(CharBuffer.wrap(
                                    parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength())));
            if (bytes.size() > maxBytes) {
                throw new IllegalArgumentException(
                        field + " has " + bytes.size() + " bytes, but the limit is " + maxBytes);
            }
            return bytes;
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(field + " has an unpaired surrogate", e);
        }
    }

    private static void requireValid(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }
}
