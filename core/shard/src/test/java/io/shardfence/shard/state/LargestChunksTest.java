package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.ChunkSize;
import io.shardfence.protocol.wire.ChunkSizes;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargestChunksTest {
    private static final int CHUNK_COUNT = 20_000;

    private final SampleMap samples = new SampleMap();
    private final LargestChunks largestChunks = new LargestChunks(samples);

    LargestChunksTest() {
        IntStream.range(0, CHUNK_COUNT).forEach(chunk -> setSize(chunk, 10));
    }

    @Test
    void everyChunkIsListedOrWithinTheBoundWhileSizesChange() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 1; round <= 30; round++) {
            for (int count = 0; count < 50; count++) {
                setSize(random.nextInt(CHUNK_COUNT), random.nextInt(1, 1000 * round));
            }
            ChunkSizes sizes = largestChunks.computeSizes();

            List<Integer> listed = sizes.getLargestChunksList().stream()
                    .map(ChunkSize::getChunk)
                    .toList();
            assertThat(sizes.getLargestChunksList())
                    .allMatch(size ->
                            size.getByteCount() == samples.get(size.getChunk()).getByteCount());
            assertThat(IntStream.of(samples.listChunks())
                            .boxed()
                            .filter(chunk -> samples.get(chunk).getByteCount() > sizes.getMaxOtherByteCount()))
                    .isSubsetOf(listed);
            samples.removeRange(listed.get(0), listed.get(0) + 1);
        }
    }

    @Test
    void boundFallsAgainAfterTheLargeChunksHaveLeft() {
        IntStream.range(0, 100).forEach(chunk -> setSize(chunk, 1 << 20));
        assertThat(largestChunks.computeSizes().getMaxOtherByteCount()).isEqualTo(1 << 20);

        samples.removeRange(0, 100);

        assertThat(IntStream.range(0, 5)
                        .mapToLong(count -> largestChunks.computeSizes().getMaxOtherByteCount()))
                .endsWith(10L);
    }

    private void setSize(int chunk, int byteCount) {
        ByteSample sample = new ByteSample();
        sample.setRowSize(0, byteCount, 1);
        samples.put(chunk, sample);
        largestChunks.recordSize(chunk, sample.getByteCount());
    }
}
