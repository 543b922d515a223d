package io.shardfence.shard.state;

import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_OK;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_STALE_EPOCH;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_UNKNOWN;
import static io.shardfence.shard.state.ScriptedShard.MAX_FLOOR_COUNT;
import static io.shardfence.shard.state.ScriptedShard.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.Operation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionFloorsTest {
    private static final int SESSION_COUNT = 5 * MAX_FLOOR_COUNT;

    private final ScriptedShard donor = new ScriptedShard(0);
    private final ScriptedShard recipient = new ScriptedShard(1);
    private long nextSession = 100;

    @Test
    void floorsStayBoundedAndAForgottenWriteIsNotAppliedAgain() {
        Operation.Builder first = createWrite(1, "key", "first").setEpoch(1);
        assertThat(donor.writeRow(first)).isEqualTo(RESULT_CODE_OK);
        writeFromNewSessions(donor);
        donor.restoreFromCheckpoint();

        assertThat(countStoredFloors()).isLessThanOrEqualTo(MAX_FLOOR_COUNT);
        assertThat(donor.writeRow(first)).isEqualTo(RESULT_CODE_STALE_EPOCH);
        assertThat(donor.readRow("key")).isEqualTo("later");
        assertThat(donor.writeRow(createWrite(2, "key", "second").setEpoch(donor.state.getMinEpoch())))
                .isEqualTo(RESULT_CODE_OK);
        assertThat(donor.writeRow(first)).isEqualTo(RESULT_CODE_STALE_EPOCH);
    }

    @Test
    void aWriteWhoseRecordTravelledAndWasPrunedIsCoveredByTheRecipientsEpoch() {
        Operation.Builder first = createWrite(1, "key", "first").setEpoch(50);
        donor.writeRow(first);
        donor.moveAllTo(recipient, 1);
        recipient.writeRow(createWrite(2, "other", "value").setSequenceFloor(2).setEpoch(1));
        writeFromNewSessions(recipient);

        assertThat(recipient.writeRow(first.setFirstMapVersion(1))).isEqualTo(RESULT_CODE_STALE_EPOCH);
    }

    @Test
    void aStaleSetIsSupersededByALaterOneOfItsChain() {
        writeFromNewSessions(donor);
        donor.writeRow(createWrite(2, "key", "second").setChainStart(1).setEpoch(donor.state.getMinEpoch()));

        assertThat(donor.writeRow(createWrite(1, "key", "first").setEpoch(1))).isEqualTo(RESULT_CODE_OK);
        assertThat(donor.readRow("key")).isEqualTo("second");
    }

    @Test
    void entriesOfFormat2KeepEveryFloorUntilTheFirstNewWrite() {
        for (int session = 1; session <= SESSION_COUNT; session++) {
            assertThat(donor.writeRow(createWrite(1, "key", "old").setSession(session)))
                    .isEqualTo(RESULT_CODE_OK);
        }
        donor.restoreFromCheckpoint();
        assertThat(donor.writeRow(createWrite(1, "key", "old"))).isEqualTo(RESULT_CODE_UNKNOWN);
        assertThat(countStoredFloors()).isGreaterThan(MAX_FLOOR_COUNT);

        assertThat(donor.writeRow(createWrite(1, "key", "new").setSession(-1).setEpoch(1)))
                .isEqualTo(RESULT_CODE_OK);
        assertThat(countStoredFloors()).isZero();
    }

    private void writeFromNewSessions(ScriptedShard shard) {
        for (int count = 0; count < SESSION_COUNT; count++) {
            Operation.Builder write = createWrite(1, "key", "later")
                    .setSession(nextSession++)
                    .setEpoch(Math.max(1, shard.state.getMinEpoch()));
            assertThat(shard.writeRow(write)).isEqualTo(RESULT_CODE_OK);
        }
    }

    private int countStoredFloors() {
        List<byte[]> keys = new ArrayList<>();
        StoreKeys.scanTable(donor.state.store, StoreKeys.SESSION_FLOOR, (key, value) -> keys.add(key));
        return keys.size();
    }
}
