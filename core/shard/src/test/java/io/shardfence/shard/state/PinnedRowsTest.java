package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.CutPageRequest;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PinnedRowsTest {
    /** The lowest bit of the position leaves the order of the rows unchanged. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rowAtAWrongPositionIsDamageAndIsNotBackedUp(boolean isUpload) {
        FakeScheduler scheduler = new FakeScheduler(1);
        ShardState state = new ScriptedShard(0, scheduler).state;
        List<String> causes = new ArrayList<>();
        state.setDamageListener(causes::add);
        ByteString key = ByteString.copyFromUtf8("deleted");
        state.store.put(StoreKeys.encodeKey(StoreKeys.ROW, 0, Positions.hashKey(key) ^ 1, key), new byte[1]);
        List<Row> readRows = new ArrayList<>();
        RowCursor start = RowCursor.getDefaultInstance();

        try (PinnedRows pinned = new PinnedRows(state);
                RowSnapshot snapshot = openSnapshot(state)) {
            if (isUpload) {
                CutPageRequest request =
                        CutPageRequest.newBuilder().setMaxBytes(1_000).build();
                pinned.readPage(
                        request, (page, digest) -> readRows.addAll(page.rows().get()));
            } else {
                snapshot.readDecodedPage(start, 1_000, page -> readRows.addAll(page.rows()));
            }
            scheduler.runFor(10_000);
        }

        assertThat(readRows).isEmpty();
        assertThat(causes).singleElement().asString().contains("position");
    }

    @Test
    void salvageTakesARowAtAWrongPositionForADamagedBlock() {
        FakeScheduler scheduler = new FakeScheduler(1);
        ShardState state = new ScriptedShard(0, scheduler).state;
        ByteString intactKey = ByteString.copyFromUtf8("{deleted}");
        ByteString key = ByteString.copyFromUtf8("deleted");
        long position = Positions.hashKey(key);
        state.store.put(StoreKeys.encodeKey(StoreKeys.ROW, 0, position, intactKey), new byte[1]);
        state.store.put(StoreKeys.encodeKey(StoreKeys.ROW, 0, position + 1, key), new byte[1]);
        List<Row> rowsBeforeDamage = new ArrayList<>();

        try (RowSnapshot snapshot = openSnapshot(state)) {
            snapshot.readIntactRows(RowCursor.getDefaultInstance(), 1_000, page -> {}, rowsBeforeDamage::addAll);

            scheduler.runFor(10_000);
        }

        assertThat(rowsBeforeDamage).extracting(Row::getKey).containsExactly(intactKey);
    }

    private static RowSnapshot openSnapshot(ShardState state) {
        return state.openSnapshot(state.getOwnership().getOwnedExtents(0, Integer.MAX_VALUE));
    }
}
