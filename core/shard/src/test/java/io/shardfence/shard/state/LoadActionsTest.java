package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.wire.BuiltTable;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.LoadMode;
import io.shardfence.protocol.wire.LoadStep;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.RestoreStage;
import io.shardfence.protocol.wire.RestoreState;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.RowVersioning;
import io.shardfence.protocol.wire.ShardEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadActionsTest {
    private static final long TIMEOUT_MS = 10_000;
    private static final int ROW_COUNT = 3_000;
    private static final List<Row> ROWS = IntStream.range(0, ROW_COUNT)
            .mapToObj(index ->
                    RowChecksums.createRow(ByteString.copyFromUtf8("key" + index), ByteString.copyFromUtf8("loaded")))
            .sorted(Comparator.comparing(row -> Positions.hashKey(row.getKey()), Long::compareUnsigned))
            .toList();

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final ScriptedShard shard = new ScriptedShard(0, scheduler);
    /** The replicas that apply each entry. The first leads. */
    private final List<ScriptedShard> replicas = new ArrayList<>(List.of(shard));

    private final Directive.Builder directive = Directive.newBuilder()
            .setTerm(2)
            .setChunkCount(ScriptedShard.CHUNK_COUNT)
            .setChecksumMarker(7)
            .setRowVersioning(
                    RowVersioning.newBuilder().setVersion(1).setMarker(ByteString.copyFromUtf8(shard.rowMarker)));
    private long index = 100;

    @Test
    void importSwitchesInOneEntryAndKeepsTheFewExistingRows() throws IOException {
        shard.writeRows(2, "existing");
        shard.writeRow(ScriptedShard.createWrite(9, "other", "existing"));
        beginLoad(LoadMode.LOAD_MODE_KEEP_ROWS);
        long segmentId = stageSegment(ROWS);
        assertThat(shard.readRow("key2")).isNull();
        shard.restoreFromCheckpoint();

        assertThat(commitSegment(segmentId)).isOne();

        assertThat(Stream.of("key1", "key2", "other").map(shard::readRow))
                .containsExactly("existing", "loaded", "existing");
        assertThat(shard.countStoredRows()).isEqualTo(ROW_COUNT + 1);
        assertThat(shard.state.getLoads().getProgress().getKeptRowCount()).isEqualTo(2);
        assertThat(shard.state.getByteCount()).isCloseTo(ROW_COUNT * 37L, Percentage.withPercentage(15));
    }

    @Test
    void importThatSpansANewRowVersionIsMergedAtThatVersion() throws IOException {
        beginLoad(LoadMode.LOAD_MODE_OVERWRITE_ROWS);
        long segmentId = stageSegment(ROWS);
        directive.getRowVersioningBuilder().setVersion(2);
        applyDirective();

        assertThat(commitSegment(segmentId)).isGreaterThan(1);

        List<Integer> versions = new ArrayList<>();
        shard.state.scanRowsBlocking(
                0,
                ScriptedShard.CHUNK_COUNT,
                row -> versions.add(shard.state
                        .getRowFormat()
                        .decodeVersion(ByteBuffer.wrap(row.getValue().toByteArray()))));
        assertThat(versions).hasSize(ROW_COUNT).containsOnly(2);
        assertThat(shard.countStoredRows()).isEqualTo(ROW_COUNT);
    }

    /** A switch would give the rows the version from before the cut, and the next incremental backup would omit them. */
    @Test
    void importThatSpansACutIsMerged() throws IOException {
        beginLoad(LoadMode.LOAD_MODE_OVERWRITE_ROWS);
        long segmentId = stageSegment(ROWS);
        ShardEntry.Builder cut = ShardEntry.newBuilder();
        cut.getTakeCutBuilder();
        new LoadActions(shard.state).onEntryApplied(++index, cut.build());

        assertThat(commitSegment(segmentId)).isGreaterThan(1);
        assertThat(shard.countStoredRows()).isEqualTo(ROW_COUNT);
    }

    @Test
    void segmentThatIsPartlyMergedIsNotDropped() throws IOException {
        shard.writeRows(2_000, "existing");
        beginLoad(LoadMode.LOAD_MODE_KEEP_ROWS);
        long segmentId = stageSegment(ROWS);
        assertThat(applyStep(planCommit(createPlanner()))).isTrue();

        assertThat(applyStep(LoadStep.newBuilder().setDroppedCopyId(segmentId))).isFalse();

        shard.restoreFromCheckpoint();
        commitSegment(segmentId);
        assertThat(shard.state.getLoads().getProgress().getKeptRowCount()).isEqualTo(2_000);
        assertThat(Stream.of("key1999", "key2000").map(shard::readRow)).containsExactly("existing", "loaded");
    }

    @Test
    void droppedSegmentLeavesNothingAndIsLoadedAgain() throws IOException {
        beginLoad(LoadMode.LOAD_MODE_RESTORE);
        long segmentId = stageSegment(ROWS);

        assertThat(applyStep(LoadStep.newBuilder().setDroppedCopyId(segmentId))).isTrue();

        assertThat(shard.countStoredRows()).isZero();
        assertThat(applyStep(LoadStep.newBuilder().setCommittedCopyId(segmentId)))
                .isFalse();
        commitSegment(stageSegment(ROWS.subList(0, 1)));
        assertThat(shard.countStoredRows()).isOne();
        assertThat(shard.state.getByteCount())
                .as("without the samples of the dropped rows")
                .isLessThan(100);
    }

    @Test
    void endOfAnImportDeletesItsStagedRows() throws IOException {
        beginLoad(LoadMode.LOAD_MODE_KEEP_ROWS);
        long segmentId = stageSegment(ROWS);

        directive.clearLoad();
        applyDirective();

        assertThat(applyStep(LoadStep.newBuilder().setCommittedCopyId(segmentId)))
                .isFalse();
        assertThat(shard.countStoredRows()).isZero();
    }

    @Test
    void restoreReplacesTheRowsOfAnEarlierRunAndADiscardForgetsItsProgress() throws IOException {
        shard.writeRow(ScriptedShard.createWrite(1, "key1", "of release 0.6.2"));
        beginLoad(LoadMode.LOAD_MODE_RESTORE);
        commitSegment(stageSegment(ROWS));
        assertThat(shard.readRow("key1")).isEqualTo("loaded");
        assertThat(shard.countStoredRows()).isEqualTo(ROW_COUNT);

        directive.clearLoad().getRestoreBuilder().setStage(RestoreStage.RESTORE_STAGE_DISCARDING);
        applyDirective();
        directive.clearRestore();
        beginLoad(LoadMode.LOAD_MODE_RESTORE);

        assertThat(shard.countStoredRows()).isZero();
        assertThat(shard.state.getByteCount()).isZero();
        assertThat(shard.state.getLoads().isComplete()).isFalse();
    }

    @Test
    void progressOutlivesAnAbortButNotTheEndOfItsRestore() throws IOException {
        directive
                .getRestoreBuilder()
                .setState(RestoreState.RESTORE_STATE_UNFINISHED)
                .setRestoreId(1);
        beginLoad(LoadMode.LOAD_MODE_RESTORE);
        long segmentId = stageSegment(ROWS);
        directive.clearLoad();
        applyDirective();
        beginLoad(LoadMode.LOAD_MODE_RESTORE);
        assertThat(commitSegment(segmentId)).isOne();

        directive.clearLoad().clearRestore();
        applyDirective();
        beginLoad(LoadMode.LOAD_MODE_RESTORE);

        assertThat(shard.state.getLoads().isComplete()).isFalse();
    }

    @Test
    void rowThatDiffersFromItsChecksumFailsItsTableFile() {
        beginLoad(LoadMode.LOAD_MODE_RESTORE);
        Row damaged = ROWS.get(0).toBuilder()
                .setValue(ByteString.copyFromUtf8("damaged"))
                .build();

        assertThatThrownBy(() -> stageSegment(List.of(damaged))).hasMessageContaining("no longer matches its checksum");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void replicaThatLacksAnExistingRowAtThePageLimitCommitsAsItsLeader(int damagedIndex) throws IOException {
        replicas.add(new ScriptedShard(0, scheduler));
        replicas.forEach(replica -> replica.writeRows(CommitPlanner.MAX_PAGE_ROW_COUNT + 1, "existing"));
        ShardState damaged = replicas.get(damagedIndex).state;
        RowAddress row = RowAddress.locate(ByteString.copyFromUtf8("key1"), damaged.getSpace());
        damaged.store.delete(StoreKeys.encodeRow(damaged.getStorageId(row), row));
        beginLoad(LoadMode.LOAD_MODE_OVERWRITE_ROWS);

        commitSegment(stageSegment(ROWS));

        assertThat(replicas).allSatisfy(replica -> assertAllRowsAreLoaded(replica, ROWS));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void replicaThatLacksAStagedRowMergesThePagesOfItsLeader(int damagedIndex) throws IOException {
        replicas.add(new ScriptedShard(0, scheduler));
        List<Row> rows = ROWS.subList(0, CommitPlanner.MAX_PAGE_ROW_COUNT + 1);
        beginLoad(LoadMode.LOAD_MODE_OVERWRITE_ROWS);
        long segmentId = stageSegment(rows);
        directive.getRowVersioningBuilder().setVersion(2);
        applyDirective();
        ShardState damaged = replicas.get(damagedIndex).state;
        damaged.store.delete(StoreKeys.encodeRow(
                damaged.getStorageId(damaged.getCopies().findById(segmentId), true),
                RowAddress.locate(rows.get(0).getKey(), damaged.getSpace())));

        commitSegment(segmentId);

        assertAllRowsAreLoaded(replicas.get(1 - damagedIndex), rows);
        assertAllRowsAreLoaded(replicas.get(damagedIndex), rows.subList(1, rows.size()));
    }

    @Test
    void switchCarriesOverTheRowsThatFollowTheLeadersRead() throws IOException {
        beginLoad(LoadMode.LOAD_MODE_KEEP_ROWS);
        stageSegment(ROWS);
        LoadStep.Builder step = planCommit(createPlanner());
        shard.writeRows(2_000, "existing");

        assertThat(applyStep(step)).isTrue();

        assertThat(shard.state.getLoads().isComplete()).isTrue();
        assertThat(IntStream.range(0, 2_000).mapToObj(key -> shard.readRow("key" + key)))
                .containsOnly("existing");
    }

    @Test
    void leaderMergesIfManyBytesFollowItsRead() throws IOException {
        beginLoad(LoadMode.LOAD_MODE_KEEP_ROWS);
        stageSegment(ROWS);
        CommitPlanner planner = createPlanner();
        assertThat(planCommit(planner).hasMergedPage()).isFalse();

        shard.writeRows(17, "v".repeat((int) CommitPlanner.MAX_BYTES_WRITTEN_BEFORE_SWITCH / 16));

        assertThat(planCommit(planner).hasMergedPage()).isTrue();
    }

    @Test
    void outdatedCommitStepIsRefused() throws IOException {
        beginLoad(LoadMode.LOAD_MODE_OVERWRITE_ROWS);
        stageSegment(ROWS);
        LoadStep.Builder switchStep = planCommit(createPlanner());
        directive.getRowVersioningBuilder().setVersion(2);
        applyDirective();
        LoadStep.Builder firstPageStep = planCommit(createPlanner());

        assertThat(applyStep(switchStep)).as("a switch across a row version").isFalse();
        assertThat(applyStep(firstPageStep)).isTrue();
        assertThat(applyStep(firstPageStep)).as("a repeated page").isFalse();
    }

    private static void assertAllRowsAreLoaded(ScriptedShard replica, List<Row> rows) {
        assertThat(replica.state.getLoads().isComplete()).isTrue();
        assertThat(rows.stream().map(row -> replica.readRow(row.getKey().toStringUtf8())))
                .containsOnly("loaded");
    }

    private CommitPlanner createPlanner() {
        return new CommitPlanner(shard.state, () -> {});
    }

    private LoadStep.Builder planCommit(CommitPlanner planner) {
        Copy segment = shard.state.getCopies().getSegments().iterator().next();
        scheduler.waitUntil(() -> planner.planCommit(segment, 0) != null, TIMEOUT_MS);
        return planner.planCommit(segment, 0);
    }

    private void beginLoad(LoadMode mode) {
        directive.getLoadBuilder().setLoadId(1).setMode(mode);
        applyDirective();
    }

    private void applyDirective() {
        directive.setSequence(++index);
        for (ScriptedShard replica : replicas) {
            assertThat(new DirectiveActions(replica.state).applyDirective(directive.build()))
                    .isTrue();
            new LoadActions(replica.state)
                    .onEntryApplied(
                            index,
                            ShardEntry.newBuilder().setDirective(directive).build());
        }
    }

    /** Stages and prepares one segment of all chunks, and returns its copy id. */
    private long stageSegment(List<Row> rows) throws IOException {
        assertThat(applyStep(LoadStep.newBuilder().addBegunRanges(ScriptedShard.ALL_CHUNKS)))
                .isTrue();
        long segmentId = -index;
        for (ScriptedShard replica : replicas) {
            stageRows(replica, segmentId, rows);
        }
        return segmentId;
    }

    private static void stageRows(ScriptedShard replica, long segmentId, List<Row> rows) throws IOException {
        FakeStateStore store = (FakeStateStore) replica.state.store;
        Loads loads = replica.state.getLoads();
        TableBuild build = new TableBuild(
                loads.describeTable(replica.getCopy(segmentId), new byte[0], RowCursor.getDefaultInstance(), -1)
                        .setMaxFileBytes(Integer.MAX_VALUE)
                        .build(),
                store);
        build.runTask((firstPosition, lastPosition, visitor) -> {
            for (Row row : rows) {
                visitor.visitRow(Positions.hashKey(row.getKey()), row);
            }
            return true;
        });
        BuiltTable built = build.publishResult();
        store.getTableFiles().receiveExport(built.getTable());
        replica.applyBatch(
                segmentId,
                CopyBatch.newBuilder()
                        .setTo(CopyCursor.newBuilder().setUsesTables(true).setScanComplete(true))
                        .setTable(built.getTable())
                        .addAllSamples(built.getSamplesList())
                        .setChecksumMarkers(loads.getChecksumMarkers())
                        .build());
        assertThat(replica.applyPrepare(segmentId, PrepareMove.getDefaultInstance()))
                .isTrue();
    }

    /** Returns how many entries the commit took. */
    private int commitSegment(long segmentId) {
        int entryCount = 0;
        for (; !shard.state.getLoads().isComplete(); entryCount++) {
            LoadStep.Builder step = planCommit(createPlanner());
            assertThat(step.getCommittedCopyId()).isEqualTo(segmentId);
            assertThat(applyStep(step)).isTrue();
        }
        return entryCount;
    }

    private boolean applyStep(LoadStep.Builder step) {
        LoadStep entry = step.setLoadId(1).build();
        index++;
        boolean isAccepted = true;
        for (ScriptedShard replica : replicas) {
            LoadActions actions = new LoadActions(replica.state);
            scheduler.waitUntil(() -> actions.prepareStep(entry, () -> {}), TIMEOUT_MS);
            isAccepted &= actions.applyStep(index, entry);
        }
        return isAccepted;
    }
}
