package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Findings;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.env.TokenBucket;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupState;
import io.shardfence.protocol.wire.CheckLayers;
import io.shardfence.protocol.wire.CollectParts;
import io.shardfence.protocol.wire.LayerFinding;
import io.shardfence.protocol.wire.LayerFindings;
import io.shardfence.protocol.wire.MergeItem;
import io.shardfence.protocol.wire.MergePlan;
import io.shardfence.protocol.wire.MergeSpec;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PlanMerge;
import io.shardfence.protocol.wire.PrepareBackup;
import io.shardfence.protocol.wire.PreparedBackup;
import io.shardfence.protocol.wire.PrunePlan;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.VerifyItem;
import io.shardfence.protocol.wire.VerifySpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the real steps of backups, merges and prunes on a model of a cluster with writes, deletes, moves and splits. */
class LayerMergeTest {

    private static final int KEY_COUNT = 600;

    private final Map<ByteString, ByteString> rows = new HashMap<>();
    private final Set<ByteString> changedKeys = new HashSet<>();
    private final Map<String, Map<ByteString, ByteString>> rowsByBackup = new HashMap<>();
    private final List<Integer> ownersByChunk = new ArrayList<>(List.of(0, 1, 2, 0));
    private final List<String> baseDamages = new ArrayList<>();
    private final Random random = new Random(1);
    private Path directory;
    private Repository repository;
    private Catalog catalog;
    private BackupSteps steps;
    private MergeSteps merges;
    private long timeUs;
    private int shardCount = 3;

