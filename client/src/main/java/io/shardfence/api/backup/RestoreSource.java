package io.shardfence.api.backup;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.wire.KnownRepository;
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

    /** Writes every row into a cluster that has none but rows of this backup. It may overwrite those. */
    void loadRows(ShardfenceClient loader, long restoreToken) throws IOException, InterruptedException;

    /** Overwrites no row, and fails as {@code rejected} if one exists with another value. */
    void writeMissingRows(ShardfenceClient loader) throws IOException, InterruptedException;

    /** Writes nothing, and fails as {@code rejected} unless the cluster has every row. */
    void compareRows(ShardfenceClient client) throws IOException, InterruptedException;

    /** Valid once the rows were loaded or compared. */
    long getRowCount();
}
