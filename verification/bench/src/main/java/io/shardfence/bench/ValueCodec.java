package io.shardfence.bench;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.checker.OperationLog;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.SplittableRandom;

/**
 * Derives a value from its key and its version, so that every byte of a value that is read can be verified. A version
 * is a run's id and a value id, and each value begins with it.
 */
record ValueCodec(KeySpace keys, Workload.DataShape data) {
    /** Stands for whichever intact value a preloaded row had when the run began. */
    static final long PRELOADED_VALUE_ID = 1;

    private static final int VALUE_ID_BITS = 32;
    private static final long VALUE_ID_MASK = (1L << VALUE_ID_BITS) - 1;
    private static final int VERSION_DIGITS = 2 * Long.BYTES;

    ByteString encodeValue(int key, long valueId) {
        return encodeVersion(key, ((long) keys.getRunId() << VALUE_ID_BITS) | valueId);
    }

    long decodeValue(int key, ByteString bytes) {
        long version;
        try {
            version = readVersion(bytes);
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            return OperationLog.CORRUPT_VALUE;
        }
        if (!encodeVersion(key, version).equals(bytes)) {
            return OperationLog.CORRUPT_VALUE;
        }
        if (version >> VALUE_ID_BITS == keys.getRunId()) {
            return version & VALUE_ID_MASK;
        }
        return keys.isRow(key) ? PRELOADED_VALUE_ID : OperationLog.CORRUPT_VALUE;
    }

    private long readVersion(ByteString bytes) {
        if (data.valueFormat() == Workload.ValueFormat.RANDOM) {
            return bytes.substring(0, Long.BYTES).asReadOnlyByteBuffer().getLong();
        }
        int start = JsonValues.VERSION_PREFIX.length();
        return HexFormat.fromHexDigitsToLong(
                bytes.substring(start, start + VERSION_DIGITS).toString(StandardCharsets.US_ASCII));
    }

    private ByteString encodeVersion(int key, long version) {
        SplittableRandom random = new SplittableRandom(new SplittableRandom(version).nextLong() + key);
        int byteCount = chooseByteCount(key, random);
        if (data.valueFormat() == Workload.ValueFormat.JSON) {
            return ByteString.copyFromUtf8(JsonValues.createPayment(version, byteCount, random));
        }
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        ByteBuffer.wrap(bytes).putLong(version);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    private int chooseByteCount(int key, SplittableRandom random) {
        if (keys.isLargeRow(key)) {
            return KeySpace.LARGE_ROW_BYTES;
        }
        return keys.hasRows() ? data.valueBytes() : data.valueBytes() / 2 + random.nextInt(data.valueBytes() + 1);
    }
}
