package io.shardfence.shard.state;

import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_INVALID;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_NO_MATCH;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_OK;
import static io.shardfence.shard.state.ScriptedShard.createCopy;
import static io.shardfence.shard.state.ScriptedShard.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.RowList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkLoadTest {
    /** In row order, and spread over all chunks. */
    private static final List<String> KEYS = IntStream.range(0, 100)
            .mapToObj(index -> "key" + index)
            .sorted(Comparator.comparing(key -> Positions.hashKey(ByteString.copyFromUtf8(key)), Long::compareUnsigned))
            .toList();

    private final ScriptedShard shard = new ScriptedShard(0);

    @Test
    void loadedRowsMoveAndARetryDoesNotWriteThemAgain() {
        ScriptedShard recipient = new ScriptedShard(1);
        assertThat(shard.writeRow(createLoad(1, KEYS))).isEqualTo(RESULT_CODE_OK);
        long byteCount = shard.state.getByteCount();

        shard.moveAllTo(recipient, 1);
        assertThat(KEYS.stream().map(recipient::readRow)).isEqualTo(KEYS);
        assertThat(recipient.state.getByteCount()).isEqualTo(byteCount);

        KEYS.forEach(key -> recipient.writeRow(
                createWrite(2 + KEYS.indexOf(key), key, "").setKind(OperationKind.OPERATION_KIND_DELETE)));
        assertThat(recipient.writeRow(createLoad(1, KEYS).setAmbiguous(true))).isEqualTo(RESULT_CODE_OK);
        assertThat(recipient.countStoredRows()).isZero();
    }

    @Test
    void oneExistingRowPreventsTheWholeLoad() {
        shard.writeRow(createWrite(1, KEYS.get(99), "old"));

        assertThat(shard.writeRow(createLoad(2, KEYS))).isEqualTo(RESULT_CODE_NO_MATCH);
        assertThat(shard.readRow(KEYS.get(99))).isEqualTo("old");
        assertThat(shard.countStoredRows()).isOne();
    }

    @Test
    void otherRowsBetweenTheLoadedOnesAreAllowed() {
        shard.writeRow(createLoad(1, KEYS.subList(1, 99)));

        assertThat(shard.writeRow(createLoad(2, List.of(KEYS.get(0), KEYS.get(99)))))
                .isEqualTo(RESULT_CODE_OK);
        assertThat(KEYS.stream().map(shard::readRow)).isEqualTo(KEYS);
    }

    @Test
    void lastChunkInAnyPhaseOfAMovePreventsTheWholeLoad() {
        for (MovePhase phase :
                List.of(MovePhase.MOVE_PHASE_COPY, MovePhase.MOVE_PHASE_FREEZE, MovePhase.MOVE_PHASE_COMMITTED)) {
            shard.applyDirective(createCopy(1, 0, 1, 1, phase).toBuilder()
                    .setRanges(0, ChunkSpace.createRange(3, 4))
                    .build());

            assertThat(shard.writeRow(createLoad(phase.getNumber(), KEYS))).isEqualTo(RESULT_CODE_NO_MATCH);
        }
        assertThat(shard.countStoredRows()).isZero();
    }

    @Test
    void malformedLoadIsInvalid() {
        List<Operation.Builder> loads = List.of(
                createLoad(1, List.of(KEYS.get(1), KEYS.get(0))),
                createLoad(2, List.of(KEYS.get(0), KEYS.get(0))),
                createLoad(3, List.of("{a}", "{a}" + "k".repeat(1_024))),
                createLoad(4, KEYS).setKey(ByteString.copyFromUtf8("other")),
                createLoad(5, KEYS).setValue(ByteString.copyFromUtf8("not a row list")),
                createLoad(6, KEYS).clearValue());

        assertThat(loads.stream().map(shard::writeRow)).containsOnly(RESULT_CODE_INVALID);
        assertThat(shard.countStoredRows()).isZero();
    }

    @Test
    void existingRowUnderAnotherStorageIdPreventsTheLoad() {
        shard.state.ownership.assign(new Extent(3, 4, 0, 7, 1));
        shard.writeRow(createWrite(1, KEYS.get(99), "old"));

        assertThat(shard.writeRow(createLoad(2, KEYS))).isEqualTo(RESULT_CODE_NO_MATCH);
        assertThat(shard.readRow(KEYS.get(99))).isEqualTo("old");
    }

    /** Each row's value is its key. */
    private static Operation.Builder createLoad(long sequence, List<String> keys) {
        RowList.Builder rows = RowList.newBuilder();
        keys.stream()
                .map(ByteString::copyFromUtf8)
                .forEach(key -> rows.addRowsBuilder().setKey(key).setValue(key));
        return createWrite(sequence, keys.get(0), "")
                .setKind(OperationKind.OPERATION_KIND_LOAD)
                .setValue(rows.build().toByteString());
    }
}
