package io.shardfence.simulator.workload;

import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationLog;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Counters;
import io.shardfence.protocol.Positions;
import io.shardfence.shard.state.ShardState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The keys of a run, numbered from 0, and the encoding of value ids. A few of them also serve as the {@code {tag}} of further keys,
 * which only {@link TagWorkload} writes.
 */
public final class KeySpace {
    private static final String PREFIX = "key-";
    private static final int FIRST_TAGGED_KEY = 1 << 17;
    private static final int KEYS_PER_TAG = 3;

    private final long[] positions;
    private final IntSupplier chunkCount;

    public KeySpace(int keyCount, IntSupplier chunkCount) {
        positions = IntStream.range(0, keyCount)
                .mapToLong(key -> Positions.hashKey(encodeKey(key)))
                .toArray();
        this.chunkCount = chunkCount;
    }

    public int getKeyCount() {
        return positions.length;
    }

    public long getPosition(int key) {
        return positions[key < FIRST_TAGGED_KEY ? key : getTag(key)];
    }

    /** Returns the key with {@code index}, below 3, among those whose tag is the key {@code tag}. */
    static int getTaggedKey(int tag, int index) {
        return FIRST_TAGGED_KEY + tag * KEYS_PER_TAG + index;
    }

    private static int getTag(int taggedKey) {
        return (taggedKey - FIRST_TAGGED_KEY) / KEYS_PER_TAG;
    }

    public int getChunk(int key) {
        return new ChunkSpace(chunkCount.getAsInt()).getChunk(positions[key]);
    }

    public List<Integer> findKeys(RoaringBitmap chunkSet) {
        return IntStream.range(0, positions.length)
                .filter(key -> chunkSet.contains(getChunk(key)))
                .boxed()
                .toList();
    }

    /** Returns the number of rows that {@code state} serves. */
    public static long countRows(ShardState state) {
        long[] count = {0};
        state.scanRowsBlocking(0, Integer.MAX_VALUE, row -> count[0]++);
        return count[0];
    }

    /** Returns whether stored {@code bytes} contain a key. */
    public static boolean containsKey(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1).contains(PREFIX);
    }

    static ByteString encodeKey(int key) {
        return ByteString.copyFromUtf8(
                key < FIRST_TAGGED_KEY ? PREFIX + key : "{" + PREFIX + getTag(key) + "}" + PREFIX + key);
    }

    static int decodeKey(ByteString key) {
        String text = key.toStringUtf8();
        return Integer.parseInt(text.substring(text.lastIndexOf(PREFIX) + PREFIX.length()));
    }

    /** The length of the padding follows from the id, so that a damaged value decodes as corrupt. */
    static ByteString encodeValue(long valueId) {
        // The longest values exceed the small Raft windows and copy batches, and make cleanup delete by range.
        int paddingLength = valueId % 701 == 0 ? 40_000 : valueId % 16 == 0 ? 300 : (int) (valueId % 16);
        return ByteString.copyFromUtf8(valueId + ":" + "x".repeat(paddingLength));
    }

    static long decodeValue(ByteString value) {
        String text = value.toStringUtf8();
        if (Counters.parseCounter(value).isPresent()) {
            return Long.parseLong(text);
        }
        int separator = text.indexOf(':');
        long valueId = separator > 0 ? Long.parseLong(text.substring(0, separator)) : 0;
        return valueId > 0 && encodeValue(valueId).equals(value) ? valueId : OperationLog.CORRUPT_VALUE;
    }
}
