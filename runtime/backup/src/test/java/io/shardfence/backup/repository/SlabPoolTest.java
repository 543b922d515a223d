package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class SlabPoolTest {
    private final SlabPool pool = new SlabPool();

    @Test
    void reusesASlabOnlyAfterItsRelease() {
        ByteString first = pool.copyBlob(createBlob("a"));
        ByteString second = pool.copyBlob(createBlob("b"));
        Runnable release = pool.sealSlabs();
        ByteString third = pool.copyBlob(createBlob("c"));
        assertThat(first.equals(createBlob("a")) && second.equals(createBlob("b")))
                .isTrue();

        release.run();
        ByteString fourth = pool.copyBlob(createBlob("d"));

        assertThat(third.equals(createBlob("c")) && fourth.equals(createBlob("d")))
                .isTrue();
        assertThat(first.byteAt(0)).isEqualTo((byte) 'd');
    }

    private static ByteString createBlob(String letter) {
        return ByteString.copyFromUtf8(letter.repeat(SlabPool.SLAB_BYTES / 2 + 1));
    }
}
