package io.shardfence.shard.state;

import static io.shardfence.protocol.wire.MovePhase.MOVE_PHASE_COMMITTED;
import static io.shardfence.protocol.wire.MovePhase.MOVE_PHASE_COPY;
import static io.shardfence.protocol.wire.MovePhase.MOVE_PHASE_FREEZE;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_OK;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_UNAVAILABLE;
import static io.shardfence.shard.state.ScriptedShard.createCopy;
import static io.shardfence.shard.state.ScriptedShard.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.ResultCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MoveTest {
    private final ScriptedShard donor = new ScriptedShard(0);
    private final ScriptedShard recipient = new ScriptedShard(1);

    @BeforeEach
    void writeRows() {
        for (int index = 0; index < 10; index++) {
            donor.writeRow(createWrite(index, "key" + index, "old"));
        }
    }

    @Test
    void copyCarriesChangesAndDeletesAcrossRestarts() {
        directBoth(1, MOVE_PHASE_COPY);
        recipient.applyBatch(1, donor.buildBatch(1, CopyCursor.getDefaultInstance(), 100));
        for (int index = 0; index < 10; index++) {
            Operation.Builder write = createWrite(10 + index, "key" + index, "new");
            donor.writeRow(index % 2 == 0 ? write : write.setKind(OperationKind.OPERATION_KIND_DELETE));
        }
        donor.restoreFromCheckpoint();
        recipient.restoreFromCheckpoint();
        long byteCount = donor.state.getByteCount();

        donor.moveAllTo(recipient, 1);

        for (int index = 0; index < 10; index++) {
            assertThat(recipient.readRow("key" + index)).isEqualTo(index % 2 == 0 ? "new" : null);
        }
        assertThat(recipient.state.getByteCount()).isEqualTo(byteCount);
        assertThat(donor.state.getByteCount()).isZero();
        assertThat(donor.countStoredRows()).isZero();
        assertThat(donor.state.getOwnership().findExtent(2).owner()).isEqualTo(1);
    }

    @Test
    void smallBatchEndsAfterOneExtent() {
        for (int chunk = 0; chunk < ScriptedShard.CHUNK_COUNT; chunk++) {
            donor.state.ownership.assign(donor.state.ownership.findExtent(chunk).withRange(chunk, chunk + 1));
        }
        directBoth(1, MOVE_PHASE_COPY);

        CopyBatch batch = donor.buildBatch(1, CopyCursor.getDefaultInstance(), 1 << 10);
        recipient.applyBatch(1, batch);
        donor.moveAllTo(recipient, 1);

        assertThat(batch.getRowsCount()).isBetween(1, 9);
        for (int index = 0; index < 10; index++) {
            assertThat(recipient.readRow("key" + index)).isEqualTo("old");
        }
    }

    @Test
    void moveCopiesAndDeletesRowsWhoseSamplesAreLost() {
        donor.state.samples.clear(0, ScriptedShard.CHUNK_COUNT);

        donor.moveAllTo(recipient, 1);

        assertThat(recipient.countStoredRows()).isEqualTo(10);
        assertThat(donor.countStoredRows()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "OPERATION_KIND_SET_IF_ABSENT,RESULT_CODE_NO_MATCH,old",
        "OPERATION_KIND_SET_IF_PRESENT,RESULT_CODE_OK,new",
        "OPERATION_KIND_DELETE,RESULT_CODE_OK,"
    })
    void conditionalWriteFindsARowWhoseSampleIsLost(OperationKind kind, ResultCode expectedCode, String expectedValue) {
        donor.state.samples.clear(0, ScriptedShard.CHUNK_COUNT);

        assertThat(donor.writeRow(createWrite(10, "key0", "new").setKind(kind))).isEqualTo(expectedCode);
        assertThat(donor.readRow("key0")).isEqualTo(expectedValue);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sizesFollowAnOverwrite(boolean restart) {
        directBoth(1, MOVE_PHASE_COPY);
        donor.restoreFromCheckpoint();
        long byteCount = donor.state.getByteCount();
        donor.writeRow(createWrite(10, "key0", "longer"));
        if (restart) {
            donor.restoreFromCheckpoint();
        }

        donor.moveAllTo(recipient, 1);

        assertThat(recipient.state.getByteCount()).isEqualTo(byteCount + "longer".length() - "old".length());
        assertThat(donor.state.getByteCount()).isZero();
        assertThat(donor.state.samples.hasSamples(0, ScriptedShard.CHUNK_COUNT)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchingUpSendsEachChangedKeyOnce(boolean cachesChanges) {
        directBoth(1, MOVE_PHASE_COPY);
        recipient.catchUp(1, donor);
        if (cachesChanges) {
            donor.state.updateChangeCaches(new RecentChangesBudget());
        }
        for (int index = 0; index < 1_000; index++) {
            donor.writeRow(createWrite(10 + index, "key" + index % 5, "value" + index));
        }

        CopyBatch batch = donor.buildBatch(1, recipient.getCopy(1).getCursor(), 1 << 20);

        assertThat(batch.getRowsList())
                .extracting(row -> row.getValue().toStringUtf8())
                .containsExactlyInAnyOrder("value995", "value996", "value997", "value998", "value999");
        assertThat(donor.createSource(1).isComplete(batch.getTo())).isTrue();
        assertThat(donor.countStoredRows()).isEqualTo(10 + 5);
    }

    @Test
    void keyThatChangesBehindAPassIsSentByTheNext() {
        directBoth(1, MOVE_PHASE_COPY);
        recipient.catchUp(1, donor);
        for (int index = 0; index < 10; index++) {
            donor.writeRow(createWrite(10 + index, "key" + index, "first"));
        }
        CopyBatch first = donor.buildBatch(1, recipient.getCopy(1).getCursor(), 1);
        recipient.applyBatch(1, first);
        String key = first.getRows(0).getKey().toStringUtf8();

        donor.writeRow(createWrite(20, key, "second"));
        donor.moveAllTo(recipient, 1);

        assertThat(first.getTo().getPassChangeCount()).isEqualTo(10);
        assertThat(recipient.readRow(key)).isEqualTo("second");
    }

    /** The key's right position may have a newer value, which the row would overwrite on the recipient. */
    @Test
    void rowAtAWrongPositionIsDamageAndIsNotCopied() {
        List<String> causes = new ArrayList<>();
        donor.state.setDamageListener(causes::add);
        donor.state.store.put(StoreKeys.encodeKey(StoreKeys.ROW, 0, 1, ByteString.copyFromUtf8("key")), new byte[1]);
        directBoth(1, MOVE_PHASE_COPY);

        assertThat(donor.buildBatch(1, CopyCursor.getDefaultInstance(), 1)).isNull();
        assertThat(causes).singleElement().asString().contains("position");
    }

    @Test
    void donorBehindAPassIsStale() {
        directBoth(1, MOVE_PHASE_COPY);

        assertThat(donor.createSource(1)
                        .isBehind(CopyCursor.newBuilder()
                                .setScanComplete(true)
                                .setPassChangeCount(1)
                                .build()))
                .isTrue();
    }

    @Test
    void onlyAbsenceUnderTheNewestStampEndsAFreeze() {
        directBoth(1, MOVE_PHASE_FREEZE);
        assertThat(donor.directAt(2, 5, createCopy(1, 0, 1, 1, MOVE_PHASE_COPY)))
                .isTrue();
        assertThat(donor.directAt(1, 99)).isFalse();
        assertThat(donor.directAt(2, 4)).isFalse();
        donor.restoreFromCheckpoint();
        assertThat(donor.writeRow(createWrite(20, "key0", "new"))).isEqualTo(RESULT_CODE_UNAVAILABLE);

        donor.directAt(2, 6);

        assertThat(donor.writeRow(createWrite(20, "key0", "new"))).isEqualTo(RESULT_CODE_OK);
    }

    @Test
    void batchesMustBeGaplessAndAreRefusedWhilePrepared() {
        directBoth(1, MOVE_PHASE_FREEZE);
        CopyBatch first = donor.buildBatch(1, CopyCursor.getDefaultInstance(), 1);
        assertThat(recipient.applyBatch(1, donor.buildBatch(1, first.getTo(), 1)))
                .isFalse();
        assertThat(recipient.applyBatch(1, first)).isTrue();
        assertThat(recipient.applyBatch(1, first)).isFalse();
        assertThat(recipient.applyPrepare(1, donor.createSource(1).buildPrepare()))
                .isFalse();
        recipient.catchUp(1, donor);
        assertThat(recipient.applyPrepare(1, donor.createSource(1).buildPrepare()))
                .isTrue();

        donor.applyDirective(createCopy(1, 0, 1, 2, MOVE_PHASE_COPY));
        donor.writeRow(createWrite(20, "key0", "new"));
        CopyBatch change = donor.buildBatch(1, recipient.getCopy(1).getCursor(), 1);

        assertThat(recipient.applyBatch(1, change)).isFalse();
        recipient.applyDirective(createCopy(1, 0, 1, 2, MOVE_PHASE_COPY));
        assertThat(recipient.applyBatch(1, change)).isTrue();
    }

    @Test
    void prepareNeedsItsOwnMoveAndTheFreezePosition() {
        directBoth(1, MOVE_PHASE_COPY);
        recipient.catchUp(1, donor);
        donor.writeRow(createWrite(20, "key0", "new"));
        directBoth(1, MOVE_PHASE_FREEZE);
        PrepareMove prepare = donor.createSource(1).buildPrepare();
        assertThat(recipient.applyPrepare(1, prepare)).isFalse();
        recipient.catchUp(1, donor);
        directBoth(2, MOVE_PHASE_COPY);

        assertThat(recipient.applyPrepare(1, prepare)).isFalse();
        assertThat(recipient.getCopy(1).getState()).isEqualTo(CopyState.COPY_STATE_COPYING);
    }

    @Test
    void alteredRowIsAMismatchThatNoLaterMoveClears() {
        directBoth(1, MOVE_PHASE_FREEZE);
        CopyBatch.Builder batch = donor.buildBatch(1, CopyCursor.getDefaultInstance(), 1 << 20).toBuilder();
        batch.getRowsBuilder(3).setValue(ByteString.copyFromUtf8("bad"));
        recipient.applyBatch(1, batch.build());

        assertThat(recipient.applyPrepare(1, donor.createSource(1).buildPrepare()))
                .isFalse();
        directBoth(2, MOVE_PHASE_FREEZE);
        assertThat(recipient.getCopy(1).getState()).isEqualTo(CopyState.COPY_STATE_MISMATCH);
    }

    @Test
    void abortedCopyLeavesNoRows() {
        directBoth(1, MOVE_PHASE_COPY);
        donor.writeRow(createWrite(20, "key0", "new"));
        recipient.catchUp(1, donor);
        donor.applyDirective();
        recipient.applyDirective();

        assertThat(recipient.countStoredRows()).isZero();
        assertThat(donor.countStoredRows()).isEqualTo(10);
    }

    @Test
    void lateCleanupSparesAChunkThatCameBack() {
        donor.moveAllTo(recipient, 1);
        recipient.moveAllTo(donor, 2);

        assertThat(donor.countStoredRows()).isEqualTo(10);
        assertThat(donor.readRow("key3")).isEqualTo("old");
    }

    @Test
    void commitTakesEffectOnce() {
        donor.moveAllTo(recipient, 1);
        long byteCount = recipient.state.getByteCount();
        directBoth(1, MOVE_PHASE_COMMITTED);

        assertThat(recipient.state.getByteCount()).isEqualTo(byteCount);
        assertThat(recipient.state.getOwnership().getOwnedRanges()).containsExactly(ScriptedShard.ALL_CHUNKS);
    }

    @Test
    void preparedRecipientQueuesOperationsInsteadOfRedirecting() {
        assertThat(recipient.state.getAccess(0)).isEqualTo(Access.REDIRECT);

        donor.prepareMoveTo(recipient, 1);

        assertThat(recipient.state.getAccess(0)).isEqualTo(Access.WAIT);
    }

    @Test
    void scanContinuesAtTheStartOfTheNextRangeAfterTheExtentLimit() {
        for (int index = 10; index < 30; index++) {
            donor.writeRow(createWrite(index, "key" + index, ""));
        }
        CopyDirective copy = createCopy(1, 0, 1, 1, MOVE_PHASE_COPY).toBuilder()
                .setRanges(0, ChunkSpace.createRange(0, 1))
                .addRanges(ChunkSpace.createRange(2, 4))
                .build();
        donor.applyDirective(copy);
        recipient.applyDirective(copy);

        for (int count = 0; count < 2; count++) {
            recipient.applyBatch(1, donor.buildBatch(1, recipient.getCopy(1).getCursor(), 1 << 10));
        }

        assertThat(recipient.getCopy(1).getCursor().getScanComplete()).isTrue();
        assertThat(recipient.getCopy(1).byteCount).isEqualTo(donor.getCopy(1).byteCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void movedRowsOfAnySizeStayDeletedAfterARestart(int valueLength) {
        donor.writeRow(createWrite(10, "key0", "v".repeat(valueLength)));
        donor.moveAllTo(recipient, 1);

        donor.restoreFromCheckpoint();

        assertThat(donor.countStoredRows()).isZero();
    }

    private void directBoth(long moveId, MovePhase phase) {
        donor.applyDirective(createCopy(1, 0, 1, moveId, phase));
        recipient.applyDirective(createCopy(1, 0, 1, moveId, phase));
    }
}
