package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PositionsTest {
    @Test
    void matchesThePublishedXxh64Values() {
        assertThat(Positions.formatHex(hashKey(""))).isEqualTo("ef46db3751d8e999");
        assertThat(Positions.formatHex(hashKey("abc"))).isEqualTo("44bc2cf5ad770999");
    }

    @Test
    void hashesOnlyTheFirstNonEmptyTag() {
        assertThat(hashKey("x{abc}y{z}")).isEqualTo(hashKey("abc"));
        assertThat(hashKey("x{{abc}}")).isEqualTo(hashKey("{abc"));
        assertThat(hashKey("x{}{abc}")).isNotEqualTo(hashKey("abc")).isNotEqualTo(hashKey(""));
    }

    @Test
    void chunksCoverEveryPositionExactlyOnce() {
        Random random = new Random(1);
        for (int chunkCount : new int[] {1, 2, 3, 1024, 1_800_000, Limits.MAX_CHUNK_COUNT - 1}) {
            ChunkSpace space = new ChunkSpace(chunkCount);
            assertThat(space.getFirstPosition(0)).isZero();
            assertThat(space.getLastPosition(chunkCount - 1)).isEqualTo(-1L);
            for (int sample = 0; sample < 1_000; sample++) {
                int chunk = random.nextInt(chunkCount);
                assertThat(space.getChunk(space.getFirstPosition(chunk))).isEqualTo(chunk);
                assertThat(space.getChunk(space.getLastPosition(chunk))).isEqualTo(chunk);
            }
        }
    }

    private static long hashKey(String key) {
        return Positions.hashKey(ByteString.copyFromUtf8(key));
    }
}
