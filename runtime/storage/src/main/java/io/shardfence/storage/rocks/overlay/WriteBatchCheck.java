package io.shardfence.storage.rocks.overlay;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Compares a native batch with the writes that it was built from. A key that changed on the way would hide its row, so no read
 * could notice it. From the memtable on, RocksDB's own checksums guard the row. See journal/decisions/memory-protection.md.
 */
public final class WriteBatchCheck {
    /** A sequence number and a count. Each record is then its type, its key, and a second string unless it is a deletion. */
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private static final byte DELETION = 0;
    private static final byte PUT = 1;

    private WriteBatchCheck() {}

    /** {@code value} is null for a deletion. */
    static int computeChecksum(ByteBuffer key, @Nullable ByteBuffer value) {
        CRC32C checksum = new CRC32C();
        checksum.update(value == null ? DELETION : PUT);
        checksum.update(key);
        if (value != null) {
            checksum.update(value);
        }
        return (int) checksum.getValue();
    }

    /** Returns whether the serialized {@code batch} holds all of {@code points} in their order, as they were created. */
    public static boolean containsPoints(byte[] batch, List<Write.Point> points) {
        CodedInputStream input = CodedInputStream.newInstance(batch, HEADER_BYTES, batch.length - HEADER_BYTES);
        int foundCount = 0;
        try {
            while (foundCount < points.size()) {
                byte type = input.readRawByte();
                ByteBuffer key = readString(batch, input);
                ByteBuffer value = type == DELETION ? null : readString(batch, input);
                if ((type == DELETION || type == PUT)
                        && computeChecksum(key, value) == points.get(foundCount).checksum()) {
                    foundCount++;
                }
            }
        } catch (IOException e) {
            return false;
        }
        return true;
    }

    private static ByteBuffer readString(byte[] batch, CodedInputStream input) throws IOException {
        int length = input.readRawVarint32();
        int offset = HEADER_BYTES + input.getTotalBytesRead();
        input.skipRawBytes(length);
        return ByteBuffer.wrap(batch, offset, length);
    }
}
