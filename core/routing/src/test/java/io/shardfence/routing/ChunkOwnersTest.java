package io.shardfence.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkOwnersTest {
    private static final int[] OWNERS = {RouteTable.NO_SHARD, 0, 1, 16_383};

    @Test
    void equalsAnArrayAcrossChangesAndSplits() {
        for (int seed = 0; seed < 10; seed++) {
            Random random = new Random(seed);
            int[] expected = new int[3 * 4_096 + seed % 3 - 1];
            Arrays.fill(expected, RouteTable.NO_SHARD);
            ChunkOwners owners = new ChunkOwners(expected.length);
            for (int step = 1; step < 60; step++) {
                if (step % 25 == 0) {
                    int[] parents = expected;
                    expected = IntStream.range(0, 2 * parents.length)
                            .map(chunk -> parents[chunk / 2])
                            .toArray();
                    owners = owners.splitChunks(2);
                } else {
                    int start = random.nextInt(expected.length) / (random.nextBoolean() ? 1 : 4_096);
                    int end = Math.min(expected.length, start + (1 << random.nextInt(15)));
                    int owner = OWNERS[random.nextInt(OWNERS.length)];
                    Arrays.fill(expected, start, end, owner);
                    owners.setOwner(start, end, owner);
                }
                assertThat(IntStream.range(0, expected.length)
                                .map(owners::getOwner)
                                .toArray())
                        .isEqualTo(expected);
                int chunk = random.nextInt(expected.length);
                assertThat(owners.findRunEnd(chunk)).isEqualTo(findRunEnd(expected, chunk));
            }
        }
    }

    private static int findRunEnd(int[] owners, int start) {
        return IntStream.range(start, owners.length)
                .filter(chunk -> owners[chunk] != owners[start])
                .findFirst()
                .orElse(owners.length);
    }
}
