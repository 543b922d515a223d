package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HexFormat;

/**
 * The files which show that a restore has committed, and that no command has reported it. A repetition of the command then means that
 * restore, although a newer backup may exist. Unlike a {@link RestorePin}, a record protects nothing, and a prune deletes it with its backup.
 */
public final class RestoreEndRecords {
    private RestoreEndRecords() {}

    static void writeRecord(Repository repository, String backupId, long restoreId) throws IOException {
        repository.store.writeFile(getFileName(backupId, restoreId), ByteString.copyFromUtf8(backupId));
    }

    /** {@code backupId} may also be the digest of a snapshot, which has no record. */
    public static boolean hasRecord(Repository repository, String backupId, long restoreId) throws IOException {
        return Catalog.isId(backupId) && repository.store.readRange(getFileName(backupId, restoreId), 0, 1) != null;
    }

    /** Writes nothing if there is no record, as in a read-only repository. */
    public static void deleteRecord(Repository repository, String backupId, long restoreId) throws IOException {
        if (hasRecord(repository, backupId, restoreId)) {
            repository.store.deleteFile(getFileName(backupId, restoreId));
        }
    }

    private static String getFileName(String backupId, long restoreId) {
        return Catalog.getDataDirectory(backupId) + "/restored-"
                + HexFormat.of().toHexDigits(restoreId);
    }
}
