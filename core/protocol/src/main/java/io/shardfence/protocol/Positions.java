package io.shardfence.protocol;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import net.openhft.hashing.LongHashFunction;

/** Maps keys to unsigned 64-bit positions. */
public final class Positions {
    private static final LongHashFunction XXH64 = LongHashFunction.xx();

    private Positions() {}

    /** Returns the XXH64 of the key, or of its first {@code {tag}} if that is not empty, as Redis Cluster does. */
    public static long hashKey(byte[] key) {
        int open = indexOf(key, '{', 0);
        int tagLength = getTagLength(key, open);
        return tagLength > 0 ? XXH64.hashBytes(key, open + 1, tagLength) : XXH64.hashBytes(key);
    }

    /** Returns the tag that decides the position of {@code key}, without its braces. It is empty if there is none. */
    public static ByteString findTag(ByteString key) {
        byte[] bytes = key.toByteArray();
        int open = indexOf(bytes, '{', 0);
        return key.substring(open + 1, open + 1 + getTagLength(bytes, open));
    }

    public static long hashKey(ByteString key) {
        return hashKey(key.toByteArray());
    }

    /** Returns the XXH64 of all of the key, which tells apart the keys of one {@code {tag}}. */
    public static long hashWholeKey(ByteString key) {
        return XXH64.hashBytes(key.toByteArray());
    }

    /** Formats pairs of a first and a last position in the syntax of {@code --range}, whose end is exclusive. */
    public static List<String> formatRanges(List<Long> positions) {
        List<String> ranges = new ArrayList<>();
        for (int index = 0; index + 1 < positions.size(); index += 2) {
            long end = positions.get(index + 1) + 1;
            ranges.add(formatHex(positions.get(index)) + ".." + (end == 0 ? "100%" : formatHex(end)));
        }
        return ranges;
    }

    public static String formatHex(long position) {
        return HexFormat.of().toHexDigits(position);
    }

    private static int getTagLength(byte[] key, int openIndex) {
        return openIndex < 0 ? 0 : Math.max(0, indexOf(key, '}', openIndex + 1) - openIndex - 1);
    }

    private static int indexOf(byte[] bytes, char target, int start) {
        for (int index = start; index < bytes.length; index++) {
            if (bytes[index] == target) {
                return index;
            }
        }
        return -1;
    }
}
