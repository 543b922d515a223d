package io.shardfence.shard.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExporterSelectorTest {
    private long nowMs;
    private final ExporterSelector selector = new ExporterSelector(1, () -> nowMs);

    @Test
    void followersExportMoreThanTheLeader() {
        assertThat(selectNodes(5)).containsExactly(2, 3, 2, 3, 1);
    }

    @Test
    void slowFollowerIsTriedAgainOnlyLater() {
        selectNodes(2);
        selector.recordEnd(3, 100);
        selector.recordEnd(2, 10_000);
        assertThat(selectNodes(4)).containsOnly(3);
        nowMs += ExporterSelector.RETRY_INTERVAL_MS;
        assertThat(selectNodes(1)).containsExactly(2);
    }

    @Test
    void leaderExportsWhileAllFollowersAreAvoided() {
        selector.avoidNode(2, 100);
        selector.avoidNode(3, 200);
        assertThat(selectNodes(3)).containsOnly(1);
        nowMs += 100;
        assertThat(selectNodes(3)).containsOnly(2);
    }

    private List<Integer> selectNodes(int count) {
        return Stream.generate(() -> selector.selectNode(List.of(1, 2, 3)))
                .limit(count)
                .toList();
    }
}
