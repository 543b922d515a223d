package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.backup.store.ObjectStore;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.PrunePlan;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.VerifyItem;
import io.shardfence.protocol.wire.VerifySpec;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupVerifierTest {
    private static final long NOW_US = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());

    private Path directory;
    private ModelBackups backups;

    @BeforeEach
    void createRepository(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        backups = new ModelBackups(directory);
    }

    @Test
    void recordsExpireAtDifferentTimesWithinFifteenToThirtyDays() throws Exception {
        String id = backups.addBackup(true);
        for (int count = 1; count < 30; count++) {
            id = backups.addBackup(false);
        }
        assertThat(verifyNew(id, 0)).isEqualTo(30);

        List<Long> nightlyCounts = new ArrayList<>();
        for (int day = 1; day <= 30; day++) {
            nightlyCounts.add(verifyNew(id, day));
        }

        assertThat(nightlyCounts.subList(0, 15)).containsOnly(0L);
        assertThat(nightlyCounts.stream().mapToLong(Long::longValue).sum()).isEqualTo(30);
        assertThat(nightlyCounts).allMatch(count -> count < 20);
    }

    @Test
    void damagedRecordOrOneFromTheFutureCountsAsNone() throws Exception {
        String id = backups.addBackup(true);
        verifyNew(id, 400);
        assertThat(verifyNew(id, 0)).isOne();

        flipBit(id, "verified");

        assertThat(verifyNew(id, 0)).isOne();
        assertThat(verifyNew(id, 0)).isZero();
    }

    /** A repeated upload writes another part into the same directory. */
    @Test
    void recordOfAnotherPartInTheSameDirectoryCountsAsNone() throws Exception {
        String id = backups.addBackup(true);
        PartSummary part = FileCheck.listParts(
                        backups.repository, backups.catalog.readManifest(id).getLayersList())
                .get(0);
        PartSummary.Builder otherPart = part.toBuilder();
        otherPart.getPartBuilder().setHash(part.getPart().getHash() + 1);
        new VerificationRecords(backups.repository, NOW_US).writeRecord(otherPart.build());

        assertThat(verifyNew(id, 0)).isOne();
    }

    @Test
    void pruneReliesOnARecordOnlyUntilAVerifyFindsDamage() throws Exception {
        String oldId = backups.addBackup(true);
        String newId = backups.addBackup(true);
        verifyNew(newId, 0);
        flipBit(newId, "rows-");
        PruneSpec spec = PruneSpec.newBuilder().setKeep(1).build();
        Pruner pruner = new Pruner(backups.repository, backups.catalog);
        assertThat(pruner.planPrune(spec).getDeletedIdsList()).containsExactly(oldId);

        assertThatThrownBy(
                        () -> new BackupVerifier(backups.repository, notice -> {}).verifyItem(createItem(newId, false)))
                .hasMessageContaining("rows-");

        assertThatThrownBy(() -> pruner.planPrune(spec)).hasMessageContaining("no backup to keep is intact");
    }

    @Test
    void pruneReadsAPartWhoseRecordHasExpired() throws Exception {
        backups.addBackup(true);
        String newId = backups.addBackup(true);
        verifyNew(newId, -31);
        flipBit(newId, "rows-");

        assertThatThrownBy(() -> backups.catalog.pruneBackups(1, List.of()))
                .hasMessageContaining("no backup to keep is intact");
    }

    @Test
    void pruneReadsNoRowsIfABackupWasPublishedAfterTheVerifiedOne() throws Exception {
        String prunedId = backups.addBackup(true);
        verifyNew(backups.addBackup(true), 0);
        verifyNew(backups.addBackup(true), 0);
        backups.addBackup(false);
        List<String> readFiles = new CopyOnWriteArrayList<>();
        ObjectStore store = ObjectStore.open(ModelBackups.createAccess(directory));
        ObjectStore recordingStore = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("readRange")) {
                        readFiles.add((String) arguments[0]);
                    }
                    return method.invoke(store, arguments);
                });

        Catalog catalog = new ModelBackups(recordingStore, directory).catalog;

        assertThat(catalog.pruneBackups(3, List.of()).getDeletedList()).containsExactly(prunedId);
        assertThat(readFiles).isNotEmpty().noneMatch(file -> file.contains("rows-"));
    }

    @Test
    void delayedPlanDeletesNothingOnceABackupThatItKeepsIsGone() throws Exception {
        String oldId = backups.addBackup(true);
        String newId = backups.addBackup(true);
        Pruner pruner = new Pruner(backups.repository, backups.catalog);
        PrunePlan plan = pruner.planPrune(PruneSpec.newBuilder().setKeep(1).build());
        backups.catalog.deleteManifest(newId);

        assertThatThrownBy(() -> pruner.executePlan(plan)).hasMessageContaining("another prune");

        backups.expectRows(oldId, List.of(oldId));
    }

    /** Returns the number of rows that it has read. */
    private long verifyNew(String id, int daysFromNow) throws IOException, InterruptedException {
        VerificationRecords records =
                new VerificationRecords(backups.repository, NOW_US + TimeUnit.DAYS.toMicros(daysFromNow));
        return new BackupVerifier(backups.repository, records, notice -> {})
                .verifyItem(createItem(id, true))
                .getRowCount();
    }

    private static VerifyItem createItem(String id, boolean onlyNew) {
        return VerifyItem.newBuilder()
                .setItemCount(1)
                .setSpec(VerifySpec.newBuilder().setBackup(id).setOnlyNew(onlyNew))
                .build();
    }

    private void flipBit(String id, String prefix) throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve("data").resolve(id))) {
            Path file = paths.filter(path -> path.getFileName().toString().startsWith(prefix))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 4] ^= 1;
            Files.write(file, bytes);
        }
    }
}
