package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.TableFile;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table file that one thread writes into memory, from rows that come from no store. */
public interface TableOutput extends AutoCloseable {
    /** Adds a row under its absolute key, which must ascend. Returns the growth of the file. */
    long addRow(byte[] key, byte[] value) throws IOException;

    /**
     * Ends a file that has rows, and compares it with them. The logic thread must call the result once. That adds the file to the
     * exports of {@link TableFiles}, or returns null if it was damaged.
     */
    Supplier<@Nullable TableFile> finishFile() throws IOException;

    @Override
    void close();
}
