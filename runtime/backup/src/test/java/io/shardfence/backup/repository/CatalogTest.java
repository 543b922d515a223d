package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.backup.store.ObjectStore;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.PendingBackup;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogTest {
    @TempDir
    Path directory;

    private ModelBackups backups;
    private Catalog catalog;

    @BeforeEach
    void createRepository() throws IOException {
        backups = new ModelBackups(directory);
        catalog = backups.catalog;
    }

    @Test
    void pruneKeepsTheLastIntactBackupUntilAnotherIsIntact() throws Exception {
        String intactId = backups.addBackup(true);
        Path corruptFile = findRowFile(backups.addBackup(false));
        flipBit(corruptFile);

        for (int night = 0; night < 3; night++) {
            backups.addBackup(false);
            assertThatThrownBy(() -> catalog.pruneBackups(2))
                    .hasMessageContaining(directory.relativize(corruptFile) + " is corrupt");
            backups.expectRows(intactId, List.of(intactId));
        }

        String fullId = backups.addBackup(true);
        assertThat(catalog.pruneBackups(2)).hasSize(4);
        backups.expectRows(fullId, List.of(fullId));
    }

    @Test
    void pruneKeepsTheChainBeforeACorruptFullBackup() throws Exception {
        String intactId = backups.addBackup(true);
        flipBit(findRowFile(backups.addBackup(true)));
        backups.addBackup(false);

        assertThatThrownBy(() -> catalog.pruneBackups(1)).hasMessageContaining("no backup to keep is intact");
        backups.expectRows(intactId, List.of(intactId));
    }

    @Test
    void pruneKeepsABackupWithAnUnreadableManifestUntilAnotherIsIntact() throws Exception {
        String intactId = backups.addBackup(true);
        flipBit(findRowFile(backups.addBackup(true)));
        Files.write(directory.resolve("backups").resolve(intactId), new byte[0]);

        assertThatThrownBy(() -> catalog.pruneBackups(1)).hasMessageContaining("no backup to keep is intact");

        backups.addBackup(true);
        assertThat(catalog.pruneBackups(1)).contains(intactId);
    }

    @Test
    void pruneDeletesNothingBesideACorruptPendingRecord() throws Exception {
        List<String> ids = List.of(backups.addBackup(true), backups.addBackup(true));
        String pendingId = backups.uploadBackup(false).getManifest().getBackupId();
        flipBit(directory.resolve("pending").resolve(pendingId));

        assertThatThrownBy(() -> catalog.pruneBackups(1)).hasMessageContaining("pending/" + pendingId);
        assertThat(catalog.listBackupIds()).isEqualTo(ids);

        catalog.discardPending(pendingId);
        catalog.pruneBackups(1);
        assertThat(directory.resolve("data").toFile().list()).containsExactly(ids.get(1));
    }

    @Test
    void discardingAStalePendingRecordKeepsTheLayerOnWhichAnotherBackupBuilds() throws Exception {
        PendingBackup stale = backups.uploadBackup(true);
        List<String> ids = List.of(backups.finishBackup(stale), backups.addBackup(false));
        catalog.pruneBackups(1);
        catalog.writePending(stale);

        catalog.discardPending(ids.get(0));

        backups.expectRows(ids.get(1), ids);
        assertThat(catalog.listPendingIds()).isEmpty();
    }

    @Test
    void newBackupDoesNotYieldToOneThatItHasDiscarded() throws Exception {
        PendingBackup discarded = backups.uploadBackup(true);
        catalog.discardPending(discarded.getManifest().getBackupId());

        String id = catalog.createBackupId(0);
        catalog.writePending(discarded);

        assertThat(id).startsWith("00000002-");
        catalog.requireHighestId(id);
    }

    @Test
    void manifestOfADiscardedBackupIsWithdrawn() throws Exception {
        BackupManifest manifest = catalog.createManifest(backups.uploadBackup(true));
        catalog.discardPending(manifest.getBackupId());

        assertThatThrownBy(() -> catalog.publishBackup(manifest)).hasMessageContaining("is missing");
        assertThat(catalog.listBackupIds()).isEmpty();
    }

    @Test
    void slowerCreatorAdoptsTheHeaderOfTheFasterOne(@TempDir Path root) throws Exception {
        ObjectStore store = ObjectStore.open(ModelBackups.createAccess(root));
        List<String> ids = new ArrayList<>();
        ObjectStore slowStore = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (proxy, method, arguments) -> {
                    if (ids.isEmpty() && method.getName().matches("writeFile|createFileIfAbsent")) {
                        ids.add(new ModelBackups(root).addBackup(true));
                    }
                    return method.invoke(store, arguments);
                });

        ModelBackups slower = new ModelBackups(slowStore, root);

        slower.expectRows(ids.get(0), ids);
    }

    private Path findRowFile(String backupId) throws IOException {
        try (Stream<Path> paths = Files.list(directory.resolve(Catalog.getShardDirectory(backupId, 0)))) {
            return paths.filter(path -> path.getFileName().toString().startsWith("rows-"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static void flipBit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[10] ^= 1;
        Files.write(file, bytes);
    }
}
