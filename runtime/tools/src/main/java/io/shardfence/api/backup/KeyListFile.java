package io.shardfence.api.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.io.input.BOMInputStream;

/** Reads a text file with one key on each line. */
public final class KeyListFile {
    private static final int MAX_FILE_BYTES = 32 << 20;
    private static final int MAX_KEY_COUNT = 1_000_000;

    private KeyListFile() {}

    /** Skips empty lines. Throws an IllegalArgumentException that names what is wrong with the file. */
    public static List<ByteString> readKeys(Path path) throws IOException {
        List<ByteString> keys = new ArrayList<>();
        Iterator<String> lines = readText(path).lines().iterator();
        for (int lineNumber = 1; lines.hasNext(); lineNumber++) {
            ByteString key = ByteString.copyFromUtf8(lines.next());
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

    private static String readText(Path path) throws IOException {
        if (!Files.exists(path) || Files.isDirectory(path)) {
            throw new IllegalArgumentException(path + " does not exist or is a directory");
        }
        byte[] bytes;
        try (InputStream input = Files.newInputStream(path)) {
            bytes = input.readNBytes(MAX_FILE_BYTES + 1);
        }
        if (bytes.length > MAX_FILE_BYTES) {
            throw new IllegalArgumentException(path + " has more than " + (MAX_FILE_BYTES >> 20) + " MiB; split it");
        }
        BOMInputStream input = RowLineReader.skipByteOrderMark(new ByteArrayInputStream(bytes));
        Charset charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : UTF_8;
        String text;
        try {
            text = charset.newDecoder()
                    .decode(ByteBuffer.wrap(input.readAllBytes()))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(path + " is not valid " + charset.name() + "; save it as UTF-8", e);
        }
        if (text.indexOf(0) >= 0) {
            throw new IllegalArgumentException(path + " has a NUL character, as text in UTF-16 does; save it as UTF-8");
        }
        return text;
    }
}
