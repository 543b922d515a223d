package io.shardfence.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationLog;
import io.shardfence.protocol.ChunkSpace;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class KeySpaceTest {
    private static final ChunkSpace CHUNKS = new ChunkSpace(100);
    private static final Workload.DataShape DATA = new Workload.DataShape(
            50, 0, 100, 256, Workload.ValueFormat.RANDOM, false, List.of(new Workload.LargeChunks(4, 1)));

    private final KeySpace keys = new KeySpace(DATA, CHUNKS, new LoaderShare(0, 2));

    @Test
    void placesKeysInTheirChunks() {
        for (int chunk = 0; chunk < CHUNKS.chunkCount(); chunk++) {
            assertThat(CHUNKS.getChunk(keys.getPosition(keys.getPlainKey(chunk))))
                    .isEqualTo(chunk);
            assertThat(CHUNKS.getChunk(keys.getPosition(keys.getConditionalKey(chunk))))
                    .isEqualTo(chunk);
        }
        Map<Integer, Long> bytesByChunk = keys.getLargeRows()
                .boxed()
                .collect(Collectors.groupingBy(
                        key -> CHUNKS.getChunk(keys.getPosition(key)),
                        Collectors.summingLong(key -> KeySpace.LARGE_ROW_BYTES)));
        assertThat(bytesByChunk.keySet()).isEqualTo(keys.getLargeChunks());
        assertThat(bytesByChunk.values()).containsExactly(1L << 20, 1L << 20);
    }

    @Test
    void decodesOnlyItsOwnKeys() {
        KeySpace otherKeys = new KeySpace(DATA, CHUNKS, new LoaderShare(1, 2));
        for (int key = 0; key <= keys.getLargeRows().max().orElseThrow(); key++) {
            assertThat(keys.decodeKey(keys.encodeKey(key))).isEqualTo(key);
            assertThat(keys.decodeKey(otherKeys.encodeKey(key))).isEqualTo(KeySpace.FOREIGN_KEY);
        }
    }

    @Test
    void detectsCorruptValues() {
        ValueCodec values = new ValueCodec(keys, DATA);
        byte[] bytes = values.encodeValue(0, 7).toByteArray();
        assertThat(values.decodeValue(0, ByteString.copyFrom(bytes))).isEqualTo(7);
        assertThat(values.decodeValue(0, ByteString.copyFrom(bytes, 0, bytes.length - 1)))
                .isEqualTo(OperationLog.CORRUPT_VALUE);
        bytes[bytes.length - 1] ^= 1;
        assertThat(values.decodeValue(0, ByteString.copyFrom(bytes))).isEqualTo(OperationLog.CORRUPT_VALUE);
    }
}
