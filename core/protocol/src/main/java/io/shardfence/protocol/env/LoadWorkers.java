package io.shardfence.protocol.env;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.FileRange;
import io.shardfence.protocol.wire.LoadSource;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ServeFiles;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the sources of restores and imports on other threads. Calls and callbacks run on the logic thread. */
public interface LoadWorkers {
    /** Runs {@code task} on another thread. {@code onEnd} runs exactly once, never within the call, and with null after a success. */
    void startTask(LoadSource source, RepositoryAccess access, Task task, Consumer<@Nullable Failure> onEnd);

    /** Returns a number that rises whenever a source supplies data to any task, so that a slow source differs from a hung one. */
    long getReadCount();

    /** Takes a command's answers to reads of its files. {@code onReads} gets the next reads, or none after a second. */
    void serveFiles(ServeFiles answers, Consumer<List<FileRange>> onReads);

    /**
     * Asks the command that serves {@code source} whether it still runs. {@code onEnd} runs exactly once and never within the call. It
     * gets null as soon as the command has answered, and otherwise a failure after a timeout.
     */
    void probeCommand(LoadSource source, Consumer<@Nullable Failure> onEnd);

    /** {@code rejected} means that the source is damaged, as far as this server can tell. */
    record Failure(String reason, boolean rejected) {}

    interface Task {
        void runTask(RowReader reader) throws IOException;
    }

    interface RowReader {
        /** Visits the rows between two unsigned positions, both inclusive, in row order. Returns false if {@code visitor} did. */
        boolean readRows(long firstPosition, long lastPosition, RowVisitor visitor) throws IOException;

        /** As the other {@code readRows}, but may leave out the rows at {@code firstPosition} whose keys precede {@code firstKey}. */
        default boolean readRows(long firstPosition, ByteString firstKey, long lastPosition, RowVisitor visitor)
                throws IOException {
            return readRows(firstPosition, lastPosition, visitor);
        }
    }

    interface RowVisitor {
        /** {@code row} has its checksum unless the source predates those. Returns false to end the read. */
        boolean visitRow(long position, Row row) throws IOException;
    }
}
