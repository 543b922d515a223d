package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PositionSetTest {
    private static final ChunkSpace SPACE = new ChunkSpace(5);
    private static final int MASK_COUNT = 1 << SPACE.chunkCount();

    @Test
    void setOperationsMatchThoseOfBitMasks() {
        for (int mask = 0; mask < MASK_COUNT; mask++) {
            for (int otherMask = 0; otherMask < MASK_COUNT; otherMask++) {
                PositionSet other = createSet(otherMask);
                assertThat(createSet(mask).addAll(other)).isEqualTo(createSet(mask | otherMask));
                assertThat(createSet(mask).retainAll(other)).isEqualTo(createSet(mask & otherMask));
                assertThat(createSet(mask).removeAll(other)).isEqualTo(createSet(mask & ~otherMask));
            }
        }
    }

    @Test
    void rangeOverlapsTheSetOnlyIfTheyShareAChunk() {
        for (int mask = 0; mask < MASK_COUNT; mask++) {
            for (int first = 0; first < SPACE.chunkCount(); first++) {
                for (int last = first; last < SPACE.chunkCount(); last++) {
                    boolean expected = (mask & ((2 << last) - (1 << first))) != 0;
                    for (int margin = 0; margin < 2; margin++) {
                        assertThat(createSet(mask)
                                        .overlapsRange(
                                                SPACE.getFirstPosition(first) + margin,
                                                SPACE.getLastPosition(last) - margin))
                                .isEqualTo(expected);
                    }
                }
            }
        }
    }

    @Test
    void limitMergesTheLastRanges() {
        assertThat(createSet(0b11111).bounds()).isEqualTo(List.of(0L, -1L));
        assertThat(createSet(0b10101).limitRangeCount(2)).isEqualTo(createSet(0b11101));
    }

    @Test
    void digestDependsOnlyOnThePositions() {
        assertThat(SPACE.digestRange(1, 2) + SPACE.digestRange(2, 5)).isEqualTo(new ChunkSpace(20).digestRange(4, 20));
        assertThat(SPACE.digestRange(0, 5)).isNotZero();
    }

    private static PositionSet createSet(int chunkMask) {
        return PositionSet.createFromChunks(
                SPACE,
                IntStream.range(0, SPACE.chunkCount())
                        .filter(chunk -> (chunkMask >> chunk & 1) != 0)
                        .mapToObj(chunk -> ChunkSpace.createRange(chunk, chunk + 1))
                        .toList());
    }
}
