package io.shardfence.backup.repository;

import io.shardfence.protocol.wire.BackupManifest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A file that protects a backup from prunes while the cluster {@code clusterId} restores it. It holds a copy of the manifest,
 * which a prune that began earlier may still delete. See journal/bug-nights-4.md.
 */
public record RestorePin(String backupId, String clusterId) {
    static final String DIRECTORY = "restores";

    public RestorePin {
        Catalog.checkId(backupId);
    }

    static List<RestorePin> parseNames(List<String> fileNames) {
        return fileNames.stream()
                .map(name -> name.split("\\.", 2))
                .filter(components -> components.length == 2 && Catalog.isId(components[0]))
                .map(components -> new RestorePin(components[0], components[1]))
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

    private String getFileName() {
        return DIRECTORY + "/" + backupId + "." + clusterId;
    }
}
