package io.shardfence.storage.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.config.PieceArrays;
import io.shardfence.protocol.env.ReadableTable;
import io.shardfence.protocol.wire.TableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An export in a {@link MemoryFile}, which is read without leaving the calling thread. */
final class ExportedTable implements ReadableTable {
    private final TableFile table;
    private final FileChannel channel;
    private final BulkIo io;

    ExportedTable(TableFile table, FileChannel channel, BulkIo io) {
        this.table = table;
        this.channel = channel;
        this.io = io;
    }

    @Override
    public TableFile getTable() {
        return table;
    }

    @Override
    public long getReadableByteCount() {
        return table.getByteCount();
    }

    @Override
    public void read(long offset, int byteCount, Consumer<@Nullable ByteString> onPiece) {
        byte[] array = PieceArrays.allocate(byteCount);
        boolean complete;
        try {
            complete = channel.read(ByteBuffer.wrap(array, 0, byteCount), offset) == byteCount;
        } catch (IOException e) {
            complete = false;
        }
        onPiece.accept(complete ? UnsafeByteOperations.unsafeWrap(array, 0, byteCount) : null);
    }

    /** Freeing the pages takes milliseconds. */
    @Override
    public void delete() {
        io.submit(channel::close);
    }
}
