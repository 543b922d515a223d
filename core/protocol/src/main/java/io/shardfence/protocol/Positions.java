package io.shardfence.protocol;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import net.openhft.hashing.LongHashFunction;

/** Maps keys to unsigned 64-bit positions. */
public final class Positions {
    private static final LongHashFunction XXH64 = LongHashFunction.xx();

    private Positions() {}

    /** Returns the XXH64 of the key, or of its first {@code {tag}} if that is not empty, as Redis Cluster does. */
    public static long hashKey(byte[] key) {
        int open = indexOf(key, '{', 0);
        int close = open < 0 ? -1 : indexOf(key, '}', open + 1);
        return close > open + 1 ? XXH64.hashBytes(key, open + 1, close - open - 1) : XXH64.hashBytes(key);
    }

    public static long hashKey(ByteString key) {
        return hashKey(key.toByteArray());
    }

    /** Returns the XXH64 of all of the key, which tells apart the keys of one {@code {tag}}. */
    public static long hashWholeKey(ByteString key) {
        return XXH64.hashBytes(key.toByteArray());
    }

    public static String formatHex(long position) {
        return HexFormat.of().toHexDigits(position);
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
