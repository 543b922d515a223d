package io.shardfence.shard.state;

import static io.shardfence.shard.state.ScriptedShard.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.MeasuredChunks;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitTest {
    private final ScriptedShard shard = new ScriptedShard(0);
    private long sequence;

    @ParameterizedTest
    @ValueSource(strings = {"key0", "key1", "key2", "key3", "key4", "key5"})
    void partMovesWithItsRowAndTheRecordOfAWriteBeforeTheSplit(String key) {
        ScriptedShard recipient = new ScriptedShard(1);
        Operation.Builder insert = createWrite(1, key, "value").setKind(OperationKind.OPERATION_KIND_SET_IF_ABSENT);
        shard.writeRow(insert);
        shard.restoreFromCheckpoint();
        shard.splitInto(8);
        shard.splitInto(32);
        shard.restoreFromCheckpoint();
        recipient.chunkCount = 32;

        int chunk = RowAddress.locate(insert.getKey(), shard.state.getSpace()).chunk();
        CopyDirective.Builder copy = ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_FREEZE).toBuilder()
                .setRanges(0, ChunkSpace.createRange(chunk, chunk + 1));
        List.of(shard, recipient).forEach(each -> each.applyDirective(copy.build()));
        recipient.catchUp(1, shard);
        recipient.applyPrepare(1, shard.createSource(1).buildPrepare());
        copy.setPhase(MovePhase.MOVE_PHASE_COMMITTED).setMapVersion(1);
        List.of(shard, recipient).forEach(each -> each.applyDirective(copy.build()));

        assertThat(recipient.readRow(key)).isEqualTo("value");
        assertThat(recipient.writeRow(insert)).isEqualTo(ResultCode.RESULT_CODE_OK);
        assertThat(shard.state.getAccess(chunk)).isEqualTo(Access.REDIRECT);
        assertThat(shard.state.getAccess(chunk ^ 1)).isEqualTo(Access.SERVE);
    }

    @Test
    void directiveWithFewerChunksIsRefused() {
        shard.splitInto(8);
        shard.chunkCount = 4;

        assertThat(shard.directAt(2, 1)).isFalse();
    }

    @Test
    void measurementFindsTheTagsPartAndKeepsLaterWrites() {
        writeRows("{tag}", 10, 90, "old");
        long byteCount = shard.state.getByteCount();
        shard.splitInto(16);
        assertThat(shard.state.getByteCount()).isEqualTo(byteCount);

        MeasuredChunks results = shard.measureChunks();
        deleteRows("{tag}", 10, 60);
        writeRows("{tag}", 90, 100, "new");
        shard.restoreFromCheckpoint();
        ChunkMeasurement.applyResults(shard.state, results);

        int chunk = RowAddress.locate(ByteString.copyFromUtf8("tag"), shard.state.getSpace())
                .chunk();
        assertThat(shard.state.getSamples().sumBytes(chunk, chunk + 1))
                .isEqualTo(byteCount / 2)
                .isEqualTo(shard.state.getByteCount());
        assertThat(shard.measureChunks().getChunksList()).isEmpty();
    }

    @Test
    void measurementFromBeforeAnotherSplitIsRefused() {
        writeRows("key", 0, 10, "value");
        shard.splitInto(8);
        MeasuredChunks results = shard.measureChunks();
        shard.splitInto(16);

        assertThat(ChunkMeasurement.applyResults(shard.state, results)).isFalse();
    }

    @Test
    void sampledSizeFollowsWritesBeforeAndAfterTheMeasurement() {
        writeRows("key", 10_000, 30_000, "old");
        long byteCount = 20_000L * ChunkSamples.getRowBytes("key10000".length(), "old".length());
        shard.splitInto(8);

        writeRows("key", 10_000, 50_000, "new");
        assertThat(shard.state.getByteCount()).isCloseTo(2 * byteCount, withinPercentage(10));
        ChunkMeasurement.applyResults(shard.state, shard.measureChunks());
        assertThat(shard.state.getByteCount()).isCloseTo(2 * byteCount, withinPercentage(10));
        deleteRows("key", 10_000, 50_000);
        assertThat(shard.state.getByteCount()).isZero();
    }

    private void writeRows(String prefix, int start, int end, String value) {
        IntStream.range(start, end).forEach(index -> shard.writeRow(createNextWrite(prefix + index, value)));
    }

    private void deleteRows(String prefix, int start, int end) {
        IntStream.range(start, end)
                .forEach(index -> shard.writeRow(
                        createNextWrite(prefix + index, "").setKind(OperationKind.OPERATION_KIND_DELETE)));
    }

    private Operation.Builder createNextWrite(String key, String value) {
        sequence++;
        return createWrite(sequence, key, value).setSequenceFloor(sequence);
    }
}
