package io.shardfence.protocol.env;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.TableFile;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A table file that the transfer thread can serve. No method waits for the disk. A callback runs exactly once, on any
 * thread, and perhaps within its call.
 */
public interface ReadableTable {
    TableFile getTable();

    long getReadableByteCount();

    /** Reads below {@link #getReadableByteCount}. The result is null if the file is deleted or unreadable. */
    void read(long offset, int byteCount, Consumer<@Nullable ByteString> onPiece);

    /** Only {@link TableFiles} calls it, on the logic thread. Later operations fail. */
    void delete();
}
