package io.shardfence.storage.sst;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.security.SecureRandom;

/** Appends blocks to a file. */
public class BlockOutput {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final SecureRandom CONTEXT_GENERATOR = new SecureRandom();

    /** It is never 0, which would take the offset out of the checksums. */
    final int checksumContext = (int) CONTEXT_GENERATOR.nextLong(1, 1L << Integer.SIZE);

    private final WritableByteChannel channel;
    private final BlockCompression compression;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private long byteCount;

    public BlockOutput(WritableByteChannel channel, BlockCompression compression) {
        this.channel = channel;
        this.compression = compression;
    }

    /** Includes the bytes that are not written yet. */
    public long getByteCount() {
        return byteCount;
    }

    BlockHandle writeBlock(ByteBuffer block, boolean compresses) throws IOException {
        ByteBuffer stored = compression.encodeBlock(
                block, compresses, TableFormat.computeChecksumModifier(checksumContext, byteCount));
        BlockHandle handle = new BlockHandle(byteCount, stored.remaining() - TableFormat.BLOCK_TRAILER_BYTES);
        appendBytes(stored);
        return handle;
    }

    /** Ends the file. */
    void writeFooter(ByteBuffer footer) throws IOException {
        appendBytes(footer);
        flushBuffer();
    }

    private void appendBytes(ByteBuffer bytes) throws IOException {
        byteCount += bytes.remaining();
        if (bytes.remaining() > buffer.remaining()) {
            flushBuffer();
        }
        if (bytes.remaining() > buffer.remaining()) {
            writeFully(bytes);
        } else {
            buffer.put(bytes);
        }
    }

    private void flushBuffer() throws IOException {
        writeFully(buffer.flip());
        buffer.clear();
    }

    private void writeFully(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
    }
}
