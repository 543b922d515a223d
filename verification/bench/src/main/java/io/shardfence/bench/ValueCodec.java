package io.shardfence.bench;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.checker.OperationLog;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** Derives incompressible values from their ids, so that every byte of a value that is read can be verified. */
record ValueCodec(KeySpace keys, int meanBytes) {
    ByteString encodeValue(int key, long valueId) {
        SplittableRandom random = new SplittableRandom(valueId);
        int byteCount = keys.isLargeRow(key) ? KeySpace.LARGE_ROW_BYTES : meanBytes / 2 + random.nextInt(meanBytes + 1);
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        ByteBuffer.wrap(bytes).putLong(valueId);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    long decodeValue(int key, ByteString bytes) {
        if (bytes.size() < Long.BYTES) {
            return OperationLog.CORRUPT_VALUE;
        }
        long valueId = bytes.asReadOnlyByteBuffer().getLong();
        return encodeValue(key, valueId).equals(bytes) ? valueId : OperationLog.CORRUPT_VALUE;
    }
}
