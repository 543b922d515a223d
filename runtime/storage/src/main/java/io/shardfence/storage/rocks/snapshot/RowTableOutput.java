package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.TableOutput;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.table.DiskTableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the table file of a restore or an import with the format and the checks of an export. */
public final class RowTableOutput implements TableOutput {
    private final TableWriter writer = new TableWriter();
    private final DiskTableFiles tableFiles;

    public RowTableOutput(DiskTableFiles tableFiles) throws IOException {
        this.tableFiles = tableFiles;
    }

    @Override
    public long addRow(byte[] key, byte[] value) throws IOException {
        return writer.addRow(key, ByteBuffer.wrap(value));
    }

    @Override
    public Supplier<@Nullable TableFile> finishFile() throws IOException {
        TableFile table = writer.finish(0, null).table();
        if (table == null) {
            return () -> null;
        }
        FileChannel channel = FileChannel.open(writer.file.getPath());
        return () -> {
            tableFiles.addExport(table, channel);
            return table;
        };
    }

    @Override
    public void close() {
        writer.close();
    }
}
