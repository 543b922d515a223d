package io.shardfence.storage.rocks.overlay;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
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
    static int computeChecksum(byte[] key, byte @Nullable [] value) {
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
        CRC32C checksum = new CRC32C();
        int foundCount = 0;
        try {
            while (foundCount < points.size()) {
                byte type = input.readRawByte();
                checksum.reset();
                checksum.update(type);
                readString(batch, input, checksum);
                if (type != DELETION) {
                    readString(batch, input, checksum);
                }
                if ((type == DELETION || type == PUT)
                        && (int) checksum.getValue() == points.get(foundCount).checksum()) {
                    foundCount++;
                }
            }
        } catch (IOException e) {
            return false;
        }
        return true;
    }

    private static void readString(byte[] batch, CodedInputStream input, CRC32C checksum) throws IOException {
        int length = input.readRawVarint32();
        int offset = HEADER_BYTES + input.getTotalBytesRead();
        input.skipRawBytes(length);
        checksum.update(batch, offset, length);
    }
}
