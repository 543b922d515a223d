package io.shardfence.backup.job;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Bounds the merge items that a server runs at a time, and keeps one slot from any single merge. A merge of old layers can take hours, and
 * has several items here once other servers have failed, while the short merges of new layers must go on. Thread-safe.
 */
final class MergeSlots {
    /** Each item holds up to 100 MiB of files in memory. */
    private static final int SLOT_COUNT = 3;

    private static final int MAX_SLOTS_PER_MERGE = SLOT_COUNT - 1;

    /** The merge of each running item. */
    private final List<String> runningMerges = new ArrayList<>();

    synchronized boolean hasFreeSlot(String merge) {
        return runningMerges.size() < SLOT_COUNT && Collections.frequency(runningMerges, merge) < MAX_SLOTS_PER_MERGE;
    }

    synchronized void acquireSlot(String merge) throws InterruptedException {
        while (!hasFreeSlot(merge)) {
            wait();
        }
        runningMerges.add(merge);
    }

    synchronized void releaseSlot(String merge) {
        runningMerges.remove(merge);
        notifyAll();
    }
}
