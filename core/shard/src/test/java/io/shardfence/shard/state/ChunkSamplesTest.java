package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkSamplesTest {
    private static final int CHUNK_COUNT = 6_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void sumsMatchTheChunksAfterWritesRemovalsAndReloads(long seed) {
        Random random = new Random(seed);
        ShardState state = new ScriptedShard(0).state;
        ChunkSamples samples = new ChunkSamples(state.store);
        long[] expectedBytes = new long[CHUNK_COUNT];
        for (int step = 0; step < 200; step++) {
            int start = random.nextInt(CHUNK_COUNT);
            int end = start + random.nextInt(1 + Math.min(CHUNK_COUNT - start, random.nextBoolean() ? 5 : CHUNK_COUNT));
            assertThat(samples.sumBytes(start, end))
                    .isEqualTo(Arrays.stream(expectedBytes, start, end).sum());
            switch (random.nextInt(5)) {
                case 0 -> {
                    ByteSample added = new ByteSample();
                    added.setRowSize(random.nextLong(), 100, 4);
                    expectedBytes[start] += samples.addSample(start, added);
                }
                case 1 -> {
                    byte[] rowKey = StoreKeys.encodeKey(StoreKeys.ROW, 0, 0, ByteString.copyFromUtf8("key" + step % 3));
                    for (int chunk = start; chunk < end; chunk++) {
                        expectedBytes[chunk] += samples.recordRow(chunk, rowKey, new byte[random.nextInt(100)]);
                    }
                }
                case 2, 3 -> {
                    samples.clear(start, end);
                    Arrays.fill(expectedBytes, start, end, 0);
                }
                default -> {
                    samples.saveChanges();
                    samples = new ChunkSamples(state.store);
                }
            }
        }
    }
}
