package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import io.shardfence.shard.state.RecentChanges.Change;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecentChangesTest {
    private static final int MAX_KEY_COUNT = 8_192;

    private final RecentChangesBudget budget = new RecentChangesBudget();

    @Test
    void cachesOfOneServerShareABudgetAndTheLargestLoseTheirOldestKeys() {
        RecentChanges small = createCache();
        small.addChange(createChange(0));
        List<RecentChanges> caches =
                Stream.generate(this::createCache).limit(250).toList();

        for (int index = 0; index < 1_000; index++) {
            Change change = createChange(index);
            caches.forEach(cache -> cache.addChange(change));
        }

        assertThat(caches.stream().mapToLong(cache -> cache.getAll().size()).sum() * Limits.MAX_KEY_BYTES)
                .isBetween(RecentChangesBudget.MAX_HEAP_BYTES / 2, RecentChangesBudget.MAX_HEAP_BYTES);
        assertThat(caches)
                .allMatch(cache -> cache.getFirstIndex() + cache.getAll().size() == 1_000);
        assertThat(small.getAll()).hasSize(1);
    }

    @Test
    void sentChangesReturnTheirBytes() {
        RecentChanges cache = createCache();
        for (int index = 0; index < 20 * MAX_KEY_COUNT; index++) {
            cache.removeBelow(index - 100);
            cache.addChange(createChange(index));
        }

        assertThat(cache.getAll()).hasSize(101);
    }

    private RecentChanges createCache() {
        return new RecentChanges(0, MAX_KEY_COUNT, budget);
    }

    private static Change createChange(int index) {
        byte[] key = ByteBuffer.allocate(Limits.MAX_KEY_BYTES).putInt(index).array();
        return new Change(ByteString.copyFrom(key), index, key.length, null);
    }
}
