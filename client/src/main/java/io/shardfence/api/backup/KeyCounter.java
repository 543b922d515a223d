package io.shardfence.api.backup;

import io.shardfence.api.data.KeyPage;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.RowCursor;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Counts a cluster's keys, scanning segments of the positions in parallel. */
public final class KeyCounter {
    private static final int SEGMENT_BITS = 4;
    private static final int SEGMENT_SHIFT = Long.SIZE - SEGMENT_BITS;
    private static final int PAGE_KEY_COUNT = 1_000;

    private KeyCounter() {}

    static void requireNoOtherRows(ShardfenceClient client, long backupRowCount)
            throws IOException, InterruptedException {
        if (hasMoreKeysThan(client, backupRowCount)) {
            throw Failures.createRejected("the cluster is not empty: it holds rows besides those of the backup");
        }
    }

    /** Stops as soon as the answer is known. */
    public static boolean hasMoreKeysThan(ShardfenceClient client, long limit)
            throws IOException, InterruptedException {
        AtomicLong keyCount = new AtomicLong();
        ParallelTasks.runTasks(LongStream.range(0, 1 << SEGMENT_BITS).boxed().toList(), segment -> {
            Optional<RowCursor> cursor = Optional.of(
                    RowCursor.newBuilder().setPosition(segment << SEGMENT_SHIFT).build());
            while (cursor.isPresent() && keyCount.get() <= limit) {
                KeyPage page =
                        Failures.awaitResult(client.scanKeys(cursor.get(), PAGE_KEY_COUNT), "read the cluster's keys");
                keyCount.addAndGet(page.keys().stream()
                        .filter(key -> Positions.hashKey(key) >>> SEGMENT_SHIFT == segment)
                        .count());
                cursor = page.next().filter(next -> next.getPosition() >>> SEGMENT_SHIFT == segment);
            }
            return segment;
        });
        return keyCount.get() > limit;
    }
}
