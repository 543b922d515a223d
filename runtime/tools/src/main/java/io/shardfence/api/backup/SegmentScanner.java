package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.data.KeyPage;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.RowCursor;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Reads a cluster's keys, scanning segments of the positions in parallel. */
final class SegmentScanner {
    private static final int SEGMENT_BITS = 4;
    private static final int SEGMENT_SHIFT = Long.SIZE - SEGMENT_BITS;
    private static final int PAGE_KEY_COUNT = 1_000;

    private SegmentScanner() {}

    /** Is called on several threads. */
    interface PageConsumer {
        void acceptKeys(List<ByteString> keys) throws InterruptedException;
    }

    /** Passes each key on once. A segment ends early if {@code needsMoreKeys} returns false before one of its pages. */
    static void scanKeys(ShardfenceClient client, BooleanSupplier needsMoreKeys, PageConsumer consumer)
            throws IOException, InterruptedException {
        ParallelTasks.runTasks(LongStream.range(0, 1 << SEGMENT_BITS).boxed().toList(), segment -> {
            Optional<RowCursor> cursor = Optional.of(
                    RowCursor.newBuilder().setPosition(segment << SEGMENT_SHIFT).build());
            while (cursor.isPresent() && needsMoreKeys.getAsBoolean()) {
                KeyPage page =
                        Failures.awaitResult(client.scanKeys(cursor.get(), PAGE_KEY_COUNT), "read the cluster's keys");
                consumer.acceptKeys(page.keys().stream()
                        .filter(key -> Positions.hashKey(key) >>> SEGMENT_SHIFT == segment)
                        .toList());
                cursor = page.next().filter(next -> next.getPosition() >>> SEGMENT_SHIFT == segment);
            }
            return segment;
        });
    }
}
