package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteSampleTest {
    private static final int MAX_ENTRY_COUNT = 512;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void fewRowsAreCountedExactlyThroughOverwritesAndDeletes(long seed) {
        Random random = new Random(seed);
        long[] keyHashes = random.longs(MAX_ENTRY_COUNT).toArray();
        int[] sizes = new int[keyHashes.length];
        ByteSample sample = new ByteSample();
        for (int count = 0; count < 10_000; count++) {
            int key = random.nextInt(sizes.length);
            sizes[key] = random.nextInt(4) == 0 ? 0 : random.nextInt(8, 1 << 20);
            sample.setRowSize(keyHashes[key], sizes[key], MAX_ENTRY_COUNT);

            assertThat(sample.getByteCount())
                    .isEqualTo(Arrays.stream(sizes).asLongStream().sum());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void estimateOfAFullChunkIgnoresOverwritesAndFollowsDeletes(long seed) {
        long[] keyHashes = new Random(seed).longs(1 << 16).toArray();
        ByteSample sample = new ByteSample();
        Arrays.stream(keyHashes).forEach(hash -> sample.setRowSize(hash, 1 << 10, MAX_ENTRY_COUNT));
        long byteCount = sample.getByteCount();
        assertThat(byteCount).isCloseTo(64L << 20, withinPercentage(20));
        assertThat(sample.encode()).hasSizeLessThanOrEqualTo(1 + MAX_ENTRY_COUNT * Long.BYTES);

        ByteSample restored = ByteSample.decode(ByteBuffer.wrap(sample.encode()));
        assertThat(Arrays.stream(keyHashes).noneMatch(hash -> restored.setRowSize(hash, 1 << 10, MAX_ENTRY_COUNT)))
                .isTrue();
        assertThat(restored.getByteCount()).isEqualTo(byteCount);

        Arrays.stream(keyHashes).forEach(hash -> restored.setRowSize(hash, 0, MAX_ENTRY_COUNT));
        assertThat(restored.getByteCount()).isZero();
    }
}
