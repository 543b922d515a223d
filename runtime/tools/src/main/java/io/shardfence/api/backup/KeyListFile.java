package io.shardfence.api.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/** Reads a text file with one key on each line. */
public final class KeyListFile {
    private static final int MAX_FILE_BYTES = 128 << 20;
    private static final int MAX_KEY_COUNT = 1_000_000;

    private KeyListFile() {}

    /** Skips empty lines. Throws an IllegalArgumentException that names what is wrong with the file. */
    public static List<ByteString> readKeys(Path path) throws IOException {
        if (!Files.exists(path) || Files.isDirectory(path)) {
            throw new IllegalArgumentException(path + " does not exist or is a directory");
        }
        try (InputStream file = BoundedInputStream.builder()
                .setPath(path)
                .setMaxCount(MAX_FILE_BYTES + 1L)
                .setOnMaxCount((maxCount, count) -> {
                    throw new IllegalArgumentException(
                            path + " has more than " + (MAX_FILE_BYTES >> 20) + " MiB; split it");
                })
                .get()) {
            BOMInputStream input = RowLineReader.skipByteOrderMark(file);
            Charset charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : UTF_8;
            try {
                return readLines(path, new BufferedReader(new InputStreamReader(input, charset.newDecoder())));
            } catch (CharacterCodingException e) {
                throw new IllegalArgumentException(path + " is not valid " + charset.name() + "; save it as UTF-8", e);
            }
        }
    }

    private static List<ByteString> readLines(Path path, BufferedReader reader) throws IOException {
        List<ByteString> keys = new ArrayList<>();
        int lineNumber = 0;
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            lineNumber++;
            if (line.indexOf(0) >= 0) {
                throw new IllegalArgumentException(
                        path + " has a NUL character, as text in UTF-16 does; save it as UTF-8");
            }
            // Concatenated files have a byte order mark each.
            ByteString key = ByteString.copyFromUtf8(line.startsWith("\uFEFF") ? line.substring(1) : line);
            if (key.size() > Limits.MAX_KEY_BYTES) {
                throw new IllegalArgumentException(path + ", line " + lineNumber + ": the key has " + key.size()
                        + " bytes, but the limit is " + Limits.MAX_KEY_BYTES);
            } else if (!key.isEmpty()) {
                keys.add(key);
            }
            if (keys.size() > MAX_KEY_COUNT) {
                throw new IllegalArgumentException(path + " has more than " + MAX_KEY_COUNT + " keys; split it");
            }
        }
        return keys;
    }
}
