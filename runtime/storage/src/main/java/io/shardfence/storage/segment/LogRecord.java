package io.shardfence.storage.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One record of a segment file. runtime/storage/README.md gives the layout. */
record LogRecord(Type type, int group, long index, long term, ByteString payload) {
    static final int HEADER_BYTES = 29;

    /** The offset of {@code term} within a record. */
    static final int TERM_OFFSET = 21;

    /** The {@code group} of a BEGIN_BATCH that was written while a durable {@link SyncMarker} existed. */
    static final int HAS_SYNC_MARKER = 1;

    private static final int CHECKSUM_BYTES = Integer.BYTES;

    /** The position in this list is the stored code. */
    private static final List<Type> TYPES = List.of(
            Type.BEGIN_BATCH,
            Type.END_SEGMENT,
            Type.DECLARE_GROUP,
            Type.APPEND,
            Type.RELOCATE,
            Type.SAVE_METADATA,
            Type.RESET,
            Type.COMPACT,
            Type.REMOVE_GROUP);

    enum Type {
        /** {@code index} bytes of the segment were durable before this was written. {@code term} is the salt. */
        BEGIN_BATCH,
        /** The log continues in the next segment. */
        END_SEGMENT,
        /** Lets replay begin here: the group has this metadata and the entries from {@code index} up to {@code term}. */
        DECLARE_GROUP,
        APPEND,
        /** A copy of an entry in an older segment. Unlike APPEND, it discards nothing. */
        RELOCATE,
        SAVE_METADATA,
        RESET,
        COMPACT,
        REMOVE_GROUP
    }

    static LogRecord createWithoutPayload(Type type, int group, long index) {
        return new LogRecord(type, group, index, 0, ByteString.EMPTY);
    }

    int getSize() {
        return HEADER_BYTES + payload.size();
    }

    /** The checksum is mixed with the segment's salt, so that records from a recycled file's earlier use are invalid. */
    void encode(ByteBuffer output, long salt) {
        int start = output.position();
        output.putInt(0)
                .putInt(payload.size())
                .put((byte) TYPES.indexOf(type))
                .putInt(group)
                .putLong(index)
                .putLong(term);
        payload.copyTo(output);
        output.putInt(start, computeChecksum(output, start, getSize(), salt));
    }

    /** Returns null unless a valid record begins at {@code offset}. The payload aliases the heap buffer {@code input}. */
    static @Nullable LogRecord decode(ByteBuffer input, int offset, long salt) {
        int maxPayloadSize = input.limit() - offset - HEADER_BYTES;
        if (maxPayloadSize < 0) {
            return null;
        }
        int payloadSize = input.getInt(offset + 4);
        int typeCode = input.get(offset + 8);
        if (payloadSize < 0
                || payloadSize > maxPayloadSize
                || typeCode < 0
                || typeCode >= TYPES.size()
                || input.getInt(offset) != computeChecksum(input, offset, HEADER_BYTES + payloadSize, salt)) {
            return null;
        }
        return new LogRecord(
                TYPES.get(typeCode),
                input.getInt(offset + 9),
                input.getLong(offset + 13),
                input.getLong(offset + TERM_OFFSET),
                UnsafeByteOperations.unsafeWrap(
                        input.array(), input.arrayOffset() + offset + HEADER_BYTES, payloadSize));
    }

    /** Returns the offset of the first valid BEGIN_BATCH from {@code firstOffset} on, or -1. */
    static int findBatch(ByteBuffer input, int firstOffset, long salt) {
        byte firstSaltByte = (byte) (salt >>> 56);
        for (int offset = firstOffset; offset <= input.limit() - HEADER_BYTES; offset++) {
            if (input.get(offset + TERM_OFFSET) == firstSaltByte && input.getLong(offset + TERM_OFFSET) == salt) {
                LogRecord record = decode(input, offset, salt);
                if (record != null && record.type() == Type.BEGIN_BATCH) {
                    return offset;
                }
            }
        }
        return -1;
    }

    private static int computeChecksum(ByteBuffer buffer, int offset, int size, long salt) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(offset + CHECKSUM_BYTES, size - CHECKSUM_BYTES));
        return (int) checksum.getValue() ^ Long.hashCode(salt);
    }
}
