package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.BlobSpan;
import io.shardfence.protocol.wire.BlockIndex;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowList;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;

/** The blocks and the index of one data file, in memory. */
final class DataFile {
    /** A restore reads whole blocks, and larger ones compress little better. */
    static final int REPOSITORY_BLOCK_BYTES = 384 << 10;

    /** Bounds a block of tiny rows. */
    private static final int ROW_OVERHEAD_BYTES = 16;

    /** Enough to keep the threads of an upload's {@code compressors} busy. */
    private static final int MAX_PENDING_BLOCK_COUNT = 6;

    private final FileBuffer buffer;
    private final int maxBlockBytes;
    private final UnaryOperator<ByteString> blobCopier;
    private final BlockIndex.Builder index = BlockIndex.newBuilder();
    private final Executor compressors;
    private final Queue<PendingBlock> pendingBlocks = new ArrayDeque<>();
    private final RowList.Builder block = RowList.newBuilder();
    private final BlobSpan.Builder blockSpan = BlobSpan.newBuilder();
    private int blockBytes;

    private record PendingBlock(BlobSpan positions, Future<CompressedMessage> message) {}

    /** {@code blobCopier} is as in {@link FileBuffer#appendBlob}. {@code compressors} may run a task on the calling thread. */
    DataFile(FileBuffer buffer, int maxBlockBytes, UnaryOperator<ByteString> blobCopier, Executor compressors) {
        this.compressors = compressors;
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
        return blockBytes == 0 && pendingBlocks.isEmpty() && index.getBlocksCount() == 0;
    }

    /** The rows must come in row order. {@code position} is that of the key. */
    void addRow(long position, Row row) throws IOException {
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
    BlobSpan finishFile() throws IOException {
        finishBlock();
        appendBlocks(0);
        return BlobSpan.newBuilder()
                .setBlob(buffer.appendBlob(index.build()))
                .setFirstPosition(index.getBlocks(0).getFirstPosition())
                .setLastPosition(index.getBlocks(index.getBlocksCount() - 1).getLastPosition())
                .build();
    }

    private void finishBlock() throws IOException {
        if (blockBytes > 0) {
            RowList rows = block.build();
            pendingBlocks.add(new PendingBlock(
                    blockSpan.build(),
                    CompletableFuture.supplyAsync(() -> new CompressedMessage(rows, buffer.getName()), compressors)));
            block.clear();
            blockBytes = 0;
            appendBlocks(MAX_PENDING_BLOCK_COUNT);
        }
    }

    /** Appends the blocks that are compressed, and waits until at most {@code maxPendingCount} others remain. */
    private void appendBlocks(int maxPendingCount) throws IOException {
        while (pendingBlocks.size() > maxPendingCount
                || (!pendingBlocks.isEmpty()
                        && pendingBlocks.element().message().isDone())) {
            PendingBlock oldest = pendingBlocks.remove();
            try {
                BlobReference blob = buffer.appendBlob(ParallelTasks.awaitTask(oldest.message()), blobCopier);
                index.addBlocks(
                        oldest.positions().toBuilder().setBlob(blob.toBuilder().clearFile()));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted during the compression of " + buffer.getName());
            }
        }
    }
}
