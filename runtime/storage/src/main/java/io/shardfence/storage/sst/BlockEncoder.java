package io.shardfence.storage.sst;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Builds one block at a time. An entry is three varints (the bytes that its key shares with the previous one, the other bytes of the
 * key, and the bytes of the value), the rest of the key, and the value. The offsets of the restart points and their count end the block.
 */
final class BlockEncoder {
    private static final int MAX_HEADER_BYTES = 15;

    private final int restartInterval;
    private final IntArrayList restartOffsets = new IntArrayList();
    private byte[] bytes = {};
    private int byteCount;
    private int entryCount;

    BlockEncoder(int restartInterval) {
        this.restartInterval = restartInterval;
    }

    boolean isEmpty() {
        return entryCount == 0;
    }

    int getByteCount() {
        return byteCount + Integer.BYTES * (restartOffsets.size() + 1);
    }

    /** Adds an entry whose key shares no prefix. */
    void addEntry(byte[] key, byte[] value) {
        addEntry(key, key.length, 0, value, 0, value.length);
    }

    /** The key has {@code keyLength} bytes, of which the first {@code commonLength} equal those of the previous key. */
    void addEntry(byte[] key, int keyLength, int commonLength, byte[] value, int valueOffset, int valueLength) {
        int sharedLength = commonLength;
        if (entryCount++ % restartInterval == 0) {
            restartOffsets.add(byteCount);
            sharedLength = 0;
        }
        reserveBytes(MAX_HEADER_BYTES + keyLength + valueLength);
        int offset = putVarint(byteCount, sharedLength);
        offset = putVarint(offset, keyLength - sharedLength);
        offset = putVarint(offset, valueLength);
        System.arraycopy(key, sharedLength, bytes, offset, keyLength - sharedLength);
        offset += keyLength - sharedLength;
        System.arraycopy(value, valueOffset, bytes, offset, valueLength);
        byteCount = offset + valueLength;
    }

    /** Returns the block from position 0 to the limit. It is valid until the next entry, which begins a new block. */
    ByteBuffer finishBlock() {
        reserveBytes(getByteCount() - byteCount);
        ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(byteCount);
        for (int index = 0; index < restartOffsets.size(); index++) {
            block.putInt(restartOffsets.getInt(index));
        }
        block.putInt(restartOffsets.size());
        restartOffsets.clear();
        byteCount = 0;
        entryCount = 0;
        return block.flip();
    }

    private void reserveBytes(int addedByteCount) {
        if (bytes.length - byteCount < addedByteCount) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, byteCount + addedByteCount));
        }
    }

    /** Returns the offset after the varint. */
    private int putVarint(int startOffset, int value) {
        int offset = startOffset;
        int rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            bytes[offset++] = (byte) (rest | 0x80);
        }
        bytes[offset] = (byte) rest;
        return offset + 1;
    }
}