    @BeforeEach
    void createRepository(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        repository = Repository.openOrCreate(ModelBackups.createAccess(directory), "cluster");
        catalog = new Catalog(repository);
        steps = new BackupSteps(repository, notice -> {});
        merges = new MergeSteps(repository);
        changeRows(3 * KEY_COUNT);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void everyKeptBackupIsExactBesideSlowMergesAndPrunes(long seed) throws Exception {
        random.setSeed(seed);
        BackupManifest first = addBackup(false);
        List<MergePlan> runningPlans = new ArrayList<>();
        for (int round = 0; round < 100; round++) {
            changeRows(random.nextInt(60));
            ownersByChunk.set(random.nextInt(ownersByChunk.size()), random.nextInt(shardCount));
            if (round % 30 == 10) {
                List<Integer> owners = ownersByChunk.stream()
                        .flatMap(owner -> Stream.of(owner, owner))
                        .toList();
                ownersByChunk.clear();
                ownersByChunk.addAll(owners);
            }
            BackupManifest manifest = addBackup(false, random.nextInt(20 * shardCount));
            assertThat(manifest.getLayersCount()).isBetween(2, 24);

            String busyId = runningPlans.isEmpty()
                    ? ""
                    : runningPlans.get(runningPlans.size() - 1).getBackupId();
            planMerge(false, busyId).ifPresent(runningPlans::add);
            if (!runningPlans.isEmpty() && random.nextInt(3) == 0) {
                runMerge(runningPlans.remove(random.nextInt(runningPlans.size())));
            }
            if (round % 3 == 0) {
                for (String id : catalog.pruneBackups(3, List.of()).getKeptList()) {
                    assertExactRows(id);
                }
            }
        }

        assertThat(directory.resolve(Catalog.getDataDirectory(first.getBackupId())))
                .doesNotExist();
    }

    @Test
    void repeatedItemFailsIfAFileOfAFinishedPartIsMissing() throws Exception {
        addBackup(false);
        changeRows(100);
        addBackup(false);
        MergeItem item = MergeItem.newBuilder()
                .setPlan(planMerge(true, "").orElseThrow())
                .build();
        merges.mergeItem(item);
        Files.delete(
                listFiles(item.getPlan().getDirectory() + "/part-0/full/rows-").get(0));

        assertThatThrownBy(() -> merges.mergeItem(item)).hasMessageContaining("the merged layer is incomplete");
    }

    @Test
    void discardedMergeLeavesNoFileAndAnotherMergeWhole() throws Exception {
        addBackup(false);
        changeRows(100);
        addBackup(false);
        MergePlan failed = planMerge(true, "").orElseThrow();
        MergePlan other = planMerge(true, "").orElseThrow();
        merges.mergeItem(MergeItem.newBuilder().setPlan(failed).build());
        runMerge(other);
        List<Path> expectedFiles = listFiles(other.getDirectory());
        assertThat(listFiles(failed.getDirectory())).isNotEmpty();

        PrunePlan.Builder prune = new Pruner(repository, new Catalog(repository))
                .planPrune(PruneSpec.newBuilder().setKeep(2).build()).toBuilder();
        prune.addAbandonedMergesBuilder().setPlan(failed);
        prune.addAbandonedMergesBuilder().setPlan(other);
        new Pruner(repository, new Catalog(repository)).executePlan(prune.build());

        assertThat(listFiles(failed.getDirectory())).isEmpty();
        assertThat(listFiles(other.getDirectory())).isNotEmpty().isEqualTo(expectedFiles);
        assertThatThrownBy(() -> merges.discardMerge(failed.toBuilder()
                        .setDirectory(Catalog.getDataDirectory(failed.getBackupId()))
                        .build()))
                .hasMessageContaining("is not the directory of a merge");
    }

    /** A prune that keeps the first backup would rely on those records, although nothing has read that shard's first part. */
    @Test
    void verificationRecordsNoPartThatAFullPartHides() throws Exception {
        BackupManifest first = addBackup(false);
        changeRows(100);
        BackupManifest second = addBackup(false, 0);
        VerifyItem.Builder item = VerifyItem.newBuilder().setItemCount(1);
        item.getSpecBuilder().setBackup(second.getBackupId());
        BackupVerifier verifier = new BackupVerifier(repository, notice -> {});
        verifier.verifyItem(item.build());
        verifier.verifyItem(item.setRecords(true).build());

        assertThat(new VerificationRecords(repository)
                        .listUnverified(FileCheck.listParts(repository, second.getLayersList())))
                .isEqualTo(FileCheck.listParts(repository, first.getLayersList()));
    }

    @Test
    void mergeKeepsTheDeletesOfRowsInOlderLayers() throws Exception {
        addBackup(false);
        for (int round = 0; round < MergePolicy.MIN_LAYER_COUNT + 1; round++) {
            changeRows(10);
            addBackup(false);
        }

        MergePlan plan = planMerge(false, "").orElseThrow();
        runMerge(plan);
        BackupManifest manifest = addBackup(false);

        assertThat(plan.getBaseId()).isNotEmpty();
        assertThat(manifest.getLayersCount()).isEqualTo(MergePolicy.MIN_LAYER_COUNT + 4 - plan.getLayersCount());
        assertExactRows(manifest.getBackupId());
    }

    @Test
    void oldBaseIsMergedSoThatAPruneFreesDeletedRows() throws Exception {
        long fullByteCount = addBackup(false).getTotalByteCount();
        changedKeys.addAll(rows.keySet());
        rows.clear();
        assertThat(MergePolicy.needsMerge(addBackup(false))).isFalse();
        timeUs += TimeUnit.DAYS.toMicros(MergePolicy.MAX_BASE_AGE.toDays());
        assertThat(MergePolicy.needsMerge(addBackup(false))).isTrue();

        runMerge(planMerge(false, "").orElseThrow());
        BackupManifest manifest = addBackup(false);
        catalog.pruneBackups(1, List.of());

        assertThat(planMerge(false, "")).isEmpty();
        assertThat(manifest.getTotalByteCount()).isLessThan(fullByteCount / 5);
        assertThat(listFiles("rows-")).isEmpty();
        assertExactRows(manifest.getBackupId());
    }

    @Test
    void pruneKeepsTheInputsOfADamagedMerge() throws Exception {
        addBackup(false);
        changeRows(10);
        String intactId = addBackup(false).getBackupId();
        runMerge(planMerge(true, "").orElseThrow());
        addBackup(false);
        catalog.pruneBackups(2, List.of());
        flipByte(listFiles("/full/rows-").get(0));

        assertThatThrownBy(() -> catalog.pruneBackups(1, List.of()))
                .hasMessageContaining("no backup to keep is intact");
        assertExactRows(intactId);
    }

    @Test
    void scheduledPruneNeedsTheFilesOfTheSuccessorAndOfItsProof() throws Exception {
        addBackup(true);
        String successorId = addBackup(true).getBackupId();
        String newestId = addBackup(true).getBackupId();
        new BackupVerifier(repository, notice -> {})
                .verifyItem(VerifyItem.newBuilder()
                        .setSpec(VerifySpec.newBuilder().setBackup(newestId).setOnlyNew(true))
                        .setItemCount(1)
                        .build());
        Supplier<Pruner> pruners = () -> new Pruner(repository, catalog);
        PruneSpec spec = PruneSpec.newBuilder().setKeep(2).build();
        assertThat(pruners.get().planPrune(spec).getDeletedIdsList()).hasSize(1);

        Files.delete(listFiles(successorId + "/shard-0/rows-").get(0));
        assertThat(pruners.get().planPrune(spec).getDeletedIdsList()).isEmpty();

        Files.delete(listFiles(newestId + "/shard-0/rows-").get(0));
        assertThatThrownBy(() -> pruners.get().planPrune(spec))
                .hasMessageContaining(newestId)
                .hasMessageContaining("is missing");
    }

    @Test
    void groupsOfShardsShareTheChecksOfABackupAndOfAPrune() throws Exception {
        shardCount = Repositories.GROUP_SHARD_COUNT + 2;
        ownersByChunk.set(0, shardCount - 1);
        String fullId = addBackup(false).getBackupId();
        changeRows(50);
        assertExactRows(addBackup(false).getBackupId());
        assertThat(baseDamages).isEmpty();

        Files.delete(listFiles(fullId + "/shard-" + (shardCount - 1) + "/rows-").get(0));
        addBackup(false);
        CheckLayers.Builder item = new Pruner(repository, catalog)
                .tryPlan(PruneSpec.newBuilder().setKeep(1).build(), LayerFindings.getDefaultInstance())
                .getRequiredCheckBuilder()
                .setItemCount(2);

        assertThat(baseDamages).singleElement().asString().contains(fullId, "is missing");
        assertThat(LayerChecks.checkShare(repository, item.setIndex(0).build(), notice -> {})
                        .getLayersList())
                .hasSize(3)
                .allMatch(finding -> finding.getFileDamage().isEmpty());
        List<LayerFinding> findings = LayerChecks.checkShare(
                        repository, item.setIndex(1).build(), notice -> {})
                .getLayersList();
        assertThat(findings)
                .hasSize(3)
                .allMatch(finding ->
                        finding.getFileDamage().isEmpty() != finding.getLayer().contains(fullId))
                .noneMatch(LayerFinding::getVerified);
    }

    @Test
    void planReadsNoPartAndIsRefusedIfOneShareFindsDamage() throws Exception {
        addBackup(true);
        String keptId = addBackup(true).getBackupId();
        flipByte(listFiles(keptId + "/shard-1/rows-").get(0));
        Pruner pruner = new Pruner(repository, catalog);
        PruneSpec spec = PruneSpec.newBuilder().setKeep(1).build();

        TaskResult.Builder first = pruner.tryPlan(spec, LayerFindings.getDefaultInstance());
        TaskResult.Builder second = pruner.tryPlan(spec, runTwoShares(first));

        assertThat(List.of(first, second)).noneMatch(TaskResult.Builder::hasPrunePlan);
        assertThat(first.getRequiredCheck().getReadsRows()).isFalse();
        assertThat(second.getRequiredCheck().getReadsRows()).isTrue();
        assertThat(listFiles("/verified")).isEmpty();
        LayerFindings findings = runTwoShares(second);
        assertThatThrownBy(() -> pruner.tryPlan(spec, findings))
                .hasMessageContaining("no backup to keep is intact")
                .hasMessageContaining(keptId + "/shard-1/rows-");
        assertThat(listFiles("/verified"))
                .hasSize(2)
                .noneMatch(file -> file.toString().contains("/shard-1/"));
    }

    @Test
    void planIgnoresAndKeepsABackupThatIsPublishedDuringItsChecks() throws Exception {
        String prunedId = addBackup(true).getBackupId();
        String keptId = addBackup(true).getBackupId();
        Pruner pruner = new Pruner(repository, catalog);
        PruneSpec spec = PruneSpec.newBuilder().setKeep(1).build();

        TaskResult.Builder result = pruner.tryPlan(spec, LayerFindings.getDefaultInstance());
        String secondId = addBackup(true).getBackupId();
        result = pruner.tryPlan(spec, runTwoShares(result));
        String thirdId = addBackup(false).getBackupId();
        result = pruner.tryPlan(spec, runTwoShares(result));

        assertThat(result.getPrunePlan().getDeletedIdsList()).containsExactly(prunedId);
        assertThat(pruner.executePlan(result.getPrunePlan()).getKeptList()).containsExactly(keptId, secondId, thirdId);
        assertExactRows(thirdId);
    }

    private LayerFindings runTwoShares(TaskResult.Builder result) throws IOException, InterruptedException {
        CheckLayers.Builder item = result.getRequiredCheck().toBuilder().setItemCount(2);
        return Findings.addShares(
                result.getFindings(),
                List.of(
                        LayerChecks.checkShare(repository, item.setIndex(0).build(), notice -> {}),
                        LayerChecks.checkShare(repository, item.setIndex(1).build(), notice -> {})));
    }

    @Test
    void damagedInputFailsTheMergeAsDamage() throws Exception {
        addBackup(false);
        addBackup(false);
        flipByte(listFiles("rows-").get(0));

        assertMergeFails(planMerge(true, "").orElseThrow(), OutcomeStatus.OUTCOME_STATUS_REJECTED);
    }

    @Test
    void mergeWhoseInputsWerePrunedReportsNoDamage() throws Exception {
        addBackup(false);
        addBackup(false);
        MergePlan plan = planMerge(true, "").orElseThrow();
        addBackup(true);
        catalog.pruneBackups(1, List.of());

        assertMergeFails(plan, OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
    }

    @Test
    void mergeWithAMissingItemIsNotUsed() throws Exception {
        addBackup(false);
        addBackup(false);
        MergePlan plan = planMerge(true, "").orElseThrow();
        merges.mergeItem(MergeItem.newBuilder().setPlan(plan).build());

        assertThatThrownBy(() -> merges.publishMerge(plan)).hasMessageContaining("is incomplete");
        assertThat(addBackup(false).getLayersCount()).isEqualTo(3);
    }

    @Test
    void readsAreChargedToTheLimit() throws Exception {
        BackupManifest manifest = addBackup(false);
        TokenBucket limit = new TokenBucket(() -> 0, 0);
        repository.limitReads(limit);

        assertExactRows(manifest.getBackupId());

        assertThat(limit.getChargedByteCount()).isGreaterThanOrEqualTo(manifest.getTotalByteCount());
    }

    private void assertMergeFails(MergePlan plan, OutcomeStatus expectedStatus) {
        assertThatThrownBy(() -> runMerge(plan))
                .isInstanceOfSatisfying(
                        AdminException.class,
                        e -> assertThat(e.getOutcome().getStatus()).isEqualTo(expectedStatus));
    }

    private void changeRows(int changeCount) {
        for (int index = 0; index < changeCount; index++) {
            ByteString key = ByteString.copyFromUtf8("key-" + (int) (KEY_COUNT * Math.pow(random.nextDouble(), 2)));
            byte[] value = new byte[100];
            random.nextBytes(value);
            changedKeys.add(key);
            rows.compute(key, (unused, old) -> random.nextInt(4) == 0 ? null : ByteString.copyFrom(value));
        }
    }

    private BackupManifest addBackup(boolean full) throws IOException, InterruptedException {
        return addBackup(full, -1);
    }

    /** {@code fullShard} uploads all its rows, as after the loss of its delete records. */
    private BackupManifest addBackup(boolean full, int fullShard) throws IOException, InterruptedException {
        PreparedBackup prepared = steps.prepareBackup(PrepareBackup.newBuilder()
                .setFull(full)
                .setScheduled(true)
                .setTimeUs(timeUs)
                .build());
        for (int shard = 0; shard < shardCount; shard++) {
            uploadShard(prepared.getBackupId(), shard, prepared.getBaseRowVersion() > 0 && shard != fullShard);
        }
        for (int group = 0; group < Repositories.countGroups(shardCount); group++) {
            steps.collectParts(CollectParts.newBuilder()
                            .setBackupId(prepared.getBackupId())
                            .setGroup(group)
                            .setShardCount(shardCount)
                            .setHasBase(true)
                            .build())
                    .ifPresent(baseDamages::add);
        }
        steps.assembleBackup(BackupState.newBuilder()
                .setBackupId(prepared.getBackupId())
                .setBaseRowVersion(prepared.getBaseRowVersion())
                .setPredecessorId(prepared.getPredecessorId())
                .setContinuesPredecessor(true)
                .setTookPredecessor(true)
                .setCutIndexes(ByteString.copyFrom(new byte[shardCount * Long.BYTES]))
                .setChunkCount(ownersByChunk.size())
                .build());
        changedKeys.clear();
        rowsByBackup.put(prepared.getBackupId(), Map.copyOf(rows));
        return steps.publishBackup(prepared.getBackupId());
    }

    private void uploadShard(String backupId, int shard, boolean incremental) throws IOException, InterruptedException {
        ChunkSpace space = new ChunkSpace(ownersByChunk.size());
        ShardCut.Builder cut =
                ShardCut.newBuilder().setShard(shard).setRowVersion(1).setChunkCount(space.chunkCount());
        IntStream.range(0, space.chunkCount())
                .filter(chunk -> ownersByChunk.get(chunk) == shard)
                .forEach(chunk -> cut.addChunks(ChunkSpace.createRange(chunk, chunk + 1)));
        List<ByteString> keys = (incremental ? changedKeys : rows.keySet())
                .stream()
                        .filter(key -> ownersByChunk.get(space.getChunk(Positions.hashKey(key))) == shard)
                        .sorted(Comparator.comparing((ByteString key) -> Positions.hashKey(key), Long::compareUnsigned))
                        .toList();
        List<Row> written = keys.stream()
                .filter(rows::containsKey)
                .map(key -> RowChecksums.createRow(key, rows.get(key)))
                .toList();
        // A key that was deleted and written again has both a row and a delete record.
        List<Row> deleted = keys.stream()
                .filter(key -> !rows.containsKey(key) || random.nextBoolean())
                .map(key -> Row.newBuilder().setKey(key).build())
                .toList();
        CutSource source = new CutSource(
                cut.build(),
                incremental,
                incremental ? List.of(1) : List.of(),
                (version, from, onPage) -> onPage.accept(new CutPage(() -> version == 0 ? written : deleted, 0, null)));
        new PartWriter(repository, backupId, source, Integer.MAX_VALUE).writePart(progress -> {});
    }

    private Optional<MergePlan> planMerge(boolean all, String busyId) throws IOException {
        return merges.planMerge(PlanMerge.newBuilder()
                        .setSpec(MergeSpec.newBuilder().setAll(all))
                        .setBusyBackupId(busyId)
                        .build())
                .map(plan -> plan.toBuilder().setItemCount(2).build());
    }

    /** Runs one item twice, as after a failover. */
    private void runMerge(MergePlan plan) throws IOException, InterruptedException {
        for (int index : List.of(0, 1, 0)) {
            merges.mergeItem(
                    MergeItem.newBuilder().setPlan(plan).setIndex(index).build());
        }
        merges.publishMerge(plan);
    }

    private void assertExactRows(String backupId) throws IOException, InterruptedException {
        Map<ByteString, ByteString> actualRows = new HashMap<>();
        new BackupReader(repository, catalog.readManifest(backupId))
                .readPositions(
                        0,
                        -1,
                        (key, value) -> assertThat(actualRows.put(key, value)).isNull());
        assertThat(actualRows).isEqualTo(rowsByBackup.get(backupId));
    }

    private List<Path> listFiles(String namePart) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> path.toString().contains(namePart))
                    .sorted()
                    .toList();
        }
    }

    private static void flipByte(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[10] ^= 1;
        Files.write(file, bytes);
    }
}
