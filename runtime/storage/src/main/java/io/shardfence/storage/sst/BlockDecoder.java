package io.shardfence.storage.sst;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Iterates over the entries of a block in the format of {@link BlockEncoder}. It also checks the restart points, which only a lookup
 * uses, so that a lookup finds exactly the entries that it has returned.
 */
public final class BlockDecoder {
    /** The upper bits of a block's last word are flags. */
    static final int RESTART_COUNT_MASK = (1 << 28) - 1;

    private ByteBuffer block = ByteBuffer.allocate(0);
    private byte[] bytes = {};
    private int entriesEnd;
    private int restartCount;
    private int restartIndex;
    private int nextRestartOffset;
    private int offset;
    private byte[] key = {};
    private int keyLength;
    private int valueLength;

    /** Moves before the first entry of {@code newBlock}, which is the start of an array up to the buffer's limit. */
    public BlockDecoder openBlock(ByteBuffer newBlock) throws MalformedTableException {
        block = newBlock.order(ByteOrder.LITTLE_ENDIAN);
        bytes = block.array();
        restartCount = block.limit() < Integer.BYTES ? 0 : getLastWord() & RESTART_COUNT_MASK;
        entriesEnd = block.limit() - Integer.BYTES * (restartCount + 1);
        if (restartCount == 0 || entriesEnd <= 0 || block.getInt(entriesEnd) != 0) {
            throw new MalformedTableException(
                    "a block of " + block.limit() + " bytes has " + restartCount + " restart points, or none at 0");
        }
        restartIndex = 0;
        nextRestartOffset = 0;
        offset = 0;
        keyLength = 0;
        valueLength = 0;
        return this;
    }

    /** A flag changes how RocksDB looks for a key in the block. */
    boolean hasFlags() {
        return getLastWord() != restartCount;
    }

    /** Moves to the next entry, and returns whether there is one. */
    public boolean advance() throws MalformedTableException {
        if (offset == entriesEnd) {
            if (restartIndex != restartCount) {
                throw new MalformedTableException("restart point " + restartIndex + " of a block begins no entry");
            }
            return false;
        }
        boolean isRestart = offset == nextRestartOffset;
        if (isRestart) {
            restartIndex++;
            nextRestartOffset =
                    restartIndex < restartCount ? block.getInt(entriesEnd + Integer.BYTES * restartIndex) : -1;
        }
        int sharedLength = readVarint();
        int suffixLength = readVarint();
        valueLength = readVarint();
        if (sharedLength > (isRestart ? 0 : keyLength) || (long) suffixLength + valueLength > entriesEnd - offset) {
            throw new MalformedTableException("the entry before offset " + offset + " of a block has a wrong length");
        }
        keyLength = sharedLength + suffixLength;
        if (key.length < keyLength) {
            key = Arrays.copyOf(key, 2 * keyLength);
        }
        System.arraycopy(bytes, offset, key, sharedLength, suffixLength);
        offset += suffixLength + valueLength;
        return true;
    }

    public byte[] copyKey() {
        return Arrays.copyOf(key, keyLength);
    }

    public byte[] copyValue() {
        return Arrays.copyOfRange(bytes, getValueOffset(), offset);
    }

    /** For an entry of an index or a metaindex. */
    public BlockHandle decodeHandle() throws IOException {
        return BlockHandle.decode(CodedInputStream.newInstance(bytes, getValueOffset(), valueLength));
    }

    /** The key is at the start of this array, until the next entry. */
    byte[] getKeyBytes() {
        return key;
    }

    int getKeyLength() {
        return keyLength;
    }

    /** The value is at {@link #getValueOffset} of this array. */
    byte[] getBlockBytes() {
        return bytes;
    }

    int getValueOffset() {
        return offset - valueLength;
    }

    int getValueLength() {
        return valueLength;
    }

    private int getLastWord() {
        return block.getInt(block.limit() - Integer.BYTES);
    }

    private int readVarint() throws MalformedTableException {
        int value = 0;
        // Four bytes hold 256 MiB, which exceeds every length.
        for (int shift = 0; shift < 28 && offset < entriesEnd; shift += 7) {
            int next = bytes[offset++];
            value |= (next & 0x7f) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new MalformedTableException("the varint before offset " + offset + " of a block does not end");
    }
}
