package io.shardfence.shard.state;

import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_OK;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_UNKNOWN;
import static io.shardfence.shard.state.ScriptedShard.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.ResultCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeduplicationTest {
    private final ScriptedShard donor = new ScriptedShard(0);
    private final ScriptedShard recipient = new ScriptedShard(1);
    private final Operation.Builder first =
            createWrite(1, "key", "first").setKind(OperationKind.OPERATION_KIND_SET_IF_ABSENT);

    @BeforeEach
    void writeTwice() {
        assertThat(donor.writeRow(first)).isEqualTo(RESULT_CODE_OK);
        donor.writeRow(createWrite(1, "key", "second").setSession(2));
    }

    @Test
    void retryGetsTheOriginalResultAfterARestartAndAMove() {
        donor.restoreFromCheckpoint();
        assertThat(donor.writeRow(first.setAmbiguous(true))).isEqualTo(RESULT_CODE_OK);
        donor.moveAllTo(recipient, 1);

        assertThat(recipient.writeRow(first)).isEqualTo(RESULT_CODE_OK);
        assertThat(recipient.readRow("key")).isEqualTo("second");
    }

    /** A rebuild slows writes in step with this estimate, so one that is far too low lets them outrun it. */
    @Test
    void estimateOfASnapshotIncludesTheRecordsOfWritesWithoutEffect() {
        long byteCount = donor.state.estimateStoredByteCount();

        donor.writeRow(createWrite(2, "key", "third").setKind(OperationKind.OPERATION_KIND_SET_IF_ABSENT));

        assertThat(donor.state.estimateStoredByteCount()).isGreaterThan(byteCount);
    }

    @Test
    void delayedAttemptBelowTheFloorIsNotApplied() {
        donor.writeRow(createWrite(2, "other", "value").setSequenceFloor(2));

        assertThat(donor.writeRow(createWrite(1, "key", "first"))).isEqualTo(RESULT_CODE_UNKNOWN);
        assertThat(donor.readRow("key")).isEqualTo("second");
    }

    @Test
    void delayedAttemptFromBeforeAMoveIsNotApplied() {
        donor.writeRow(createWrite(2, "other", "value").setSequenceFloor(2));
        donor.moveAllTo(recipient, 1);

        assertThat(recipient.writeRow(createWrite(1, "key", "first").setMapVersion(0)))
                .isEqualTo(ResultCode.RESULT_CODE_STALE_MAP_VERSION);
        assertThat(recipient.readRow("key")).isEqualTo("second");
    }

    @Test
    void retryFromAnEvictedSessionIsUnknownOnBothSidesOfAMove() {
        donor.writeRow(createWrite(1, "other", "value").setSession(3));
        donor.restoreFromCheckpoint();
        assertThat(donor.writeRow(first.setAmbiguous(true))).isEqualTo(RESULT_CODE_UNKNOWN);
        donor.moveAllTo(recipient, 1);

        assertThat(recipient.writeRow(first)).isEqualTo(RESULT_CODE_UNKNOWN);
        assertThat(recipient.writeRow(createWrite(2, "key", "third"))).isEqualTo(RESULT_CODE_OK);
    }

    @Test
    void retryOfAnUnmatchedWriteStaysUnmatched() {
        Operation.Builder unmatched =
                createWrite(2, "other", "late").setKind(OperationKind.OPERATION_KIND_SET_IF_PRESENT);
        assertThat(donor.writeRow(unmatched)).isEqualTo(ResultCode.RESULT_CODE_NO_MATCH);
        donor.writeRow(createWrite(3, "other", "value"));

        assertThat(donor.writeRow(unmatched)).isEqualTo(ResultCode.RESULT_CODE_NO_MATCH);
        assertThat(donor.readRow("other")).isEqualTo("value");
    }

    @Test
    void setThatArrivesAfterALaterOneOfItsChainChangesNothing() {
        donor.writeRow(createWrite(5, "key", "fifth").setChainStart(2));

        assertThat(donor.writeRow(createWrite(2, "key", "late"))).isEqualTo(RESULT_CODE_OK);
        donor.restoreFromCheckpoint();
        assertThat(donor.writeRow(createWrite(3, "key", "late").setChainStart(2)))
                .isEqualTo(RESULT_CODE_OK);
        donor.moveAllTo(recipient, 1);
        assertThat(recipient.writeRow(createWrite(4, "key", "late").setChainStart(2)))
                .isEqualTo(RESULT_CODE_OK);
        assertThat(recipient.readRow("key")).isEqualTo("fifth");

        recipient.writeRow(createWrite(6, "key", "sixth").setChainStart(2));
        assertThat(recipient.readRow("key")).isEqualTo("sixth");
    }

    @Test
    void chainOutlivesTheRecordsOfItsEarlierSets() {
        donor.writeRow(createWrite(3, "key", "third").setChainStart(2));
        donor.writeRow(createWrite(5, "key", "fifth").setChainStart(2));

        donor.writeRow(createWrite(4, "key", "late").setChainStart(2).setSequenceFloor(4));

        assertThat(donor.readRow("key")).isEqualTo("fifth");
    }

    @Test
    void supersededSetOfAnEvictedSessionIsUnknownOnBothSidesOfAMove() {
        donor.writeRow(createWrite(3, "key", "third").setChainStart(2));
        donor.writeRow(createWrite(1, "other", "value").setSession(3));
        donor.writeRow(createWrite(1, "other", "value").setSession(4));

        assertThat(donor.writeRow(createWrite(2, "key", "late"))).isEqualTo(RESULT_CODE_UNKNOWN);
        donor.moveAllTo(recipient, 1);
        assertThat(recipient.writeRow(createWrite(2, "key", "late").setAmbiguous(true)))
                .isEqualTo(RESULT_CODE_UNKNOWN);
        assertThat(recipient.readRow("key")).isEqualTo("third");
    }

    @Test
    void sequenceFloorSurvivesARestart() {
        donor.writeRow(createWrite(2, "other", "value").setSequenceFloor(2));
        donor.restoreFromCheckpoint();

        assertThat(donor.writeRow(createWrite(1, "key", "first"))).isEqualTo(RESULT_CODE_UNKNOWN);
    }

    @Test
    void recordsSurviveARestartOfThePreparedRecipient() {
        donor.prepareMoveTo(recipient, 1);
        recipient.restoreFromCheckpoint();
        donor.commitMoveTo(recipient, 1);

        assertThat(recipient.writeRow(first)).isEqualTo(RESULT_CODE_OK);
    }

    @Test
    void evictionOfAnOlderRecordKeepsTheEvictionBound() {
        Operation.Builder newer = createWrite(1, "key", "newer").setSession(3).setFirstMapVersion(5);
        donor.writeRow(newer);
        for (int session = 4; session <= 6; session++) {
            donor.writeRow(createWrite(1, "key", "latest").setSession(session));
        }
        donor.moveAllTo(recipient, 6);

        assertThat(recipient.writeRow(newer.setAmbiguous(true))).isEqualTo(RESULT_CODE_UNKNOWN);
    }

    @Test
    void importOfALowerEvictionBoundKeepsTheHigherOne() {
        KeyValueStore store = recipient.state.store;
        WriteRecords records = new WriteRecords(store, new SessionFloors(store, Tracer.NONE, 2), 6, 2);

        records.importRecords(PrepareMove.newBuilder().setEvictionBound(1).build());

        assertThat(records.findResult(
                        first.setAmbiguous(true).setFirstMapVersion(5).build(), 6))
                .isEqualTo(RESULT_CODE_UNKNOWN);
    }
}
