package io.shardfence.shard.state;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stored values that one entry reads. They are fetched before it is applied, so that applying never waits for the disk. */
final class PrefetchedValues {
    private final Map<ByteBuffer, byte @Nullable []> values = new LinkedHashMap<>();

    void addAll(List<byte[]> keys, List<byte @Nullable []> fetchedValues) {
        for (int index = 0; index < keys.size(); index++) {
            putValue(keys.get(index), fetchedValues.get(index));
        }
    }

    void putValue(byte[] key, byte @Nullable [] value) {
        values.put(ByteBuffer.wrap(key), value);
    }

    /** Keeps a prefetched value current when the entry itself writes its key. */
    void replaceValue(byte[] key, byte @Nullable [] value) {
        if (!values.isEmpty()) {
            values.replace(ByteBuffer.wrap(key), value);
        }
    }

    boolean containsKey(byte[] key) {
        return values.containsKey(ByteBuffer.wrap(key));
    }

    byte @Nullable [] getValue(byte[] key) {
        if (!containsKey(key)) {
            throw new IllegalStateException("key " + HexFormat.of().formatHex(key) + " was not prefetched");
        }
        return values.get(ByteBuffer.wrap(key));
    }

    void clear() {
        if (!values.isEmpty()) {
            values.clear();
        }
    }
}
