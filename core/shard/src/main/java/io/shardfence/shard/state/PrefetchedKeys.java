package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows that one entry tests or returns. They are read before it is applied, so applying never waits for the disk. */
final class PrefetchedKeys {
    /** Null for an absent row, and {@link KeyValueStore#OMITTED_VALUE} if only its existence was read. */
    private final Map<ByteBuffer, byte @Nullable []> valuesByKey = new LinkedHashMap<>();

    void addAll(List<byte[]> keys, List<byte @Nullable []> values) {
        for (int index = 0; index < keys.size(); index++) {
            valuesByKey.put(ByteBuffer.wrap(keys.get(index)), values.get(index));
        }
    }

    /** Keeps a prefetched key current when the entry itself writes it. */
    void updateValue(byte[] key, byte @Nullable [] value) {
        if (!valuesByKey.isEmpty()) {
            valuesByKey.replace(ByteBuffer.wrap(key), value);
        }
    }

    byte @Nullable [] getValue(byte[] key) {
        if (!valuesByKey.containsKey(ByteBuffer.wrap(key))) {
            throw new IllegalStateException("key " + HexFormat.of().formatHex(key) + " was not prefetched");
        }
        return valuesByKey.get(ByteBuffer.wrap(key));
    }

    void clear() {
        if (!valuesByKey.isEmpty()) {
            valuesByKey.clear();
        }
    }
}
