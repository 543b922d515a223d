package io.shardfence.shard.state;

import static io.shardfence.shard.state.ScriptedShard.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.shard.state.RowDigestCache.Fingerprint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowDigestCacheTest {
    private static final RowDigest DIGEST = new RowDigest(1, 2);

    private final RowDigestCache cache = new RowDigestCache();
    private final Random random = new Random(1);

    @Test
    void behavesAsAMapWhileItGrows() {
        Map<Fingerprint, RowDigest> model = new HashMap<>();
        for (int step = 1; step <= 200_000; step++) {
            Fingerprint row = computeFingerprint(0, random.nextInt(20_000));
            if (random.nextInt(4) == 0) {
                model.remove(row);
                cache.remove(row);
            } else {
                RowDigest digest = new RowDigest(step, random.nextLong());
                assertThat(cache.put(row, digest)).isEqualTo(model.put(row, digest));
            }
        }
    }

    @Test
    void evictsOldRowsAndKeepsARowInUse() {
        cache.put(computeFingerprint(0, 0), DIGEST);
        for (int index = 1; index < 4 * RowDigestCache.MAX_ROW_COUNT; index++) {
            assertThat(cache.put(computeFingerprint(0, index), new RowDigest(index, index)))
                    .isNull();
            if (index % 10_000 == 0) {
                assertThat(cache.put(computeFingerprint(0, 0), DIGEST)).isEqualTo(DIGEST);
            }
        }

        assertThat(cache.put(computeFingerprint(0, 1), DIGEST)).isNull();
    }

    @Test
    void namespacesShareNoRow() {
        cache.put(computeFingerprint(cache.createNamespace(), 1), DIGEST);

        assertThat(cache.put(computeFingerprint(cache.createNamespace(), 1), DIGEST))
                .isNull();
    }

    /** A recipient computes its digests from the rows alone, and a move fails unless the checksums are equal. */
    @Test
    void digestsStayExactThroughEveryKindOfWriteAndMovesBackAndForth() {
        List<ScriptedShard> shards = List.of(new ScriptedShard(0), new ScriptedShard(1));
        long sequence = 0;
        for (int move = 1; move <= 20; move++) {
            ScriptedShard donor = shards.get(1 - move % 2);
            ScriptedShard recipient = shards.get(move % 2);
            for (int count = 0; count < 100; count++) {
                donor.writeRow(createWrite(++sequence, "key" + random.nextInt(10), "v".repeat(random.nextInt(50)))
                        .setKindValue(OperationKind.OPERATION_KIND_SET_VALUE + random.nextInt(4)));
            }
            long byteCount = donor.state.getByteCount();

            donor.moveAllTo(recipient, move);

            assertThat(recipient.state.getByteCount()).isEqualTo(byteCount);
        }
    }

    private Fingerprint computeFingerprint(long namespace, int index) {
        return cache.computeFingerprint(namespace, StoreKeys.encodeRow(0, index, ByteString.EMPTY));
    }
}
