package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.backup.store.ObjectStore;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupState;
import io.shardfence.protocol.wire.CollectParts;
import io.shardfence.protocol.wire.MergeItem;
import io.shardfence.protocol.wire.MergePlan;
import io.shardfence.protocol.wire.MergeSpec;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.PlanMerge;
import io.shardfence.protocol.wire.PrepareBackup;
import io.shardfence.protocol.wire.PreparedBackup;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.VerifyItem;
import io.shardfence.protocol.wire.VerifySpec;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Publication, verification, prunes and the selection of a backup agree on which backups are intact. One of two shards owns the only chunk. */
class IntactBackupTest {
    private static final int SHARD_COUNT = 2;

    @TempDir
    Path directory;

    private ModelBackups backups;
    private Catalog catalog;
    private int chunkCount = 1;
    private BackupSteps steps;
    /** Every write request so far, to be applied once more. */
    private final List<Callable<?>> writes = new CopyOnWriteArrayList<>();

    private final List<String> readFiles = new CopyOnWriteArrayList<>();
    private int clusterVersion = VersionRange.VERSION_9;
    private int ownerShard;
    private Instant clockTime = Instant.now().minus(Duration.ofDays(3));

    @BeforeEach
    void createRepository() throws IOException {
        ObjectStore store = ObjectStore.open(ModelBackups.createAccess(directory));
        backups = new ModelBackups(
                (ObjectStore) Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (proxy, method, arguments) -> {
                            if (method.getName().matches("writeFile|createFileIfAbsent")) {
                                writes.add(() -> method.invoke(store, arguments));
                            } else if (method.getName().equals("readRange")) {
                                readFiles.add((String) arguments[0]);
                            }
                            return method.invoke(store, arguments);
                        }),
                directory);
        catalog = backups.catalog;
        steps = new BackupSteps(backups.repository, notice -> {});
    }

    /** In reverse order, the first version of each file is the one that stays. */
    @ParameterizedTest
    @ValueSource(ints = {8, VersionRange.VERSION_9})
    void writesThatAreAppliedLateChangeNoBackup(int version) throws Exception {
        clusterVersion = version;
        String baseId = addBackup(false);
        writes.clear();
        BackupState state = uploadBackup(prepareBackup(false), false, Set.of());
        steps.assembleBackup(state);
        String id = state.getBackupId();

        for (int attempt = 0; attempt < 2; attempt++) {
            for (int index = writes.size() - 1; index >= 0; index--) {
                writes.get(index).call();
            }
            steps.publishBackup(id);
            backups.expectRows(id, List.of(baseId, id));
        }
    }

    @Test
    void recordWithoutCutsIsNeverPublished() throws Exception {
        String baseId = addBackup(false);
        String id = uploadBackup(prepareBackup(false), false, Set.of()).getBackupId();

        assertThatThrownBy(() -> steps.publishBackup(id)).hasMessageContaining("assembled manifest");
        assertThat(catalog.listBackupIds()).containsExactly(baseId);
    }

    @Test
    void emptyBackupOfAnEarlierReleaseIsNotIntact() throws Exception {
        String intactId = addBackup(false);
        String emptyId = catalog.createBackupId(0);
        publishEmptyManifest(emptyId);

        assertThat(Catalog.findDefect(catalog.readManifest(emptyId))).isPresent();
        assertThatThrownBy(() -> verifyBackup(emptyId, VerifySpec.newBuilder().setQuick(true)))
                .hasMessageContaining("names no rows");
        assertThatThrownBy(() -> new BackupReader(backups.repository, catalog.readManifest(emptyId)))
                .hasMessageContaining("names no rows");
        assertThatThrownBy(() -> catalog.pruneBackups(1, List.of())).hasMessageContaining("names no rows");
        assertThatThrownBy(catalog::selectDefaultBackupId).hasMessageContaining("without its rows");

        String fullId = addBackup(false);
        backups.expectRows(fullId, List.of(fullId));
        assertThat(catalog.pruneBackups(2, List.of()).getKeptList()).containsExactly(intactId, emptyId, fullId);
    }

    @Test
    void pruneKeepsTheNewestConfirmedBackup() throws Exception {
        addBackup(false);
        String confirmedId = addBackup(false);
        finishBackup(uploadBackup(prepareBackup(false), true, Set.of()));
        String newestId = addBackup(false);

        assertThat(catalog.pruneBackups(1, List.of()).getKeptList()).containsExactly(confirmedId, newestId);
        assertThatThrownBy(catalog::selectDefaultBackupId).hasMessageContaining("no second replica");
        assertThatThrownBy(() -> BackupsByTime.selectBackup(catalog, Instant.now()))
                .hasMessageContaining("no second replica");
    }

    @Test
    void unconfirmedRowsFollowTheirChunkUntilItsOwnerUploadsEveryRow() throws Exception {
        addBackup(false);
        finishBackup(uploadBackup(prepareBackup(false), true, Set.of()));
        ownerShard = 1;

        PreparedBackup afterMove = prepareBackup(false);
        assertThat(afterMove.getUnconfirmedChunks().toByteArray()).containsExactly(1);
        assertThat(finishBackup(uploadBackup(afterMove, false, Set.of(0))).getUnconfirmedShardsList())
                .containsExactly(1);

        BackupManifest repaired = finishBackup(uploadBackup(prepareBackup(false), false, Set.of(1)));
        assertThat(Catalog.findDefect(repaired)).isEmpty();
        assertThat(repaired.getLayersCount()).isEqualTo(4);
    }

    @Test
    void unconfirmedBackupOfAnEarlierReleaseIsFollowedByAFullOne() throws Exception {
        clusterVersion = 8;
        finishBackup(uploadBackup(prepareBackup(false), true, Set.of()));
        clusterVersion = VersionRange.VERSION_9;

        BackupManifest next = catalog.readManifest(addBackup(false));

        assertThat(next.getLayersCount()).isOne();
        assertThat(Catalog.findDefect(next)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"merge", "export"})
    void anyReaderThatFindsDamageWithdrawsTheVerification(String reader) throws Exception {
        String intactId = addBackup(false);
        String damagedId = addBackup(false);
        String newestId = addBackup(false);
        writes.clear();
        verifyBackup(newestId, VerifySpec.newBuilder().setOnlyNew(true));
        List<Callable<?>> recordWrites = List.copyOf(writes);
        flipBit(damagedId);

        assertThatThrownBy(() -> {
                    if (reader.equals("merge")) {
                        mergeLayers(planMerge());
                    } else {
                        backups.expectRows(newestId, List.of());
                    }
                })
                .hasMessageContaining("is corrupt");
        for (Callable<?> write : recordWrites) {
            write.call();
        }

        assertThatThrownBy(() -> catalog.pruneBackups(2, List.of())).hasMessageContaining("no backup to keep");
        assertThatThrownBy(() -> verifyBackup(newestId, VerifySpec.newBuilder().setOnlyNew(true)))
                .hasMessageContaining(damagedId);
        assertThatThrownBy(() -> verifyBackup(newestId, VerifySpec.newBuilder().setQuick(true)))
                .hasMessageContaining(damagedId + "/shard-0/rows-");
        assertThat(findBaseDamage()).isPresent();
        backups.expectRows(intactId, List.of(intactId));

        flipBit(damagedId);
        verifyBackup(newestId, VerifySpec.newBuilder().setOnlyNew(true));
        assertThat(findBaseDamage()).isEmpty();
        assertThat(catalog.pruneBackups(2, List.of()).getDeletedList()).containsExactly(intactId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageOfAnOlderBackupConcernsTheNewestOnlyIfThatSharesTheFile(boolean isNewestFull) throws Exception {
        String olderId = addBackup(false);
        String newestId = addBackup(isNewestFull);
        flipBit(olderId);

        assertThatThrownBy(() -> verifyBackup(olderId, VerifySpec.newBuilder()))
                .hasMessageContaining("is corrupt")
                .matches(e -> e.getMessage().contains(Repositories.formatNewestDamage(newestId)) != isNewestFull);
        if (isNewestFull) {
            assertThat(catalog.pruneBackups(1, List.of()).getDeletedList()).containsExactly(olderId);
        } else {
            assertThatThrownBy(() -> catalog.pruneBackups(1, List.of()))
                    .hasMessageContaining(Repositories.formatNewestDamage(newestId));
            assertThat(catalog.listBackupIds()).containsExactly(olderId, newestId);
        }
    }

    @Test
    void pruneThatWouldDeleteTheLastIntactBackupNamesTheNewest() throws Exception {
        addBackup(false);
        String newestId = addBackup(false);
        flipBit(newestId);

        assertThatThrownBy(() -> catalog.pruneBackups(1, List.of()))
                .hasMessageContaining(Repositories.NO_INTACT_BACKUP)
                .hasMessageContaining(Repositories.formatNewestDamage(newestId));
    }

    @Test
    void pruneTrustsNoVerificationFromBeforeTheNewestBackup() throws Exception {
        String intactId = addBackup(false);
        String damagedId = addBackup(false);
        VerificationRecords records = new VerificationRecords(backups.repository, toMicros(clockTime));
        for (PartSummary part : FileCheck.listParts(
                backups.repository, catalog.readManifest(damagedId).getLayersList())) {
            records.writeRecord(part);
        }
        flipBit(damagedId);
        verifyBackup(addBackup(false), VerifySpec.newBuilder().setOnlyNew(true));

        assertThatThrownBy(() -> catalog.pruneBackups(2, List.of())).hasMessageContaining("no backup to keep");
        backups.expectRows(intactId, List.of(intactId));
    }

    @Test
    void damagedBackupToKeepHasASubstituteAndIsReadOnlyOnce() throws Exception {
        String expiredId = addBackup(true);
        String substituteId = addBackup(true);
        flipBit(addBackup(true));
        addBackup(true);

        assertThat(catalog.pruneBackups(2, List.of()).getDeletedList()).containsExactly(expiredId);
        readFiles.clear();
        assertThat(catalog.pruneBackups(2, List.of()).getKeptList()).hasSize(3).startsWith(substituteId);
        assertThat(readFiles).noneMatch(file -> file.contains("/rows-"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupBeforeASplitStaysOnlyIfTheCopyOfItsLayerIsLost(boolean losesCopy) throws Exception {
        String expiredId = addBackup(true);
        chunkCount = 2;
        String copyFile = catalog.readManifest(addBackup(false)).getLayers(1).getFile();
        addBackup(true);
        assertThat(copyFile)
                .contains(expiredId)
                .isNotEqualTo(catalog.readManifest(expiredId).getLayers(0).getFile());
        if (losesCopy) {
            Files.delete(directory.resolve(copyFile));
        }
        readFiles.clear();

        assertThat(catalog.pruneBackups(2, List.of()).getKeptList()).hasSize(losesCopy ? 3 : 2);
        assertThat(readFiles).noneMatch(file -> file.contains(expiredId) && file.contains("/rows-"));
    }

    @Test
    void verificationOfAPrunedBackupReportsNoDamage() throws Exception {
        String prunedId = addBackup(true);
        addBackup(true);
        catalog.pruneBackups(1, List.of());

        assertThatThrownBy(() -> verifyBackup(prunedId, VerifySpec.newBuilder()))
                .hasMessageStartingWith("retryable: a prune has deleted");
    }

    @Test
    void smallerMergeDoesNotDisplaceALargerOne() throws Exception {
        String baseId = addBackup(false);
        addBackup(false);
        addBackup(false);
        MergePlan all = planMerge();
        MergePlan smaller =
                planMerge().toBuilder().removeLayers(2).setBaseId(baseId).build();

        mergeLayers(all);
        mergeLayers(smaller);

        assertThat(catalog.readManifest(addBackup(false)).getLayersCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void selectionByTimeRefusesToSkipAMisdatedBackup(boolean isInFuture) throws Exception {
        addBackup(false);
        Instant rightTime = clockTime;
        clockTime = (isInFuture ? Instant.now() : rightTime).plus(Duration.ofHours(8));
        String misdatedId = addBackup(false);
        if (!isInFuture) {
            clockTime = rightTime.plus(Duration.ofHours(2));
            addBackup(false);
        }

        assertThatThrownBy(() -> BackupsByTime.selectBackup(catalog, rightTime.plus(Duration.ofHours(2))))
                .hasMessageContaining(misdatedId + " is dated after");
    }

    /** As release 0.7.0 made it from the first pending record. */
    private void publishEmptyManifest(String id) throws IOException {
        BackupManifest manifest = catalog.readManifest(null).toBuilder()
                .setBackupId(id)
                .setLayers(
                        0,
                        backups.repository.writeRecord(
                                Catalog.getDataDirectory(id) + "/layer-0", BackupLayer.getDefaultInstance()))
                .build();
        backups.repository.writeRecord(Catalog.MANIFEST_DIRECTORY + "/" + id, manifest);
    }

    private String addBackup(boolean full) throws IOException, InterruptedException {
        return finishBackup(uploadBackup(prepareBackup(full), false, Set.of())).getBackupId();
    }

    private PreparedBackup prepareBackup(boolean full) throws IOException {
        clockTime = clockTime.plus(Duration.ofHours(1));
        return steps.prepareBackup(PrepareBackup.newBuilder()
                .setFull(full)
                .setTimeUs(toMicros(clockTime))
                .build());
    }

    /** The owner uploads one row, whose key is the backup's id. */
    private BackupState uploadBackup(PreparedBackup prepared, boolean unconfirmed, Set<Integer> fullShards)
            throws IOException, InterruptedException {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            ShardCut.Builder cut =
                    ShardCut.newBuilder().setShard(shard).setRowVersion(1).setChunkCount(chunkCount);
            List<Row> rows = new ArrayList<>();
            if (shard == ownerShard) {
                cut.addChunks(ChunkSpace.createRange(0, chunkCount));
                rows.add(Row.newBuilder()
                        .setKey(ByteString.copyFromUtf8(prepared.getBackupId()))
                        .build());
            }
            CutSource source = new CutSource(
                    cut.build(),
                    prepared.getBaseRowVersion() > 0 && !fullShards.contains(shard),
                    List.of(),
                    (version, from, onPage) -> onPage.accept(new CutPage(() -> rows, 0, null, unconfirmed)));
            new PartWriter(backups.repository, prepared.getBackupId(), source, Integer.MAX_VALUE)
                    .writePart(progress -> {});
        }
        return BackupState.newBuilder()
                .setBackupId(prepared.getBackupId())
                .setBaseRowVersion(prepared.getBaseRowVersion())
                .setPredecessorId(prepared.getPredecessorId())
                .setContinuesPredecessor(true)
                .setCutIndexes(ByteString.copyFrom(new byte[SHARD_COUNT * Long.BYTES]))
                .setChunkCount(chunkCount)
                .setTimeUs(toMicros(clockTime))
                .setClusterVersion(clusterVersion)
                .build();
    }

    private BackupManifest finishBackup(BackupState state) throws IOException, InterruptedException {
        steps.assembleBackup(state);
        return steps.publishBackup(state.getBackupId());
    }

    private Optional<String> findBaseDamage() throws IOException, InterruptedException {
        String id = uploadBackup(prepareBackup(false), false, Set.of()).getBackupId();
        Optional<String> damage = steps.collectParts(CollectParts.newBuilder()
                .setBackupId(id)
                .setShardCount(SHARD_COUNT)
                .setHasBase(true)
                .build());
        catalog.discardPending(id);
        return damage;
    }

    private void verifyBackup(String id, VerifySpec.Builder spec) throws IOException, InterruptedException {
        new BackupVerifier(backups.repository, notice -> {})
                .verifyItem(VerifyItem.newBuilder()
                        .setItemCount(1)
                        .setSpec(spec.setBackup(id))
                        .build());
    }

    private MergePlan planMerge() throws IOException {
        return new MergeSteps(backups.repository)
                        .planMerge(PlanMerge.newBuilder()
                                .setSpec(MergeSpec.newBuilder().setAll(true))
                                .build())
                        .orElseThrow()
                        .toBuilder()
                        .setItemCount(1)
                        .build();
    }

    private void mergeLayers(MergePlan plan) throws IOException, InterruptedException {
        MergeSteps merges = new MergeSteps(backups.repository);
        merges.mergeItem(MergeItem.newBuilder().setPlan(plan).build());
        merges.publishMerge(plan);
    }

    private void flipBit(String backupId) throws IOException {
        try (Stream<Path> paths = Files.list(directory.resolve(Catalog.getShardDirectory(backupId, ownerShard)))) {
            Path file = paths.filter(path -> path.getFileName().toString().startsWith("rows-"))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[10] ^= 1;
            Files.write(file, bytes);
        }
    }

    private static long toMicros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }
}
