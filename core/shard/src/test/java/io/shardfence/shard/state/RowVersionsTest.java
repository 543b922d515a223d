package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardCheckpoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowVersionsTest {
    private final ScriptedShard donor = new ScriptedShard(0);
    private final ScriptedShard recipient = new ScriptedShard(1);
    private long sequence;

    @Test
    void bareAndVersionedValuesAndDeleteRecordsSurviveARestartAndAMove() {
        String bareValue = "longer than a trailer, and written before any backup";
        donor.writeRow(ScriptedShard.createWrite(++sequence, "bare", bareValue));
        writeAndDelete("unrecorded");
        setRowVersion(1);
        donor.writeRow(ScriptedShard.createWrite(++sequence, "empty", ""));
        writeAndDelete("recorded");

        donor.restoreFromCheckpoint();
        donor.moveAllTo(recipient, 1);

        assertThat(recipient.readRow("bare")).isEqualTo(bareValue);
        assertThat(recipient.readRow("empty")).isEmpty();
        assertThat(recipient.readRow("recorded")).isNull();
        assertThat(recipient.state.countDeleteRecordsBlocking()).isOne();
        assertThat(hasChangesFrom(recipient, 1)).isTrue();
    }

    @Test
    void recordsOfOldVersionsAreDropped() {
        setRowVersion(1);
        writeAndDelete("key");
        setRowVersion(DeleteRecords.MIN_VERSION_COUNT);
        assertThat(hasChangesFrom(donor, 1)).isTrue();

        setRowVersion(DeleteRecords.MIN_VERSION_COUNT + 1);
        assertThat(hasChangesFrom(donor, 1)).isFalse();
        assertNoStoredRecords();
    }

    @Test
    void recordsLastUntilTheOldestBaseUpToTheirLimit() {
        setRowVersion(2);
        writeAndDelete("key");
        donor.minBaseVersion = 2;
        setRowVersion(DeleteRecords.MAX_VERSION_COUNT);
        assertThat(hasChangesFrom(donor, 1)).isFalse();
        assertThat(hasChangesFrom(donor, 2)).isTrue();
        assertThat(donor.state.countDeleteRecordsBlocking()).isOne();

        setRowVersion(DeleteRecords.MAX_VERSION_COUNT + 2);
        assertThat(hasChangesFrom(donor, 2)).isFalse();
        assertNoStoredRecords();
    }

    @Test
    void recordsBeyondTheBudgetAreDroppedAndTheRecipientKnows() {
        setRowVersion(1);
        for (int index = 0; index <= ShardRules.DEFAULT.getMinDeleteRecordBudgetBytes() / 1_000; index++) {
            writeAndDelete("k".repeat(1_000) + index);
        }
        assertNoStoredRecords();

        donor.restoreFromCheckpoint();
        donor.moveAllTo(recipient, 1);
        setRowVersion(2);
        assertThat(hasChangesFrom(recipient, 1)).isFalse();
        assertThat(hasChangesFrom(recipient, 2)).isTrue();
    }

    @Test
    void directiveOfARolledBackCoordinatorLowersNoVersionAcrossARestart() {
        setRowVersion(2);
        donor.writeRow(ScriptedShard.createWrite(++sequence, "key", "value"));

        setRowVersion(0);
        donor.restoreFromCheckpoint();

        assertThat(donor.readRow("key")).isEqualTo("value");
        assertThat(donor.state.getRowFormat().getVersion()).isEqualTo(2);
    }

    @Test
    void checkpointOfAnEarlierReleaseHasTheVersioningInItsFence() {
        setRowVersion(1);
        donor.writeRow(ScriptedShard.createWrite(++sequence, "key", "value"));
        donor.state.saveChanges();
        ShardCheckpoint checkpoint =
                Protos.parse(ShardCheckpoint.parser(), donor.state.store.get(StoreKeys.CHECKPOINT));
        donor.state.store.put(
                StoreKeys.CHECKPOINT,
                checkpoint.toBuilder().clearRowVersioning().build().toByteArray());

        donor.restoreFromCheckpoint();

        assertThat(donor.readRow("key")).isEqualTo("value");
    }

    /** The recipient has no marker, or that which the coordinator chose after its rollback. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void markersAndTheVersionTravelWithTheRows(int versionAfterRollback) {
        donor.rowVersion = 2;
        donor.applyDirective();
        donor.writeRow(ScriptedShard.createWrite(++sequence, "first", "value"));
        donor.rowMarker = "n".repeat(Limits.ROW_MARKER_BYTES);
        recipient.rowMarker = donor.rowMarker;
        setRowVersion(versionAfterRollback);
        donor.writeRow(ScriptedShard.createWrite(++sequence, "second", "value"));

        donor.moveAllTo(recipient, 1);
        recipient.writeRow(ScriptedShard.createWrite(++sequence, "third", "value"));
        recipient.restoreFromCheckpoint();

        assertThat(List.of("first", "second", "third")).map(recipient::readRow).containsOnly("value");
        assertThat(recipient.state.getRowFormat().getVersion()).isEqualTo(Math.max(2, versionAfterRollback));
    }

    /** After a rollback of the donor the records may be false. */
    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "true,true"})
    void droppedCopyLeavesNoDeleteRecord(boolean deletesAfterTheScan, boolean isOfDataDirectory5) {
        donor.leadershipId = isOfDataDirectory5 ? 0 : 1;
        setRowVersion(1);
        CopyDirective copy = ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_COPY);
        donor.applyDirective(copy);
        recipient.applyDirective(copy);
        if (deletesAfterTheScan) {
            recipient.catchUp(1, donor);
        }
        writeAndDelete("key");
        recipient.catchUp(1, donor);
        assertThat(recipient.state.countDeleteRecordsBlocking()).isOne();
        if (isOfDataDirectory5) {
            recipient.getCopy(1).deleteVersions.clear();
            recipient.state.markCheckpointChanged();
        }

        recipient.restoreFromCheckpoint();
        recipient.applyDirective();

        assertThat(recipient.state.countDeleteRecordsBlocking()).isZero();
    }

    private void assertNoStoredRecords() {
        List<byte[]> keys = new ArrayList<>();
        KeyRange range = DeleteRecords.getTableRange();
        donor.state.store.scan(range.start(), range.end(), (key, value) -> keys.add(key));
        assertThat(keys).isEmpty();
    }

    private void setRowVersion(int version) {
        for (ScriptedShard shard : List.of(donor, recipient)) {
            shard.rowVersion = version;
            shard.applyDirective();
        }
    }

    private void writeAndDelete(String key) {
        donor.writeRow(ScriptedShard.createWrite(++sequence, key, "value"));
        assertThat(donor.writeRow(
                        ScriptedShard.createWrite(++sequence, key, "").setKind(OperationKind.OPERATION_KIND_DELETE)))
                .isEqualTo(ResultCode.RESULT_CODE_OK);
    }

    private static boolean hasChangesFrom(ScriptedShard shard, int version) {
        try (PinnedRows rows = new PinnedRows(shard.state)) {
            return rows.hasChangesFrom(version);
        }
    }
}
