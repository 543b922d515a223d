package io.shardfence.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.shard.state.RowPage;
import io.shardfence.shard.state.ScriptedShard;
import io.shardfence.shard.state.ShardState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PagedSnapshotTest {
    private static final int ROW_COUNT = 40;

    @Test
    void pagesRequestedOutOfOrderAreAnsweredAtOnce() {
        ShardState state = ScriptedShard.createStateWithRows(ROW_COUNT);
        PagedSnapshot inOrder = new PagedSnapshot(state, 1);
        List<RowPage> expected =
                IntStream.range(0, ROW_COUNT + 5).mapToObj(inOrder::readPage).toList();
        PagedSnapshot reordered = new PagedSnapshot(state, 1);

        assertThat(reordered.readPage(17))
                .as("a page beyond any client's window")
                .isNull();
        for (int pageIndex : new int[] {15, 3, 31, 16, 44, 39, 0}) {
            assertThat(reordered.readPage(pageIndex)).isEqualTo(expected.get(pageIndex));
        }
        assertThat(expected.get(ROW_COUNT - 1).rows()).hasSize(1);
    }
}
