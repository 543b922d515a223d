package io.shardfence.backup.repository;

import io.shardfence.protocol.wire.BackupManifest;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A file that protects a backup from prunes while the cluster {@code clusterId} restores it. It holds a copy of the manifest,
 * which a prune that began earlier may still delete. See journal/bugs/nights-4.md.
 *
 * @param historyId of the cluster, so that a clone which resumes a restore has a pin of its own
 * @param restoreId random for each restore, or 0 if release 0.6.2 or an earlier one began it
 */
public record RestorePin(String backupId, long historyId, String clusterId, long restoreId) {
    static final String DIRECTORY = "restores";
    private static final Pattern FILE_NAME = Pattern.compile("([^.]+)\\.([0-9a-f]{16})\\.([^~]*)(?:~([0-9a-f]{16}))?");

    public RestorePin {
        Catalog.checkId(backupId);
    }

    static List<RestorePin> parseNames(List<String> fileNames) {
        return fileNames.stream()
                .map(FILE_NAME::matcher)
                .filter(name -> name.matches() && Catalog.isId(name.group(1)))
                .map(name -> new RestorePin(
                        name.group(1),
                        HexFormat.fromHexDigitsToLong(name.group(2)),
                        name.group(3),
                        HexFormat.fromHexDigitsToLong(Objects.requireNonNullElse(name.group(4), "0"))))
                .toList();
    }

    /** Returns whether the manifest still exists afterwards, which proves that every prune sees the pin before it deletes data. */
    public boolean writeFile(Repository repository, BackupManifest manifest) throws IOException {
        repository.writeAndReadBackRecord(getFileName(), manifest);
        return new Catalog(repository).listBackupIds().contains(backupId);
    }

    public Optional<BackupManifest> findManifest(Repository repository) throws IOException {
        return new Catalog(repository).findManifestFile(getFileName());
    }

    public void deleteFile(Repository repository) throws IOException {
        repository.store.deleteFile(getFileName());
    }

    /** Does nothing unless this pin exists. See {@link RestoreEndRecords}. */
    public void replaceWithEndRecord(Repository repository) throws IOException {
        if (repository.store.readRange(getFileName(), 0, 1) != null) {
            RestoreEndRecords.writeRecord(repository, backupId, restoreId);
            deleteFile(repository);
        }
    }

    private String getFileName() {
        return DIRECTORY + "/" + backupId + "." + HexFormat.of().toHexDigits(historyId) + "." + clusterId
                + (restoreId == 0 ? "" : "~" + HexFormat.of().toHexDigits(restoreId));
    }
}
