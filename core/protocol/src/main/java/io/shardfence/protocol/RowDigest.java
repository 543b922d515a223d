package io.shardfence.protocol;

import java.nio.ByteBuffer;

/** The row count and a 64-bit digest of a sequence of rows. */
public final class RowDigest {
    private final TableChecksum checksum = new TableChecksum();
    private final ByteBuffer lengths = ByteBuffer.allocate(2 * Integer.BYTES);
    private long rowCount;

    /** Leaves the positions of both buffers unchanged. */
    public void addRow(ByteBuffer key, ByteBuffer value) {
        rowCount++;
        checksum.update(lengths.clear()
                .putInt(key.remaining())
                .putInt(value.remaining())
                .flip());
        addBytes(key);
        addBytes(value);
    }

    public boolean matches(RowDigest other) {
        return rowCount == other.rowCount && checksum.toTableFile(0).equals(other.checksum.toTableFile(0));
    }

    private void addBytes(ByteBuffer buffer) {
        int position = buffer.position();
        checksum.update(buffer);
        buffer.position(position);
    }
}
