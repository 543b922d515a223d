package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.BlobSpan;
import io.shardfence.protocol.wire.BlockIndex;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowList;
import java.util.function.UnaryOperator;

/** The blocks and the index of one data file, in memory. */
final class DataFile {
    /** A restore reads whole blocks, and larger ones compress little better. */
    static final int REPOSITORY_BLOCK_BYTES = 384 << 10;

    /** Bounds a block of tiny rows. */
    private static final int ROW_OVERHEAD_BYTES = 16;

    private final FileBuffer buffer;
    private final int maxBlockBytes;
    private final UnaryOperator<ByteString> blobCopier;
    private final BlockIndex.Builder index = BlockIndex.newBuilder();
    private final RowList.Builder block = RowList.newBuilder();
    private final BlobSpan.Builder blockSpan = BlobSpan.newBuilder();
    private int blockBytes;

    /** {@code blobCopier} is as in {@link FileBuffer#appendBlob}. */
    DataFile(FileBuffer buffer, int maxBlockBytes, UnaryOperator<ByteString> blobCopier) {
        this.buffer = buffer;
        this.maxBlockBytes = maxBlockBytes;
        this.blobCopier = blobCopier;
    }

    FileBuffer getBuffer() {
        return buffer;
    }

    /** Returns the size of the finished blocks. */
    int getByteCount() {
        return buffer.getContents().size();
    }

    boolean isEmpty() {
        return blockBytes == 0 && index.getBlocksCount() == 0;
    }

    /** The rows must come in row order. {@code position} is that of the key. */
    void addRow(long position, Row row) {
        if (blockBytes == 0) {
            blockSpan.setFirstPosition(position);
        }
        blockSpan.setLastPosition(position);
        block.addRows(row);
        blockBytes += ROW_OVERHEAD_BYTES + row.getKey().size() + row.getValue().size();
        if (blockBytes >= maxBlockBytes) {
            finishBlock();
        }
    }

    /** Appends the index, and returns the file's entry in its run. The file must not be empty. */
    BlobSpan finishFile() {
        finishBlock();
        return BlobSpan.newBuilder()
                .setBlob(buffer.appendBlob(index.build()))
                .setFirstPosition(index.getBlocks(0).getFirstPosition())
                .setLastPosition(index.getBlocks(index.getBlocksCount() - 1).getLastPosition())
                .build();
    }

    private void finishBlock() {
        if (blockBytes > 0) {
            index.addBlocks(blockSpan.setBlob(
                    buffer.appendBlob(block.build(), blobCopier).toBuilder().clearFile()));
            block.clear();
            blockBytes = 0;
        }
    }
}
