package io.shardfence.httpapi;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;

/** Writes rows as JSON Lines. A key or value that is not valid UTF-8 goes into {@code key_base64} or {@code value_base64}. */
public final class RowLineWriter implements Closeable {
    public static final String KEY_FIELD = "key";
    public static final String VALUE_FIELD = "value";
    public static final String DELETED_FIELD = "deleted";
    public static final String BASE64_SUFFIX = "_base64";

    private final JsonGenerator generator;

    /** Closing the writer closes {@code output}. */
    public RowLineWriter(OutputStream output) throws IOException {
        generator = new JsonFactory().createGenerator(output).setRootValueSeparator(null);
    }

    public void acceptRow(ByteString key, ByteString value) throws IOException {
        generator.writeStartObject();
        writeField(KEY_FIELD, key);
        writeField(VALUE_FIELD, value);
        generator.writeEndObject();
        generator.writeRaw('\n');
    }

    public void acceptDelete(ByteString key) throws IOException {
        generator.writeStartObject();
        writeField(KEY_FIELD, key);
        generator.writeBooleanField(DELETED_FIELD, true);
        generator.writeEndObject();
        generator.writeRaw('\n');
    }

    @Override
    public void close() throws IOException {
        generator.close();
    }

    private void writeField(String name, ByteString bytes) throws IOException {
        if (bytes.isValidUtf8()) {
            generator.writeFieldName(name);
            generator.writeUTF8String(bytes.toByteArray(), 0, bytes.size());
        } else {
            generator.writeBinaryField(name + BASE64_SUFFIX, bytes.toByteArray());
        }
    }
}
