package io.shardfence.storage.table;

import static io.shardfence.storage.table.BulkIo.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.config.PieceArrays;
import io.shardfence.protocol.TableChecksum;
import io.shardfence.protocol.env.IncomingTable;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.table.BlockPool.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An incoming file. Pieces collect in blocks, several of which are written at a time. */
final class DiskTable implements IncomingTable {
    final Path path;

    private final TableFile table;
    /** Null unless the file is inherited. */
    private final @Nullable Path labelPath;

    private final BulkIo io;
    private final BlockPool pool;

    /** The blocks that are still in memory, by index. */
    private final Map<Long, Block> blocks = new HashMap<>();

    /** The block that is not full yet. Whoever takes it must write or release it. */
    private final AtomicReference<@Nullable Block> openBlock = new AtomicReference<>();

    private final AtomicLong writtenByteCount = new AtomicLong();
    private final CompletableFuture<Void> lastWrite = new CompletableFuture<>();
    private @Nullable FileChannel channel;
    private long appendedByteCount;
    private volatile boolean writeFailed;
    private volatile boolean deleted;

    DiskTable(TableFile table, Path path, @Nullable Path labelPath, BulkIo io, BlockPool pool) {
        this.labelPath = labelPath;
        this.table = table;
        this.path = path;
        this.io = io;
        this.pool = pool;
    }

    @Override
    public TableFile getTable() {
        return table;
    }

    @Override
    public long getReadableByteCount() {
        return appendedByteCount;
    }

    @Override
    public long getWrittenByteCount() {
        return writtenByteCount.get();
    }

    /** A piece is smaller than a block, so it spans at most two. */
    @Override
    public void append(ByteString piece, Runnable onDone) {
        int headBytes = Math.min(piece.size(), BLOCK_BYTES - (int) (appendedByteCount % BLOCK_BYTES));
        appendToBlock(piece.substring(0, headBytes), onDone);
        if (headBytes < piece.size()) {
            appendToBlock(piece.substring(headBytes), () -> {});
        }
        PieceArrays.recycle(piece);
        if (deleted) {
            releaseOpenBlock();
        }
    }

    @Override
    public void read(long offset, int byteCount, Consumer<@Nullable ByteString> onPiece) {
        byte[] array = PieceArrays.allocate(byteCount);
        ByteString piece = UnsafeByteOperations.unsafeWrap(array, 0, byteCount);
        int headBytes = Math.min(byteCount, BLOCK_BYTES - (int) (offset % BLOCK_BYTES));
        int missingStart = copyFromBlock(offset, array, 0, headBytes) ? headBytes : 0;
        int missingEnd =
                copyFromBlock(offset + headBytes, array, headBytes, byteCount - headBytes) ? headBytes : byteCount;
        if (deleted || missingStart == missingEnd) {
            onPiece.accept(deleted ? null : piece);
            return;
        }
        io.submit(createTask(onPiece, null, file -> {
            io.readFully(file, offset + missingStart, ByteBuffer.wrap(array, missingStart, missingEnd - missingStart));
            return piece;
        }));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Submitting throws nothing.
    public void verify(Consumer<Verdict> onVerdict) {
        lastWrite.thenRun(() -> io.submitLongTask(createTask(onVerdict, Verdict.CORRUPT, this::readBack)));
    }

    @Override
    public void delete() {
        deleted = true;
        releaseOpenBlock();
        io.submit(this::deleteFile);
    }

    /** Blocks while it reads the file. */
    boolean verifyInherited() throws IOException {
        writtenByteCount.set(table.getByteCount());
        try (FileChannel file = io.openFile(path, READ)) {
            return hasChecksum(file);
        }
    }

    private void appendToBlock(ByteString bytes, Runnable onDone) {
        long index = appendedByteCount / BLOCK_BYTES;
        int start = (int) (appendedByteCount % BLOCK_BYTES);
        int end = start + bytes.size();
        Block previous = openBlock.getAndSet(null);
        Block block = previous != null ? previous : pool.takeBlock(() -> blocks.remove(index));
        blocks.put(index, block);
        bytes.copyTo(block.buffer.slice(start, bytes.size()));
        appendedByteCount += bytes.size();
        if (end < BLOCK_BYTES && appendedByteCount < table.getByteCount()) {
            openBlock.set(block);
            onDone.run();
            return;
        }
        Consumer<Boolean> onWritten = succeeded -> {
            if (!succeeded) {
                writeFailed = true;
            }
            block.released = true;
            if (writtenByteCount.addAndGet(end) == table.getByteCount()) {
                lastWrite.complete(null);
            }
            onDone.run();
        };
        io.submit(createTask(onWritten, false, file -> {
            io.writeBlock(file, block.buffer, end, index * BLOCK_BYTES);
            return true;
        }));
    }

    private boolean copyFromBlock(long offset, byte[] target, int targetIndex, int byteCount) {
        Block block = blocks.get(offset / BLOCK_BYTES);
        if (block != null) {
            block.buffer.get((int) (offset % BLOCK_BYTES), target, targetIndex, byteCount);
        }
        return block != null;
    }

    private Verdict readBack(FileChannel file) throws IOException {
        if (writeFailed) {
            return Verdict.WRITE_FAILED;
        }
        file.truncate(table.getByteCount());

        return hasChecksum(file) && Files.exists(path) ? Verdict.INTACT : Verdict.CORRUPT;
    }

    private boolean hasChecksum(FileChannel file) throws IOException {
        TableChecksum checksum = new TableChecksum();
        for (long offset = 0; offset < table.getByteCount(); offset += BLOCK_BYTES) {
            checksum.update(io.readBytes(file, offset, (int) Math.min(BLOCK_BYTES, table.getByteCount() - offset)));
        }
        return checksum.toTableFile(table.getId()).equals(table);
    }

    /** {@code onResult} gets {@code failureResult} if the file is deleted or {@code operation} fails. */
    private <T extends @Nullable Object> BulkIo.Task createTask(
            Consumer<T> onResult, @Nullable T failureResult, Operation<T> operation) {
        return () -> {
            T result = failureResult;
            try {
                result = operation.run(openChannel());
            } catch (IOException e) {
                if (!deleted) {
                    throw e;
                }
            } finally {
                onResult.accept(result);
            }
        };
    }

    private void releaseOpenBlock() {
        Block block = openBlock.getAndSet(null);
        if (block != null) {
            block.released = true;
        }
    }

    private synchronized FileChannel openChannel() throws IOException {
        if (deleted) {
            throw new ClosedChannelException();
        } else if (channel == null) {
            channel = io.openFile(path, CREATE_NEW, READ, WRITE);
        }
        return channel;
    }

    private synchronized void deleteFile() throws IOException {
        if (channel != null) {
            channel.close();
        }
        if (labelPath != null) {
            Files.deleteIfExists(labelPath);
        }
        Files.deleteIfExists(path);
    }

    private interface Operation<T> {
        @Nullable
        T run(FileChannel file) throws IOException;
    }
}
