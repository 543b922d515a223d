package io.shardfence.protocol;

import java.nio.ByteBuffer;

/** The count and a 64-bit digest of a sequence of rows and deletions. */
public final class RowDigest {
    /** A checksum's call costs more than its work on a small row, so the bytes are collected first. */
    private static final int BUFFER_BYTES = 8 << 10;

    private static final int DELETION_LENGTH = -1;

    private final TableChecksum checksum = new TableChecksum();
    private final byte[] pending = new byte[BUFFER_BYTES];
    private int pendingByteCount;
    private long rowCount;

    /** The key is the first {@code keyLength} bytes of {@code key}. */
    public void addRow(byte[] key, int keyLength, byte[] value, int valueOffset, int valueLength) {
        addKey(key, keyLength, valueLength);
        addBytes(value, valueOffset, valueLength);
    }

    public void addDeletion(byte[] key, int keyLength) {
        addKey(key, keyLength, DELETION_LENGTH);
    }

    public boolean matches(RowDigest other) {
        flushPending();
        other.flushPending();
        return rowCount == other.rowCount && checksum.toTableFile(0).equals(other.checksum.toTableFile(0));
    }

    private void addKey(byte[] key, int keyLength, int valueLength) {
        rowCount++;
        addLength(keyLength);
        addLength(valueLength);
        addBytes(key, 0, keyLength);
    }

    private void addLength(int length) {
        reserveBytes(Integer.BYTES);
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            pending[pendingByteCount++] = (byte) (length >>> shift);
        }
    }

    private void addBytes(byte[] bytes, int offset, int byteCount) {
        reserveBytes(byteCount);
        if (byteCount > BUFFER_BYTES) {
            checksum.update(ByteBuffer.wrap(bytes, offset, byteCount));
        } else {
            System.arraycopy(bytes, offset, pending, pendingByteCount, byteCount);
            pendingByteCount += byteCount;
        }
    }

    private void reserveBytes(int byteCount) {
        if (BUFFER_BYTES - pendingByteCount < byteCount) {
            flushPending();
        }
    }

    private void flushPending() {
        checksum.update(ByteBuffer.wrap(pending, 0, pendingByteCount));
        pendingByteCount = 0;
    }
}
