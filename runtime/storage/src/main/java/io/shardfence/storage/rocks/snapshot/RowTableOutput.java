package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.TableOutput;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.table.DiskTableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;

/** Writes the table file of a restore or an import with the options and the checks of an export. */
public final class RowTableOutput implements TableOutput {
    private static final ThreadLocal<ByteBuffer> VALUE_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BulkScan.BUFFER_BYTES));

    private final ByteBuffer valueBuffer = VALUE_BUFFER.get();
    private final TableWriter writer;
    private final DiskTableFiles tableFiles;

    public RowTableOutput(Options options, DiskTableFiles tableFiles) throws IOException {
        this.tableFiles = tableFiles;
        writer = new TableWriter(options);
    }

    @Override
    public long addRow(byte[] key, byte[] value) throws IOException {
        try {
            return writer.addRow(
                    key,
                    value.length <= BulkScan.BUFFER_BYTES
                            ? valueBuffer.clear().put(value).flip()
                            : ByteBuffer.wrap(value));
        } catch (RocksDBException e) {
            throw createFailure(e);
        }
    }

    @Override
    public Supplier<@Nullable TableFile> finishFile() throws IOException {
        try {
            TableFile table = writer.finish(0, null).table();
            if (table == null) {
                return () -> null;
            }
            FileChannel channel = FileChannel.open(writer.file.getPath());
            return () -> {
                tableFiles.addExport(table, channel);
                return table;
            };
        } catch (RocksDBException e) {
            throw createFailure(e);
        }
    }

    @Override
    public void close() {
        writer.close();
    }

    private static IOException createFailure(RocksDBException cause) {
        return new IOException("cannot write a table file to memory: " + cause.getMessage(), cause);
    }
}
