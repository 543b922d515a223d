package io.shardfence.peers;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Incompressible values that are derived from their row and version, so that every byte can be verified. */
final class Rows {
    static final int VALUE_BYTES = 1_024;
    static final int CHUNK_MIB = 64;
    static final int CORRUPT_VERSION = -1;

    private Rows() {}

    static byte[] encodeValue(int row, int version) {
        byte[] value = new byte[VALUE_BYTES];
        new SplittableRandom(((long) row << Integer.SIZE) | version).nextBytes(value);
        ByteBuffer.wrap(value).putInt(version);
        return value;
    }

    static int decodeVersion(int row, byte[] value) {
        int version = value.length == VALUE_BYTES ? ByteBuffer.wrap(value).getInt() : CORRUPT_VERSION;
        return Arrays.equals(value, encodeValue(row, version)) ? version : CORRUPT_VERSION;
    }
}
