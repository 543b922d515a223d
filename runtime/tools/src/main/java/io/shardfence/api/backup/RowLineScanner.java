package io.shardfence.api.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.httpapi.RowLineWriter;
import io.shardfence.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the usual lines of a row file, a key and then a value, from bytes to bytes. Jackson converts each string to UTF-16 and back,
 * which took a third of an import command's time. This class rejects nothing: from the first other line on, {@link RowLineReader} reads.
 */
final class RowLineScanner {
    /** A longer line is left to {@link RowLineReader}. */
    static final int BUFFER_BYTES = 256 << 10;

    private static final byte[] KEY_PREFIX = ('"' + RowLineWriter.KEY_FIELD).getBytes(US_ASCII);
    private static final byte[] VALUE_PREFIX = ('"' + RowLineWriter.VALUE_FIELD).getBytes(US_ASCII);
    private static final byte[] BASE64_SUFFIX = RowLineWriter.BASE64_SUFFIX.getBytes(US_ASCII);
    /** By the byte after a backslash, its meaning, or 0. */
    private static final byte[] ESCAPED_BYTES = new byte[256];

    static {
        for (int index = 0; index < "\"\\/bfnrt".length(); index++) {
            ESCAPED_BYTES["\"\\/bfnrt".charAt(index)] = (byte) "\"\\/\b\f\n\r\t".charAt(index);
        }
    }

    /** Only whole lines are scanned. No token contains a line feed, so no method reads past one. */
    private final byte[] input = new byte[BUFFER_BYTES];
    /** A decoded string is never longer than its text. */
    private final byte[] output = new byte[BUFFER_BYTES];

    private int offset;

    /** As {@link RowLineReader#readRows(Path, InputStream, RowConsumer)}, but the line numbers in its errors are wrong. */
    static void readRows(Path path, InputStream stream, RowConsumer consumer) throws IOException, InterruptedException {
        RowLineReader.readRows(path, new RowLineScanner().scanLines(stream, consumer), consumer);
    }

    /** Returns the part of {@code stream} that it has not passed to {@code consumer}. */
    InputStream scanLines(InputStream stream, RowConsumer consumer) throws IOException, InterruptedException {
        int byteCount = 0;
        int lineStart = 0;
        boolean hasRows = false;
        int linesEnd;
        do {
            byteCount -= lineStart;
            System.arraycopy(input, lineStart, input, 0, byteCount);
            byteCount += stream.readNBytes(input, byteCount, input.length - byteCount);
            linesEnd = byteCount;
            while (linesEnd > 0 && input[linesEnd - 1] != '\n') {
                linesEnd--;
            }
            lineStart = 0;
            offset = 0;
            while (lineStart < linesEnd && scanLine(consumer)) {
                lineStart = offset;
                hasRows = true;
            }
        } while (linesEnd > 0 && lineStart == linesEnd);
        // After a line feed, the reader accepts no byte order mark.
        InputStream rest = new SequenceInputStream(
                new ByteArrayInputStream(hasRows ? new byte[] {'\n'} : new byte[0]),
                new ByteArrayInputStream(input, lineStart, byteCount - lineStart));
        return new SequenceInputStream(rest, stream);
    }

    private boolean scanLine(RowConsumer consumer) throws InterruptedException {
        ByteString key = skipToken('{') ? scanField(KEY_PREFIX, Limits.MAX_KEY_BYTES) : null;
        ByteString value = key != null && skipToken(',') ? scanField(VALUE_PREFIX, Limits.MAX_VALUE_BYTES) : null;
        if (key == null || value == null || !skipToken('}') || !skipToken('\n')) {
            return false;
        }
        consumer.acceptRow(key, value);
        return true;
    }

    private @Nullable ByteString scanField(byte[] prefix, int maxBytes) {
        skipSpaces();
        if (!skipBytes(prefix)) {
            return null;
        }
        boolean isBase64 = skipBytes(BASE64_SUFFIX);
        ByteString bytes = input[offset++] == '"' && skipToken(':') && skipToken('"') ? scanString() : null;
        if (bytes != null && isBase64) {
            try {
                bytes = ByteString.copyFrom(Base64.getDecoder().decode(bytes.toByteArray()));
            } catch (IllegalArgumentException e) {
                return null;
            }
        }
        return bytes != null && bytes.size() <= maxBytes ? bytes : null;
    }

    /** Begins after the opening quote, and ends after the closing one. */
    private @Nullable ByteString scanString() {
        byte[] source = input;
        byte[] target = output;
        int index = offset;
        int length = 0;
        boolean isAscii = true;
        for (byte next = source[index++]; next != '"'; next = source[index++]) {
            if (next == '\\') {
                next = ESCAPED_BYTES[Byte.toUnsignedInt(source[index++])];
                if (next == 0) {
                    offset = index - 2;
                    length = appendCodePoint(length);
                    if (length < 0) {
                        return null;
                    }
                    index = offset;
                    continue;
                }
            } else if (next < ' ') {
                if (next >= 0) {
                    return null;
                }
                isAscii = false;
            }
            target[length++] = next;
        }
        offset = index;
        ByteString bytes = ByteString.copyFrom(target, 0, length);
        return isAscii || bytes.isValidUtf8() ? bytes : null;
    }

    /** Decodes one escaped code unit or surrogate pair. Returns the new length of {@link #output}, or -1. */
    private int appendCodePoint(int length) {
        int codePoint = scanCodeUnit();
        if (codePoint >= 0 && Character.isSurrogate((char) codePoint)) {
            int lowUnit = scanCodeUnit();
            codePoint = lowUnit >= 0 && Character.isSurrogatePair((char) codePoint, (char) lowUnit)
                    ? Character.toCodePoint((char) codePoint, (char) lowUnit)
                    : -1;
        }
        if (codePoint < 0) {
            return -1;
        }
        ByteString bytes = ByteString.copyFromUtf8(Character.toString(codePoint));
        bytes.copyTo(output, length);
        return length + bytes.size();
    }

    /** Returns -1 unless a backslash, a {@code u} and four hexadecimal digits follow. */
    private int scanCodeUnit() {
        if (input[offset++] != '\\' || input[offset++] != 'u') {
            return -1;
        }
        int unit = 0;
        for (int count = 0; count < 4; count++) {
            if (!HexFormat.isHexDigit(input[offset])) {
                return -1;
            }
            unit = unit << 4 | HexFormat.fromHexDigit(input[offset++]);
        }
        return unit;
    }

    private boolean skipToken(char token) {
        skipSpaces();
        return input[offset++] == token;
    }

    private void skipSpaces() {
        while (input[offset] == ' ' || input[offset] == '\r') {
            offset++;
        }
    }

    private boolean skipBytes(byte[] expected) {
        int end = offset + expected.length;
        boolean matches = end < input.length && Arrays.equals(input, offset, end, expected, 0, expected.length);
        offset = matches ? end : offset;
        return matches;
    }
}
