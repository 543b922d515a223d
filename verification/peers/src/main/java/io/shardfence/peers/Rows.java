package io.shardfence.peers;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;

/** The kinds of values. Each value is derived from its row and version, so that every byte can be verified. */
enum Rows {
    /** Incompressible bytes. */
    RANDOM {
        @Override
        byte[] encodeValue(int row, int version) {
            byte[] value = new byte[VALUE_BYTES];
            createRandom(row, version).nextBytes(value);
            ByteBuffer.wrap(value).putInt(version);
            return value;
        }

        @Override
        int readVersion(byte[] value) {
            return ByteBuffer.wrap(value).getInt();
        }
    },

    /** A JSON payment with line items. */
    JSON {
        @Override
        byte[] encodeValue(int row, int version) {
            return JsonPayment.encodePayment(version, VALUE_BYTES, createRandom(row, version))
                    .getBytes(StandardCharsets.US_ASCII);
        }

        @Override
        int readVersion(byte[] value) {
            return JsonPayment.parseVersion(new String(value, StandardCharsets.US_ASCII))
                    .orElse(CORRUPT_VERSION);
        }
    };

    static final int VALUE_BYTES = 1_024;
    static final int CHUNK_MIB = 64;
    static final int CORRUPT_VERSION = -1;

    abstract byte[] encodeValue(int row, int version);

    /** Returns the version that {@code value} states. It has {@link #VALUE_BYTES} bytes, which may be wrong. */
    abstract int readVersion(byte[] value);

    int decodeVersion(int row, byte[] value) {
        int version = value.length == VALUE_BYTES ? readVersion(value) : CORRUPT_VERSION;
        return Arrays.equals(value, encodeValue(row, version)) ? version : CORRUPT_VERSION;
    }

    private static SplittableRandom createRandom(int row, int version) {
        return new SplittableRandom(((long) row << Integer.SIZE) | version);
    }
}
