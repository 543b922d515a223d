package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.Row;
import java.util.List;
import java.util.function.Consumer;

/**
 * Files of rows that a server keeps for its operator, who alone deletes them. They outlive their replica. Calls take effect
 * in order, and callbacks run on the logic thread, never within their call.
 */
public interface SavedRows {
    /** Adds {@code rows} to the unfinished file {@code name}, which it creates if needed. */
    void appendRows(String name, List<Row> rows, Runnable onWritten);

    /** As {@link #appendRows}, but only the free disk space limits the files. */
    void appendIrreplaceableRows(String name, List<Row> rows, Runnable onWritten);

    /** {@code onResult} gets true once the file is durable, or false if a write failed or exceeded the space limit. */
    void finishFile(String name, Consumer<Boolean> onResult);

    /** Deletes the file {@code name} unless it is finished. */
    void abortFile(String name);

    /** Returns the paths of the finished files, as of a recent moment. */
    List<String> listFiles();

    /** Returns the paths of the server's directories whose rows only an operator deletes, as of a recent moment. */
    List<String> listRowArchives();
}
