package io.shardfence.shard.state;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Whether the keys that one entry tests exist. That is read before it is applied, so applying never waits for the disk. */
final class PrefetchedKeys {
    private final Map<ByteBuffer, Boolean> presenceByKey = new LinkedHashMap<>();

    void addAll(List<byte[]> keys, List<byte @Nullable []> values) {
        for (int index = 0; index < keys.size(); index++) {
            presenceByKey.put(ByteBuffer.wrap(keys.get(index)), values.get(index) != null);
        }
    }

    /** Keeps a prefetched key current when the entry itself writes it. */
    void updatePresence(byte[] key, boolean isPresent) {
        if (!presenceByKey.isEmpty()) {
            presenceByKey.replace(ByteBuffer.wrap(key), isPresent);
        }
    }

    boolean isPresent(byte[] key) {
        Boolean isPresent = presenceByKey.get(ByteBuffer.wrap(key));
        if (isPresent == null) {
            throw new IllegalStateException("key " + HexFormat.of().formatHex(key) + " was not prefetched");
        }
        return isPresent;
    }

    void clear() {
        if (!presenceByKey.isEmpty()) {
            presenceByKey.clear();
        }
    }
}
