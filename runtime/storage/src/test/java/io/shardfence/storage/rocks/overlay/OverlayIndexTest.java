package io.shardfence.storage.rocks.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OverlayIndexTest {
    private final RowCache cache = new RowCache(1 << 20, 1);
    private final Overlay overlay = new Overlay(cache);

    @Test
    void keysWithTheSameHashKeepTheirOwnLastWrites() {
        List<byte[]> keys = findCollidingKeys();
        overlay.addPoint(keys.get(0), new byte[] {1});
        assertThat(overlay.lookUp(keys.get(1)).write()).isNull();

        overlay.addPoint(keys.get(0), new byte[] {2});
        overlay.addPoint(keys.get(1), new byte[] {3});
        assertThat(overlay.lookUp(keys.get(0)).getOverlayValue()).containsExactly(2);
        assertThat(overlay.lookUp(keys.get(1)).getOverlayValue()).containsExactly(3);

        overlay.closeBatch();
        overlay.addPoint(keys.get(0), new byte[] {4});
        assertThat(overlay.lookUp(keys.get(0)).getOverlayValue()).containsExactly(4);
        assertThat(overlay.lookUp(keys.get(1)).getOverlayValue()).containsExactly(3);
    }

    private List<byte[]> findCollidingKeys() {
        Map<Integer, byte[]> keysByHash = new HashMap<>();
        for (long number = 0; ; number++) {
            byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(number).array();
            byte[] earlierKey = keysByHash.put((int) cache.hashKey(key), key);
            if (earlierKey != null) {
                return List.of(earlierKey, key);
            }
        }
    }
}
