package io.shardfence.protocol.env;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The keys from {@code start} (inclusive) to {@code end} (exclusive), in unsigned lexicographic order. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyRange(byte[] start, byte[] end) {
    /** Returns the range from {@code firstKey} to {@code lastKey}, both inclusive. */
    public static KeyRange createClosed(byte[] firstKey, byte[] lastKey) {
        return new KeyRange(firstKey, Arrays.copyOf(lastKey, lastKey.length + 1));
    }

    public boolean isEmpty() {
        return !isBelow(start, end);
    }

    public boolean contains(byte[] key) {
        return !isBelow(key, start) && isBelow(key, end);
    }

    public boolean encloses(KeyRange other) {
        return other.isEmpty() || (!isBelow(other.start, start) && !isBelow(end, other.end));
    }

    public boolean overlaps(KeyRange other) {
        return !intersect(other).isEmpty();
    }

    /** The result may be empty. */
    public KeyRange intersect(KeyRange other) {
        return new KeyRange(
                isBelow(start, other.start) ? other.start : start, isBelow(end, other.end) ? end : other.end);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KeyRange range && Arrays.equals(start, range.start) && Arrays.equals(end, range.end);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(start) + Arrays.hashCode(end);
    }

    @Override
    public String toString() {
        return "[" + HexFormat.of().formatHex(start) + ", " + HexFormat.of().formatHex(end) + ")";
    }

    private static boolean isBelow(byte[] key, byte[] limit) {
        return Arrays.compareUnsigned(key, limit) < 0;
    }
}
