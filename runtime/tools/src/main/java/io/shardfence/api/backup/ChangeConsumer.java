package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;

/** Receives deletes as well as rows. */
public interface ChangeConsumer extends RowConsumer {
    void acceptDelete(ByteString key) throws InterruptedException;
}
