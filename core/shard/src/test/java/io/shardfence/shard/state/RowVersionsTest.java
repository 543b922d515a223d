package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        setRowVersion(DeleteRecords.MAX_VERSION_COUNT);
        assertThat(hasChangesFrom(donor, 1)).isTrue();

        setRowVersion(DeleteRecords.MAX_VERSION_COUNT + 1);
        assertThat(hasChangesFrom(donor, 1)).isFalse();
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
