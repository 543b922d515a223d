package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.backup.store.ObjectStore;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.PendingBackup;
import io.shardfence.protocol.wire.PinSummary;
import io.shardfence.protocol.wire.PruneSummary;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
            assertThatThrownBy(() -> catalog.pruneBackups(2, List.of()))
                    .hasMessageContaining(directory.relativize(corruptFile) + " is corrupt");
            backups.expectRows(intactId, List.of(intactId));
        }

        String fullId = backups.addBackup(true);
        // The intact backup stands in for the older of the two to keep.
        assertThat(catalog.pruneBackups(2, List.of()).getDeletedList()).hasSize(3);
        backups.expectRows(intactId, List.of(intactId));
        assertThat(catalog.pruneBackups(1, List.of()).getKeptList()).containsExactly(fullId);
        backups.expectRows(fullId, List.of(fullId));
    }

    @Test
    void pruneKeepsTheChainBeforeACorruptFullBackup() throws Exception {
        String intactId = backups.addBackup(true);
        flipBit(findRowFile(backups.addBackup(true)));
        backups.addBackup(false);

        assertThatThrownBy(() -> catalog.pruneBackups(1, List.of()))
                .hasMessageContaining("no backup to keep is intact");
        backups.expectRows(intactId, List.of(intactId));
    }

    @Test
    void pruneKeepsABackupWithAnUnreadableManifestUntilAnotherIsIntact() throws Exception {
        String intactId = backups.addBackup(true);
        flipBit(findRowFile(backups.addBackup(true)));
        Files.write(directory.resolve("backups").resolve(intactId), new byte[0]);

        assertThatThrownBy(() -> catalog.pruneBackups(1, List.of()))
                .hasMessageContaining("no backup to keep is intact");

        backups.addBackup(true);
        assertThat(catalog.pruneBackups(1, List.of()).getDeletedList()).contains(intactId);
    }

    @Test
    void pruneDeletesNothingBesideACorruptPendingRecord() throws Exception {
        List<String> ids = List.of(backups.addBackup(true), backups.addBackup(true));
        String pendingId = backups.uploadBackup(false).getManifest().getBackupId();
        flipBit(directory.resolve("pending").resolve(pendingId));

        assertThatThrownBy(() -> catalog.pruneBackups(1, List.of())).hasMessageContaining("pending/" + pendingId);
        assertThat(catalog.listBackupIds()).isEqualTo(ids);

        catalog.discardPending(pendingId);
        catalog.pruneBackups(1, List.of());
        assertThat(directory.resolve("data").toFile().list()).containsExactly(ids.get(1));
    }

    @Test
    void pruneKeepsTheNewestBackupsOfEachHistoryUntilTheyAreNamed() throws Exception {
        List<String> lostIds = List.of(backups.addBackup(true), backups.addBackup(false));
        List<String> newIds = List.of(beginHistory(), backups.addBackup(true));

        assertThat(catalog.pruneBackups(1, List.of()).getDeletedList()).containsExactly(lostIds.get(0), newIds.get(0));
        assertThat(catalog.pruneBackups(1, List.of()).getEarlierHistoryBackupsList())
                .containsExactly(lostIds.get(1));
        backups.expectRows(lostIds.get(1), lostIds);

        assertThatThrownBy(() -> catalog.pruneBackups(1, newIds)).isInstanceOf(IllegalArgumentException.class);
        assertThat(catalog.pruneBackups(1, lostIds).getDeletedList()).containsExactly(lostIds.get(1));
        assertThat(directory.resolve("data").toFile().list()).containsExactly(newIds.get(1));
        assertThat(directory.resolve("histories")).isEmptyDirectory();
    }

    @Test
    void damageInAnEarlierHistoryKeepsItsIntactBackupAndBlocksNoPrune() throws Exception {
        String intactId = backups.addBackup(true);
        flipBit(findRowFile(backups.addBackup(true)));
        String supersededId = beginHistory();
        backups.addBackup(true);

        assertThat(catalog.pruneBackups(1, List.of()).getDeletedList()).containsExactly(supersededId);
        backups.expectRows(intactId, List.of(intactId));
    }

    @Test
    void damagedManifestOfAnEarlierHistoryKeepsAllOlderFilesAndBlocksNoPrune() throws Exception {
        List<String> earlierIds = List.of(backups.addBackup(true), backups.addBackup(false));
        catalog.pruneBackups(1, List.of());
        flipBit(directory.resolve("backups").resolve(earlierIds.get(1)));
        String supersededId = beginHistory();
        String newestId = backups.addBackup(true);

        assertThat(catalog.pruneBackups(1, List.of()).getDeletedList()).containsExactly(supersededId);
        assertThat(directory.resolve("data").toFile().list())
                .containsExactlyInAnyOrder(earlierIds.get(0), earlierIds.get(1), newestId);
    }

    @Test
    void damagedPinOfAKeptBackupOfAnEarlierHistoryBlocksNoPrune() throws Exception {
        String pinnedId = backups.addBackup(true);
        assertThat(new RestorePin(pinnedId, -1, "target.1", -2)
                        .writeFile(backups.repository, catalog.readManifest(null)))
                .isTrue();
        try (Stream<Path> paths = Files.walk(directory)) {
            flipBit(paths.filter(path -> path.toString().contains("target.1"))
                    .findFirst()
                    .orElseThrow());
        }
        String supersededId = beginHistory();
        backups.addBackup(true);

        assertThat(catalog.pruneBackups(1, List.of()).getDeletedList()).containsExactly(supersededId);
        backups.expectRows(pinnedId, List.of(pinnedId));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unreadableManifestOfAPinnedBackupKeepsAllOlderFilesAndBlocksNoPrune(boolean onlyThePinHasIt) throws Exception {
        List<String> ids = List.of(backups.addBackup(true), backups.addBackup(false));
        RestorePin pin = new RestorePin(ids.get(1), 1, "target", 0);
        BackupManifest manifest = catalog.readManifest(null);
        assertThat(pin.writeFile(backups.repository, manifest)).isTrue();
        String supersededId = backups.addBackup(true);
        String newestId = backups.addBackup(true);
        Path damagedFile = directory.resolve("backups").resolve(pin.backupId());
        if (onlyThePinHasIt) {
            Files.delete(damagedFile);
            damagedFile = directory.resolve("restores").resolve(pin.backupId() + ".0000000000000001.target");
        }
        flipBit(damagedFile);

        PruneSummary result = catalog.pruneBackups(1, List.of());

        assertThat(result.getDeletedList()).containsExactly(ids.get(0), supersededId);
        assertThat(result.getRestorePinsList()).map(PinSummary::getBackup).containsExactly(pin.backupId());
        assertThat(directory.resolve("data").toFile().list())
                .containsExactlyInAnyOrder(ids.get(0), ids.get(1), newestId);
        FileCheck.checkLayers(backups.repository, manifest.getLayersList());

        catalog.pruneBackups(1, List.of(pin.backupId()));
        assertThat(directory.resolve("data").toFile().list()).containsExactly(newestId);
    }

    @Test
    void pruneKeepsAndReportsAPinnedBackupUntilItIsNamed() throws Exception {
        List<String> ids = List.of(backups.addBackup(true), backups.addBackup(false));
        RestorePin pin = new RestorePin(ids.get(1), -1, "target.1", -2);
        assertThat(pin.writeFile(backups.repository, catalog.readManifest(null)))
                .isTrue();
        String newestId = backups.addBackup(true);

        assertThat(catalog.pruneBackups(1, List.of()).getRestorePinsList())
                .map(PinSummary::getBackup)
                .containsExactly(pin.backupId());
        backups.expectRows(pin.backupId(), ids);

        assertThat(catalog.pruneBackups(1, List.of(pin.backupId())).getRestorePinsList())
                .isEmpty();
        assertThat(directory.resolve("data").toFile().list()).containsExactly(newestId);
    }

    @Test
    void pinBeforeAnyStoreCallOfAPruneEitherFailsOrKeepsTheFiles(@TempDir Path parent) throws Exception {
        boolean manifestWasDeleted = false;
        for (int callIndex = 0; ; callIndex++) {
            Path root = parent.resolve("run-" + callIndex);
            ModelBackups restorer = new ModelBackups(root);
            BackupManifest manifest = restorer.catalog.readManifest(restorer.addBackup(true));
            restorer.addBackup(true);
            RestorePin pin = new RestorePin(manifest.getBackupId(), 1, "target", 0);
            AtomicInteger remainingCallCount = new AtomicInteger(callIndex);
            AtomicBoolean pinned = new AtomicBoolean();
            ObjectStore store = ObjectStore.open(ModelBackups.createAccess(root));
            ObjectStore racingStore = (ObjectStore) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (proxy, method, arguments) -> {
                        if (remainingCallCount.getAndDecrement() == 0) {
                            pinned.set(pin.writeFile(restorer.repository, manifest));
                        }
                        return method.invoke(store, arguments);
                    });

            new ModelBackups(racingStore, root).catalog.pruneBackups(1, List.of());
            assertThat(remainingCallCount).hasNegativeValue();
            if (!pinned.get()) {
                break;
            }
            restorer.catalog.pruneBackups(1, List.of());

            assertThat(pin.findManifest(restorer.repository)).contains(manifest);
            FileCheck.checkLayers(restorer.repository, manifest.getLayersList());
            manifestWasDeleted |= restorer.catalog.findManifest(pin.backupId()).isEmpty();
        }
        assertThat(manifestWasDeleted).isTrue();
    }

    @Test
    void pinBelongsToTheOwnerOfTheRepository() throws Exception {
        String id = backups.addBackup(true);
        if (Files.getAttribute(directory, "unix:uid").equals(0)) {
            Files.setAttribute(directory, "unix:uid", 1234);
            Files.setAttribute(directory, "unix:gid", 5678);
        }

        new RestorePin(id, 1, "target", 0).writeFile(backups.repository, catalog.readManifest(id));

        for (String name : List.of("restores", "restores/" + id + ".0000000000000001.target")) {
            assertThat(Files.readAttributes(directory.resolve(name), "unix:uid,gid"))
                    .isEqualTo(Files.readAttributes(directory, "unix:uid,gid"));
        }
    }

    @Test
    void discardingAStalePendingRecordKeepsTheLayerOnWhichAnotherBackupBuilds() throws Exception {
        PendingBackup stale = backups.uploadBackup(true);
        List<String> ids = List.of(backups.finishBackup(stale), backups.addBackup(false));
        catalog.pruneBackups(1, List.of());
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

    private String beginHistory() throws IOException, InterruptedException {
        PendingBackup pending = backups.uploadBackup(true);
        new BackupHistories(backups.repository)
                .beginHistory(pending.getManifest().getBackupId());
        return backups.finishBackup(pending);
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
