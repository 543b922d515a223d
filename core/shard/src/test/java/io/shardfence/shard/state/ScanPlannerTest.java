package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.RowCursor;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ScanPlannerTest {
    @Test
    void endDividesAnOnlyChunkInProportion() {
        RowCursor end = ScanPlanner.findEnd(
                new ChunkSpace(1), (start, endChunk) -> 4_000, List.of(ChunkSpace.createRange(0, 1)), 1L << 62, 2_000);

        assertThat(end.getPosition() >>> 48).isBetween(0xbf00L, 0xc000L);
    }

    /** An end at or before its start would repeat rows, and one outside the ranges could skip the end of the scan. */
    @Test
    void everyEndFollowsItsStartAndLiesWithinTheRanges() {
        Random random = new Random(1);
        int endCount = 0;
        for (int round = 0; round < 20_000; round++) {
            ChunkSpace space = new ChunkSpace(3 + random.nextInt(40));
            long[] sizes = new long[space.chunkCount()];
            Arrays.setAll(sizes, chunk -> random.nextBoolean() ? 0 : 1L << random.nextInt(42));
            int gap = 1 + random.nextInt(sizes.length - 2);
            List<ChunkRange> ranges =
                    List.of(ChunkSpace.createRange(0, gap), ChunkSpace.createRange(gap + 1, sizes.length));
            int chunk = random.nextInt(sizes.length);
            long[] starts = {space.getFirstPosition(chunk), space.getLastPosition(chunk), random.nextLong()};
            long start = starts[round % starts.length];

            RowCursor end = ScanPlanner.findEnd(
                    space, (from, to) -> Arrays.stream(sizes, from, to).sum(), ranges, start, 1L << random.nextInt(31));

            if (end != null) {
                endCount++;
                assertThat(Long.compareUnsigned(end.getPosition(), start)).isPositive();
                assertThat(space.getChunk(end.getPosition())).isNotEqualTo(gap);
            }
        }
        assertThat(endCount).isGreaterThan(5_000);
    }
}
