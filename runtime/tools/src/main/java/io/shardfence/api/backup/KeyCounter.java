package io.shardfence.api.backup;

import io.shardfence.api.data.ShardfenceClient;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** Counts a cluster's keys. */
public final class KeyCounter {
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
        SegmentScanner.scanKeys(client, () -> keyCount.get() <= limit, keys -> keyCount.addAndGet(keys.size()));
        return keyCount.get() > limit;
    }
}
