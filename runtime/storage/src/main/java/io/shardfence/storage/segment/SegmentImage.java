package io.shardfence.storage.segment;

import com.sun.nio.file.ExtendedOpenOption;
import io.shardfence.storage.UnreadableBlockException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A segment's file as the device has it, with zeros for each unreadable block. It is read with direct I/O, because after a
 * failed sync Linux keeps pages readable that it never wrote, and one unreadable block fails a buffered read of its whole folio.
 */
final class SegmentImage {
    final Segment segment;
    final ByteBuffer file;

    /** The JDK refuses direct I/O that is not aligned to the file system's block, which can be larger than a page. */
    private final int blockBytes;

    private @Nullable UnreadableBlockException readFailure;
    private int unreadableEndOffset;

    SegmentImage(Segment segment) throws IOException {
        this.segment = segment;
        blockBytes = (int)
                Math.max(CommitSlot.PAGE_BYTES, Files.getFileStore(segment.path).getBlockSize());
        try (FileChannel channel = FileChannel.open(segment.path, ExtendedOpenOption.DIRECT)) {
            file = ByteBuffer.allocate(Math.toIntExact(channel.size()));
            ByteBuffer blocks = allocateBlocks(Math.max(blockBytes, Segment.MAX_TRANSFER_BYTES));
            readBlocks(channel, blocks, 0, file.capacity(), blocks.capacity());
        }
    }

    /** Returns the failure of the first unreadable block, or null. */
    @Nullable
    UnreadableBlockException getReadFailure() {
        return readFailure;
    }

    /** Returns whether a block is unreadable that ends after the record offset {@code offset}. */
    boolean hasUnreadableBlockAfter(int offset) {
        return unreadableEndOffset > segment.recordsOffset + offset;
    }

    /** Overwrites the block of {@code fileOffset} and cuts off the later ones, because the kernel reads a block that changes only in part. */
    void replaceBlocksFrom(int fileOffset) throws IOException {
        int blockOffset = fileOffset - fileOffset % blockBytes;
        ByteBuffer block = allocateBlocks(blockBytes).put(0, file, blockOffset, fileOffset - blockOffset);
        try (FileChannel channel =
                FileChannel.open(segment.path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)) {
            channel.write(block, blockOffset);
            channel.truncate((long) blockOffset + blockBytes);
        }
    }

    private void readBlocks(FileChannel channel, ByteBuffer blocks, int startOffset, int endOffset, int readBytes) {
        for (int offset = startOffset; offset < endOffset; offset += readBytes) {
            int byteCount = Math.min(readBytes, endOffset - offset);
            try {
                if (channel.read(blocks.clear().limit(readBytes), offset) < byteCount) {
                    throw new IOException("it returned fewer than " + byteCount + " bytes");
                }
                file.put(offset, blocks, 0, byteCount);
            } catch (IOException e) {
                if (readBytes > blockBytes) {
                    readBlocks(channel, blocks, offset, offset + byteCount, blockBytes);
                } else {
                    readFailure = readFailure == null ? new UnreadableBlockException(offset, e) : readFailure;
                    unreadableEndOffset = offset + blockBytes;
                }
            }
        }
    }

    private ByteBuffer allocateBlocks(int byteCount) {
        return ByteBuffer.allocateDirect(byteCount + 2 * blockBytes)
                .alignedSlice(blockBytes)
                .slice(0, byteCount);
    }
}
