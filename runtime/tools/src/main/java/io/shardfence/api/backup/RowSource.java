package io.shardfence.api.backup;

import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import java.io.IOException;

/** Rows from a file, a backup or a cluster. */
public interface RowSource {
    void readRows(RowConsumer consumer) throws IOException, InterruptedException;
}
