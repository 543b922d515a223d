package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
    private final RecentWrites writes = new RecentWrites();

    private record Write(long writer, long sequence, long time) {}

    @Test
    void writesOfOtherKeysAreNoConflict() {
        for (int key = 1; key <= RecentWrites.MAX_KEY_COUNT; key++) {
            writes.addWrite(key, key % 2, key, key);
        }

        assertThat(writes.getConflictTime(0, 2, 1)).isZero();
        assertThat(writes.getConflictTime(5, 2, 1)).isEqualTo(5);
    }

    @Test
    void writerThatOverflowsTheTableDoesNotConflictWithItself() {
        for (int key = 1; key <= 2 * RecentWrites.MAX_KEY_COUNT; key++) {
            writes.addWrite(key, 1, key, key);
        }

        assertThat(writes.getConflictTime(1, 1, Long.MAX_VALUE)).isZero();
        assertThat(writes.getConflictTime(1, 2, Long.MAX_VALUE)).isEqualTo(RecentWrites.MAX_KEY_COUNT);
    }

    @Test
    void keyThatStaysInTheTableDoesNotConflictWithLaterEvictions() {
        for (int key = 1; key <= 2 * RecentWrites.MAX_KEY_COUNT; key++) {
            writes.addWrite(0, 1, key, 2L * key);
            writes.addWrite(key, 2, key, 2L * key + 1);
        }

        assertThat(writes.getConflictTime(0, 1, Long.MAX_VALUE)).isZero();
    }

    @Test
    void keyThatReturnsToTheTableConflictsWithItsEvictedWrite() {
        for (int key = 0; key <= RecentWrites.MAX_KEY_COUNT; key++) {
            writes.addWrite(key, 2, key, key + 1);
        }

        writes.addWrite(0, 1, 1, 2L * RecentWrites.MAX_KEY_COUNT);

        assertThat(writes.getConflictTime(0, 1, Long.MAX_VALUE)).isPositive();
    }

    @Test
    void conflictTimeCoversEveryWriteThatMayHaveBegunLater() {
        Random random = new Random(1);
        Map<Long, List<Write>> history = new HashMap<>();
        for (int time = 1; time < 8 * RecentWrites.MAX_KEY_COUNT; time++) {
            long key = random.nextInt(2 * RecentWrites.MAX_KEY_COUNT);
            Write write = new Write(random.nextInt(3), random.nextInt(1_000), time);
            List<Write> earlierWrites = history.computeIfAbsent(key, unused -> new ArrayList<>());
            long expectedTime = earlierWrites.stream()
                    .filter(earlier -> earlier.writer() != write.writer() || earlier.sequence() > write.sequence())
                    .mapToLong(Write::time)
                    .max()
                    .orElse(0);

            assertThat(writes.getConflictTime(key, write.writer(), write.sequence()))
                    .isGreaterThanOrEqualTo(expectedTime);

            writes.addWrite(key, write.writer(), write.sequence(), time);
            earlierWrites.add(write);
        }
    }
}
