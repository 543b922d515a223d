package io.shardfence.storage.rocks.database;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.StorageException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The value of the empty key, which lists the {@code DeletedRanges}. See runtime/storage/README.md. */
public final class StoreRecord {
    public static final byte[] KEY = {};

    /** Version 0.2.0 wrote this byte alone at each checkpoint, and 1 between checkpoints. */
    private static final byte CHECKPOINT_MARKER = 0;

    private static final byte RANGE_LIST = 2;

    private StoreRecord() {}

    public static byte[] encode(List<KeyRange> ranges) {
        List<byte[]> keys = ranges.stream()
                .flatMap(range -> Stream.of(range.start(), range.end()))
                .toList();
        ByteBuffer buffer = ByteBuffer.allocate(
                1 + keys.stream().mapToInt(key -> Integer.BYTES + key.length).sum());
        buffer.put(RANGE_LIST);
        keys.forEach(key -> buffer.putInt(key.length).put(key));
        return buffer.array();
    }

    public static List<KeyRange> decode(byte @Nullable [] value, Path directory) {
        List<KeyRange> ranges = new ArrayList<>();
        if (value == null || value[0] == CHECKPOINT_MARKER) {
            return ranges;
        } else if (value[0] != RANGE_LIST) {
            throw StorageException.forCorruption(directory + " was flushed between two checkpoints");
        }
        for (ByteBuffer buffer = ByteBuffer.wrap(value).position(1); buffer.hasRemaining(); ) {
            ranges.add(new KeyRange(readKey(buffer), readKey(buffer)));
        }
        return ranges;
    }

    private static byte[] readKey(ByteBuffer buffer) {
        byte[] key = new byte[buffer.getInt()];
        buffer.get(key);
        return key;
    }
}
