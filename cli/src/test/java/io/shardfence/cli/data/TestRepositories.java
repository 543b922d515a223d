package io.shardfence.cli.data;

import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.PendingBackup;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Puts a repository into states that only a failure at one exact step would cause. */
final class TestRepositories {
    private TestRepositories() {}

    /** Turns a finished backup into an assembled one that lacks its manifest. */
    static void unpublishBackup(Path location, String backupId) throws IOException {
        try (Repository repository = Repository.open(
                RepositoryAccess.newBuilder().setLocation(location.toString()).build())) {
            Catalog catalog = new Catalog(repository);
            BackupManifest manifest = catalog.readManifest(backupId);
            PendingBackup.Builder pending = PendingBackup.newBuilder()
                    .setAssembled(manifest)
                    .setManifest(manifest.toBuilder().removeLayers(0));
            for (int shard = 0; shard < manifest.getCutsCount(); shard++) {
                PartSummary part = catalog.findPart(backupId, shard).orElseThrow();
                pending.addCuts(part.getCut().toBuilder().addAllChunks(part.getChunksList()));
            }
            catalog.writePending(pending.build());
        }
        Files.delete(location.resolve("backups").resolve(backupId));
    }
}
