package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.backup.store.ObjectStore;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.PendingBackup;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ShardCut;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The backups of one shard with one chunk. Each uploads one row, whose key is the backup's id. */
final class ModelBackups {
    final Catalog catalog;
    final Repository repository;

    ModelBackups(Path directory) throws IOException {
        this(ObjectStore.open(createAccess(directory)), directory);
    }

    ModelBackups(ObjectStore store, Path directory) throws IOException {
        repository = Repository.openOrCreate(store, createAccess(directory), "cluster");
        catalog = new Catalog(repository);
    }

    static RepositoryAccess createAccess(Path directory) {
        return RepositoryAccess.newBuilder().setLocation(directory.toString()).build();
    }

    String addBackup(boolean full) throws IOException, InterruptedException {
        return finishBackup(uploadBackup(full));
    }

    PendingBackup uploadBackup(boolean full) throws IOException, InterruptedException {
        String id = catalog.createBackupId(0);
        BackupManifest base = full ? BackupManifest.getDefaultInstance() : catalog.readManifest(null);
        ShardCut cut =
                ShardCut.newBuilder().addChunks(ChunkSpace.createRange(0, 1)).build();
        PendingBackup pending = PendingBackup.newBuilder()
                .setManifest(base.toBuilder()
                        .setBackupId(id)
                        .setChunkCount(1)
                        .setRepositoryId(repository.getAccess().getRepositoryId()))
                .addCuts(cut)
                .build();
        catalog.writePending(pending);
        Row row = Row.newBuilder().setKey(ByteString.copyFromUtf8(id)).build();
        CutSource source = new CutSource(
                cut,
                !full,
                List.of(),
                (version, from, onPage) -> onPage.accept(new CutPage(() -> List.of(row), 0, null)));
        new PartWriter(repository, id, source, Integer.MAX_VALUE).writePart(progress -> {});
        return pending;
    }

    String finishBackup(PendingBackup pending) throws IOException, InterruptedException {
        catalog.publishBackup(catalog.createManifest(pending));
        catalog.deletePending(pending.getManifest().getBackupId());
        return pending.getManifest().getBackupId();
    }

    /** Reads the backup as a restore does. */
    void expectRows(String backupId, List<String> expectedKeys) throws IOException, InterruptedException {
        BackupManifest manifest = catalog.readManifest(backupId);
        FileCheck.checkLayers(repository, manifest.getLayersList());
        List<String> keys = new ArrayList<>();
        new BackupReader(repository, manifest).readSlice(0, 1, (key, value) -> keys.add(key.toStringUtf8()));
        assertThat(keys).containsExactlyInAnyOrderElementsOf(expectedKeys);
    }
}
