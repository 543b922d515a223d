package io.shardfence.storage.sst;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** The location of a stored block. {@code byteCount} excludes its trailer. */
public record BlockHandle(long offset, int byteCount) {
    public static BlockHandle decode(CodedInputStream input) throws IOException {
        long offset = input.readRawVarint64();
        long byteCount = input.readRawVarint64();
        if (offset < 0 || byteCount < 0 || byteCount > Integer.MAX_VALUE - TableFormat.BLOCK_TRAILER_BYTES) {
            throw new MalformedTableException("a block handle has offset " + offset + " and size " + byteCount);
        }
        return new BlockHandle(offset, (int) byteCount);
    }

    byte[] encode() throws IOException {
        byte[] bytes = new byte
                [CodedOutputStream.computeUInt64SizeNoTag(offset)
                        + CodedOutputStream.computeUInt32SizeNoTag(byteCount)];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        output.writeUInt64NoTag(offset);
        output.writeUInt32NoTag(byteCount);
        return bytes;
    }
}
