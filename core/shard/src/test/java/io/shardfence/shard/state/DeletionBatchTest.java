package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.Row;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Shard 1 has staged the copies 1 to 30. Copy i has chunk i, with one row. */
class DeletionBatchTest {
    private static final int CHUNK_COUNT = 32;
    private static final int COPY_COUNT = 30;

    private final ShardState state;
    private long sequence;
    private int rangeDeletionCount;

    DeletionBatchTest() {
        ShardState template = new ScriptedShard(1).state;
        KeyValueStore countingStore = (KeyValueStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {KeyValueStore.class}, (proxy, method, arguments) -> {
                    rangeDeletionCount += method.getName().equals("deleteRange") ? 1 : 0;
                    return method.invoke(template.store, arguments);
                });
        state = new ShardState(1, countingStore, ShardRules.DEFAULT, template.env);
        applyDirective(streamIds().map(id -> createIncoming(id, MovePhase.MOVE_PHASE_COPY)));
        streamIds().forEach(this::prepareCopy);
    }

    @Test
    void abortDeletesAllStagedRowsAsOneRange() {
        applyDirective(Stream.empty());

        assertThat(listStorageIds()).isEmpty();
        assertThat(rangeDeletionCount).isEqualTo(1);
    }

    @Test
    void abortKeepsTheOwnedAndStagedRowsBetweenItsIds() {
        applyDirective(Stream.of(
                createIncoming(10, MovePhase.MOVE_PHASE_COMMITTED), createIncoming(20, MovePhase.MOVE_PHASE_COPY)));

        assertThat(listStorageIds()).containsExactly(10L, 20L);
        assertThat(rangeDeletionCount).isEqualTo(3);
    }

    @Test
    void donorKeepsTheChunksThatItDoesNotGiveAway() {
        applyDirective(streamIds().map(id -> createIncoming(id, MovePhase.MOVE_PHASE_COMMITTED)));
        for (MovePhase phase : List.of(MovePhase.MOVE_PHASE_FREEZE, MovePhase.MOVE_PHASE_COMMITTED)) {
            applyDirective(
                    streamIds().filter(chunk -> chunk != 15).map(chunk -> createCopy(100 + chunk, 1, chunk, phase)));
        }

        assertThat(listStorageIds()).containsExactly(15L);
        assertThat(rangeDeletionCount).isEqualTo(2);
    }

    @Test
    void storageIdThatKeepsAChunkLosesOnlyTheOthers() {
        applyDirective(Stream.empty());
        CopyDirective.Builder whole = ScriptedShard.createCopy(50, 0, 1, 50, MovePhase.MOVE_PHASE_COPY).toBuilder()
                .setRanges(0, ChunkSpace.createRange(1, COPY_COUNT + 1));
        applyDirective(Stream.of(whole.build()));
        prepareCopy(50, streamIds().toList());
        applyDirective(Stream.of(whole.setPhase(MovePhase.MOVE_PHASE_COMMITTED).build()));
        for (MovePhase phase : List.of(MovePhase.MOVE_PHASE_FREEZE, MovePhase.MOVE_PHASE_COMMITTED)) {
            applyDirective(
                    streamIds().filter(chunk -> chunk != 15).map(chunk -> createCopy(100 + chunk, 1, chunk, phase)));
        }

        List<ByteString> keys = new ArrayList<>();
        state.scanRowsBlocking(0, CHUNK_COUNT, row -> keys.add(row.getKey()));
        assertThat(keys).containsExactly(findKey(15));
        assertThat(listStorageIds()).containsExactly(50L);
    }

    private static Stream<Integer> streamIds() {
        return IntStream.rangeClosed(1, COPY_COUNT).boxed();
    }

    private static CopyDirective createIncoming(int id, MovePhase phase) {
        return createCopy(id, 0, id, phase);
    }

    private static CopyDirective createCopy(int id, int donor, int chunk, MovePhase phase) {
        return ScriptedShard.createCopy(id, donor, 1 - donor, id, phase).toBuilder()
                .setRanges(0, ChunkSpace.createRange(chunk, chunk + 1))
                .build();
    }

    private void applyDirective(Stream<CopyDirective> copies) {
        new DirectiveActions(state)
                .applyDirective(Directive.newBuilder()
                        .setTerm(1)
                        .setSequence(++sequence)
                        .setChunkCount(CHUNK_COUNT)
                        .addAllCopies(copies.toList())
                        .build());
    }

    private void prepareCopy(int id) {
        prepareCopy(id, List.of(id));
    }

    private void prepareCopy(int id, List<Integer> chunks) {
        CopyBatch.Builder batch =
                CopyBatch.newBuilder().setTo(CopyCursor.newBuilder().setScanComplete(true));
        chunks.forEach(chunk ->
                batch.addRows(Row.newBuilder().setKey(findKey(chunk)).setValue(ByteString.copyFromUtf8("value"))));
        CopyRequest request = CopyRequest.newBuilder()
                .setCopyId(id)
                .setBatch(batch)
                .setPrepare(PrepareMove.newBuilder().setMoveId(id))
                .build();
        assertThat(new RecipientActions(state, (tableId, record, onEnd) -> {})
                        .applyRequest(0, request, RecipientActions.TableRows.IN_FILE))
                .isTrue();
    }

    private ByteString findKey(int chunk) {
        return Stream.iterate(0, index -> index + 1)
                .map(index -> ByteString.copyFromUtf8("key" + index))
                .filter(key -> RowAddress.locate(key, state.getSpace()).chunk() == chunk)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the storage id of each stored row. */
    private List<Long> listStorageIds() {
        List<Long> ids = new ArrayList<>();
        state.store.scan(
                new byte[] {StoreKeys.ROW},
                new byte[] {StoreKeys.ROW + 1},
                (key, value) -> ids.add(ByteBuffer.wrap(key).getLong(1)));
        return ids;
    }
}
