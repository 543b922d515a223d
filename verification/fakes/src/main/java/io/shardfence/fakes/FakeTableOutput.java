package io.shardfence.fakes;

import io.shardfence.protocol.env.TableOutput;
import io.shardfence.protocol.wire.TableFile;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table file of a {@link FakeStateStore} that is written row by row. It suffers the faults of an export. */
final class FakeTableOutput implements TableOutput {
    private final FakeTableFiles tableFiles;
    private StateImage rows = StateImage.EMPTY;

    FakeTableOutput(FakeTableFiles tableFiles) {
        this.tableFiles = tableFiles;
    }

    @Override
    public long addRow(byte[] key, byte[] value) {
        if (!rows.entries().isEmpty() && Arrays.compareUnsigned(rows.entries().lastKey(), key) >= 0) {
            throw new IllegalArgumentException("the key " + Arrays.toString(key) + " of a table file does not ascend");
        }
        rows = rows.put(key, value);
        return (long) key.length + value.length;
    }

    @Override
    public Supplier<@Nullable TableFile> finishFile() {
        return () -> tableFiles.exportRows(rows);
    }

    @Override
    public void close() {}
}
