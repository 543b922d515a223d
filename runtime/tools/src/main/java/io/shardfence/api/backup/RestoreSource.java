package io.shardfence.api.backup;

import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.wire.KnownRepository;
import io.shardfence.protocol.wire.LoadSpec;
import java.io.IOException;

/** A backup that {@link Restore} can load. */
public interface RestoreSource {
    /** Returns a name for the contents, which a copy of the backup shares. */
    String getDigest();

    /** Returns where the backup is, for the operator. */
    String getLocation();

    /**
     * Protects the backup from deletion, before the cluster is fenced. {@code resuming} says that the cluster has an
     * unfinished restore of this backup, whose id is {@code restoreId}.
     */
    default void pinBackup(long restoreId, boolean resuming) throws IOException {}

    /** Returns the repository that the cluster is to expect at its later backups, or the default instance. */
    default KnownRepository getKnownRepository() {
        return KnownRepository.getDefaultInstance();
    }

    /** Precedes the fence. Returns an estimate of the disk space that one replica of all rows takes. */
    long prepareLoad() throws IOException, InterruptedException;

    /** Completes {@code spec} with the location of the rows, and runs its job, which finishes the restore. */
    void loadRows(ShardfenceClient client, LoadSpec.Builder spec) throws IOException, InterruptedException;

    /** Passes every row to {@code consumer}, on several threads at once. */
    void readRows(RowConsumer consumer) throws IOException, InterruptedException;

    /** Valid once the rows were loaded or read. */
    long getRowCount();
}
