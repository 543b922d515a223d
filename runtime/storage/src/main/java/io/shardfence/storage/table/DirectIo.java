package io.shardfence.storage.table;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.sun.nio.file.ExtendedOpenOption;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.TableChecksum;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Blocking reads and appends that bypass the page cache. They leave no dirty pages for the log's fsync to wait behind, and
 * evict nothing that users read. See journal/table-transfer.md.
 */
final class DirectIo {
    private final int blockBytes;
    /** Holds any piece, extended to whole blocks at both ends. */
    private final ThreadLocal<ByteBuffer> buffers;

    @SuppressWarnings("ThreadLocalUsage") // The alignment depends on the file system.
    DirectIo(int blockBytes) {
        this.blockBytes = blockBytes;
        buffers = ThreadLocal.withInitial(
                () -> ByteBuffer.allocateDirect(roundUp(Limits.MAX_PIECE_BYTES) + 2 * blockBytes)
                        .alignedSlice(blockBytes));
    }

    /** Creates the file if needed, and adds {@code piece} to {@code checksum}, which covers the earlier bytes. */
    void append(Path path, ByteString piece, TableChecksum checksum) throws IOException {
        try (FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE, ExtendedOpenOption.DIRECT)) {
            long fileBytes = channel.size();
            if (fileBytes != checksum.getByteCount()) {
                throw new IOException(
                        "it has " + fileBytes + " bytes, but " + checksum.getByteCount() + " were appended");
            }
            int tailBytes = (int) (fileBytes % blockBytes);
            long position = fileBytes - tailBytes;
            ByteBuffer buffer = readBlocks(channel, position, tailBytes);
            piece.copyTo(buffer.clear().position(tailBytes));
            checksum.update(buffer.slice(tailBytes, piece.size()));
            buffer.position(0).limit(roundUp(tailBytes + piece.size()));
            while (buffer.hasRemaining()) {
                channel.write(buffer, position + buffer.position());
            }
            channel.truncate(fileBytes + piece.size());
        }
    }

    /** Fills the start of {@code target}, and returns false if the file is too short. */
    boolean read(Path path, long offset, byte[] target, int byteCount) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ, ExtendedOpenOption.DIRECT)) {
            int skippedBytes = (int) (offset % blockBytes);
            ByteBuffer buffer = readBlocks(channel, offset - skippedBytes, skippedBytes + byteCount);
            boolean complete = buffer.remaining() >= skippedBytes + byteCount;
            if (complete) {
                buffer.get(skippedBytes, target, 0, byteCount);
            }
            return complete;
        }
    }

    TableChecksum computeChecksum(Path path) throws IOException {
        TableChecksum checksum = new TableChecksum();
        try (FileChannel channel = FileChannel.open(path, READ, ExtendedOpenOption.DIRECT)) {
            for (long position = 0; position < channel.size(); position += roundUp(Limits.MAX_PIECE_BYTES)) {
                checksum.update(readBlocks(channel, position, Limits.MAX_PIECE_BYTES));
            }
        }
        return checksum;
    }

    /** Returns the thread's buffer with the blocks that cover {@code byteCount}, or with fewer bytes at the file's end. */
    private ByteBuffer readBlocks(FileChannel channel, long position, int byteCount) throws IOException {
        ByteBuffer buffer = buffers.get().clear().limit(roundUp(byteCount));
        boolean hasMore = buffer.hasRemaining();
        while (hasMore) {
            hasMore = channel.read(buffer, position + buffer.position()) > 0
                    && buffer.hasRemaining()
                    && buffer.position() % blockBytes == 0;
        }
        return buffer.flip();
    }

    private int roundUp(int byteCount) {
        return (byteCount + blockBytes - 1) / blockBytes * blockBytes;
    }
}
