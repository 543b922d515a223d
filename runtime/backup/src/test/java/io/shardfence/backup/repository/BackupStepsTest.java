package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupState;
import io.shardfence.protocol.wire.LayerFindings;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PendingBackup;
import io.shardfence.protocol.wire.PrepareBackup;
import io.shardfence.protocol.wire.PreparedBackup;
import io.shardfence.protocol.wire.PruneSummary;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.TaskResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of a backup job meet other clusters' backups, and delayed tasks of their own. */
@ParameterizedClass
@ValueSource(ints = {8, VersionRange.VERSION_9})
class BackupStepsTest {
    @Parameter
    int clusterVersion;

    private ModelBackups backups;
    private BackupSteps steps;
    private final List<String> notices = new ArrayList<>();

    @BeforeEach
    void createRepository(@TempDir Path directory) throws IOException {
        backups = new ModelBackups(directory);
        steps = new BackupSteps(backups.repository, notices::add);
    }

    @Test
    void backupThatCutsAfterOneWithAHigherIdNeedsANewCut() throws Exception {
        BackupState state = uploadRows(prepareBackup(), false, "key").build();
        prepareBackup();

        assertThatThrownBy(() -> steps.assembleBackup(state))
                .hasMessageContaining("began backup 00000002-")
                .isInstanceOfSatisfying(
                        AdminException.class,
                        e -> assertThat(e.getOutcome().getStatus())
                                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT));
        assertThat(backups.catalog.listBackupIds()).isEmpty();
    }

    @Test
    void backupThatLearnsOfAnEarlierCutOnlyAfterItsStartBeginsAHistory() throws Exception {
        finishBackup(uploadRows(prepareBackup(), false, "kept"));
        BackupState lost = uploadRows(prepareBackup(), false, "lost").build();
        steps.assembleBackup(lost);
        PreparedBackup prepared = prepareBackup();
        steps.publishBackup(lost.getBackupId());

        finishBackup(uploadRows(prepared, false, "later"));

        assertThat(backups.catalog.pruneBackups(1, List.of()).getEarlierHistoryBackupsList())
                .containsExactly(lost.getBackupId());
    }

    @Test
    void discardedBackupThatWritesItsRecordAgainBeginsNoHistory() throws Exception {
        finishBackup(uploadRows(prepareBackup(), false, "kept"));
        BackupState discarded = uploadRows(prepareBackup(), false, "discarded").build();
        steps.assembleBackup(discarded);
        PendingBackup record =
                backups.catalog.findPending(discarded.getBackupId()).orElseThrow();
        PreparedBackup prepared = steps.prepareBackup(PrepareBackup.newBuilder()
                .addAbandonedIds(discarded.getBackupId())
                .build());
        backups.catalog.writePending(record);

        finishBackup(uploadRows(prepared, false, "later").addAbandonedIds(discarded.getBackupId()));

        PruneSummary prune = backups.catalog.pruneBackups(1, List.of());
        assertThat(prune.getEarlierHistoryBackupsList()).isEmpty();
        assertThat(prune.getKeptList()).containsExactly(prepared.getBackupId());
    }

    @Test
    void emptyClusterThatDidNotTakeTheNewestBackupAddsNone() throws Exception {
        String savedId =
                finishBackup(uploadRows(prepareBackup(), false, "saved")).getBackupId();
        PreparedBackup prepared =
                prepareBackup().toBuilder().clearBaseRowVersion().build();

        assertThatThrownBy(() -> finishBackup(uploadRows(prepared, false).setContinuesPredecessor(false)))
                .hasMessageContaining("this cluster has no rows");
        assertThat(backups.catalog.listBackupIds()).containsExactly(savedId);
    }

    @Test
    void partOfAnotherCutOrWithAGapIsRefused() throws Exception {
        BackupState.Builder state = uploadRows(prepareBackup(), false, "key");

        assertThatThrownBy(() -> steps.assembleBackup(
                        state.clone().setCutIndexes(encodeIndex(8)).build()))
                .hasMessageContaining("is of another cut");
        assertThatThrownBy(() -> steps.assembleBackup(
                        uploadRows(prepareBackup(), 2, false, "key").build()))
                .hasMessageContaining("no shard claims");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void committedBackupIsCompletedOnlyAfterTheServersHaveFoundItsFiles(boolean lacksFile) throws Exception {
        BackupState committed = uploadRows(prepareBackup(), false, "key").build();
        String id = committed.getBackupId();
        steps.assembleBackup(committed);
        if (lacksFile) {
            backups.repository.store.deleteDirectory(Catalog.getShardDirectory(id, 0));
        }
        PrepareBackup request = PrepareBackup.newBuilder().addCommittedIds(id).build();

        TaskResult.Builder first = steps.tryPrepare(request, LayerFindings.getDefaultInstance());

        assertThat(first.hasPrepared()).isFalse();
        assertThat(backups.catalog.listPendingIds()).containsExactly(id);
        assertThat(backups.catalog.listBackupIds()).isEmpty();

        TaskResult.Builder second = steps.tryPrepare(
                request,
                LayerChecks.checkLocally(
                        backups.repository, first.getRequiredCheck(), first.getFindings(), notices::add));

        assertThat(backups.catalog.listPendingIds())
                .containsExactly(second.getPrepared().getBackupId());
        assertThat(backups.catalog.listBackupIds()).isEqualTo(lacksFile ? List.of() : List.of(id));
    }

    @Test
    void repeatedStepsPublishTheSameBackup() throws Exception {
        BackupState state = uploadRows(prepareBackup(), false, "key").build();
        steps.assembleBackup(state);
        steps.assembleBackup(state);

        assertThat(steps.publishBackup(state.getBackupId())).isEqualTo(steps.publishBackup(state.getBackupId()));

        backups.expectRows(state.getBackupId(), List.of("key"));
        assertThat(backups.catalog.listPendingIds()).isEmpty();
    }

    @Test
    void pruneBetweenAnyTwoStepsKeepsTheFilesOfAnIncrementAndItsBase() throws Exception {
        finishBackup(uploadRows(prepareBackup(), false, "base"));
        PreparedBackup prepared = prepareBackup();
        assertThat(prepared.getBaseRowVersion()).isPositive();
        backups.catalog.pruneBackups(1, List.of());
        BackupState state = uploadRows(prepared, false, "increment").build();
        backups.catalog.pruneBackups(1, List.of());
        steps.assembleBackup(state);
        backups.catalog.pruneBackups(1, List.of());
        steps.publishBackup(state.getBackupId());

        assertThat(backups.catalog.pruneBackups(1, List.of()).getKeptList()).containsExactly(state.getBackupId());
        backups.expectRows(state.getBackupId(), List.of("base", "increment"));
    }

    @Test
    void unconfirmedShardIsReportedUntilAFullBackup() throws Exception {
        assertThat(finishBackup(uploadRows(prepareBackup(), true, "first")).getUnconfirmedShardsList())
                .containsExactly(0);
        assertThat(Catalog.findDefect(backups.catalog.readManifest(null)))
                .hasValueSatisfying(defect -> assertThat(defect).contains("no second replica has confirmed"));
        // Below version 9 a manifest does not name its unconfirmed chunks, so no increment builds on it.
        boolean allowsIncrement = clusterVersion >= VersionRange.VERSION_9;
        BackupManifest second = finishBackup(uploadRows(prepareBackup(), false, "second"));
        assertThat(second.getLayersCount()).isEqualTo(allowsIncrement ? 2 : 1);
        assertThat(second.getUnconfirmedShardsList()).isEqualTo(allowsIncrement ? List.of(0) : List.of());

        PreparedBackup full =
                steps.prepareBackup(PrepareBackup.newBuilder().setFull(true).build());

        assertThat(finishBackup(uploadRows(full, false, "third")).getUnconfirmedShardsList())
                .isEmpty();
    }

    private PreparedBackup prepareBackup() throws IOException, InterruptedException {
        return steps.prepareBackup(PrepareBackup.getDefaultInstance());
    }

    private BackupState.Builder uploadRows(PreparedBackup prepared, boolean unconfirmed, String... keys)
            throws IOException, InterruptedException {
        return uploadRows(prepared, 1, unconfirmed, keys);
    }

    /** The only shard claims the first of {@code chunkCount} chunks. */
    private BackupState.Builder uploadRows(PreparedBackup prepared, int chunkCount, boolean unconfirmed, String... keys)
            throws IOException, InterruptedException {
        ShardCut cut = ShardCut.newBuilder()
                .setIndex(7)
                .setRowVersion(1)
                .setChunkCount(chunkCount)
                .addChunks(ChunkSpace.createRange(0, 1))
                .build();
        List<Row> rows = Stream.of(keys)
                .map(key ->
                        Row.newBuilder().setKey(ByteString.copyFromUtf8(key)).build())
                .toList();
        CutSource source = new CutSource(
                cut,
                prepared.getBaseRowVersion() > 0,
                List.of(),
                (version, from, onPage) -> onPage.accept(new CutPage(() -> rows, 0, null, unconfirmed)));
        new PartWriter(backups.repository, prepared.getBackupId(), source, Integer.MAX_VALUE).writePart(progress -> {});
        return BackupState.newBuilder()
                .setBackupId(prepared.getBackupId())
                .setBaseRowVersion(prepared.getBaseRowVersion())
                .setPredecessorId(prepared.getPredecessorId())
                .setContinuesPredecessor(true)
                .setClusterVersion(clusterVersion)
                .setCutIndexes(encodeIndex(cut.getIndex()))
                .setChunkCount(chunkCount);
    }

    private BackupManifest finishBackup(BackupState.Builder state) throws IOException, InterruptedException {
        steps.assembleBackup(state.build());
        return steps.publishBackup(state.getBackupId());
    }

    private static ByteString encodeIndex(long index) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Long.BYTES).putLong(index).array());
    }
}
