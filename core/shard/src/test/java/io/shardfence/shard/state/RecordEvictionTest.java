package io.shardfence.shard.state;

import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_OK;
import static io.shardfence.shard.state.ScriptedShard.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.ResultCode;
import org.junit.jupiter.api.Test;

class RecordEvictionTest {
    private final ScriptedShard shard = new ScriptedShard(0);

    /** The floor of session 1 stays at 1, as it does while that write waits for another shard. */
    @Test
    void sessionWithAnOldFloorDoesNotEvictTheRecordsOfAnother() {
        Operation.Builder write = createWrite(1, "other", "value").setSession(2);
        assertThat(shard.writeRow(write)).isEqualTo(RESULT_CODE_OK);
        for (int sequence = 2; sequence < WriteRecords.MAX_RECORD_COUNT + 2; sequence++) {
            assertThat(shard.writeRow(createWrite(sequence, "key", "value").setSequenceFloor(1)))
                    .isEqualTo(RESULT_CODE_OK);
        }

        ResultCode retryCode = shard.writeRow(write.setAmbiguous(true));

        KnownBugs.expectFailure("callers-4", () -> assertThat(retryCode).isEqualTo(RESULT_CODE_OK));
    }
}
