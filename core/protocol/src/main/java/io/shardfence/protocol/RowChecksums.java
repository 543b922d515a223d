package io.shardfence.protocol;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A row's checksum is the CRC-32C of its position (8 bytes, big-endian), its key and its value. The router or client computes
 * it, the store keeps it, and every reader checks it. See journal/decisions/row-checksums.md.
 */
public final class RowChecksums {
    private RowChecksums() {}

    public static int computeChecksum(ByteString key, ByteString value) {
        return computeChecksum(Positions.hashKey(key), key, value);
    }

    /** {@code position} is that of {@code key}. */
    public static int computeChecksum(long position, ByteString key, ByteString value) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(position).array());
        try {
            // A ByteString's own buffers are read-only, which CRC32C would copy.
            ByteOutput output = new ChecksumOutput(checksum);
            UnsafeByteOperations.unsafeWriteTo(key, output);
            UnsafeByteOperations.unsafeWriteTo(value, output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return (int) checksum.getValue();
    }

    public static Row createRow(ByteString key, ByteString value) {
        return Row.newBuilder()
                .setKey(key)
                .setValue(value)
                .setChecksum(computeChecksum(key, value))
                .build();
    }

    /** Returns false if {@code row} has a checksum and does not match it. */
    public static boolean isIntact(Row row) {
        return !row.hasChecksum() || row.getChecksum() == computeChecksum(row.getKey(), row.getValue());
    }

    /** Returns false if {@code operation} has a checksum and does not match it. */
    public static boolean isIntact(Operation operation) {
        return !operation.hasChecksum()
                || operation.getChecksum() == computeChecksum(operation.getKey(), operation.getValue());
    }

    private static final class ChecksumOutput extends ByteOutput {
        private final CRC32C checksum;

        ChecksumOutput(CRC32C checksum) {
            this.checksum = checksum;
        }

        @Override
        public void write(byte value) {
            checksum.update(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            checksum.update(bytes, offset, length);
        }

        @Override
        public void write(ByteBuffer buffer) {
            checksum.update(buffer);
        }

        @Override
        public void writeLazy(byte[] bytes, int offset, int length) {
            write(bytes, offset, length);
        }

        @Override
        public void writeLazy(ByteBuffer buffer) {
            write(buffer);
        }
    }
}
