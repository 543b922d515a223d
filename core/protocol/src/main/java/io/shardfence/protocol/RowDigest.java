package io.shardfence.protocol;

import java.nio.ByteBuffer;

/** The row count and a 64-bit digest of a sequence of rows. */
public final class RowDigest {
    /** A checksum's call costs more than its work on a small row, so the bytes are collected first. */
    private static final int BUFFER_BYTES = 8 << 10;

    private final TableChecksum checksum = new TableChecksum();
    private final ByteBuffer pending = ByteBuffer.allocate(BUFFER_BYTES);
    private long rowCount;

    /** Leaves the positions of both buffers unchanged. */
    public void addRow(ByteBuffer key, ByteBuffer value) {
        rowCount++;
        reserveBytes(2 * Integer.BYTES);
        pending.putInt(key.remaining()).putInt(value.remaining());
        addBytes(key);
        addBytes(value);
    }

    public boolean matches(RowDigest other) {
        flushPending();
        other.flushPending();
        return rowCount == other.rowCount && checksum.toTableFile(0).equals(other.checksum.toTableFile(0));
    }

    private void addBytes(ByteBuffer buffer) {
        int byteCount = buffer.remaining();
        reserveBytes(byteCount);
        if (byteCount > BUFFER_BYTES) {
            checksum.update(buffer.duplicate());
        } else {
            pending.put(pending.position(), buffer, buffer.position(), byteCount)
                    .position(pending.position() + byteCount);
        }
    }

    private void reserveBytes(int byteCount) {
        if (pending.remaining() < byteCount) {
            flushPending();
        }
    }

    private void flushPending() {
        checksum.update(pending.flip());
        pending.clear();
    }
}
