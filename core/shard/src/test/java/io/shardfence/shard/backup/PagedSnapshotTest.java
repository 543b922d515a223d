package io.shardfence.shard.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import io.shardfence.shard.state.RowPage;
import io.shardfence.shard.state.ScriptedShard;
import io.shardfence.shard.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PagedSnapshotTest {
    private static final int ROW_COUNT = 40;

    private final FakeScheduler scheduler = new FakeScheduler(1);

    @Test
    void pagesRequestedOutOfOrderAreAnsweredAtOnce() {
        ShardState state = ScriptedShard.createStateWithRows(ROW_COUNT, scheduler);
        PagedSnapshot inOrder = new PagedSnapshot(state, 1);
        List<RowPage> expected = IntStream.range(0, ROW_COUNT + 5)
                .mapToObj(index -> readPage(inOrder, index))
                .toList();
        PagedSnapshot reordered = new PagedSnapshot(state, 1);

        assertThat(readPage(reordered, 17))
                .as("a page beyond any client's window")
                .isNull();
        for (int pageIndex : new int[] {15, 3, 31, 16, 44, 39, 0}) {
            assertThat(readPage(reordered, pageIndex)).isEqualTo(expected.get(pageIndex));
        }
        assertThat(expected.get(ROW_COUNT - 1).rows()).hasSize(1);
    }

    @Test
    void closingAnswersThePendingRequests() {
        PagedSnapshot snapshot = new PagedSnapshot(ScriptedShard.createStateWithRows(ROW_COUNT, scheduler), 1);
        List<RowPage> pages = new ArrayList<>();
        snapshot.readPage(0, pages::add);
        snapshot.readPage(1, pages::add);

        snapshot.close();
        scheduler.runFor(1_000);

        assertThat(pages).containsExactly(null, null);
    }

    private RowPage readPage(PagedSnapshot snapshot, int pageIndex) {
        List<RowPage> pages = new ArrayList<>();
        snapshot.readPage(pageIndex, pages::add);
        scheduler.waitUntil(() -> !pages.isEmpty(), 10_000);
        return pages.get(0);
    }
}
