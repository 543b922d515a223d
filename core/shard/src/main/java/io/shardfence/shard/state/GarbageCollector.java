package io.shardfence.shard.state;

import io.shardfence.protocol.env.Scheduler;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;

/** Deletes the garbage of all replicas of a server within one time budget. See journal/tail-latency.md. */
public final class GarbageCollector {
    /** The first read after a range deletion sorts all range tombstones in memory again, so they come in batches. */
    static final long RANGE_BATCH_INTERVAL_MS = 250;

    static final int MAX_RANGES_PER_BATCH = 128;

    /** A slice ends when the clock's millisecond does, or after this many steps. */
    static final int MAX_STEPS_PER_SLICE = 64;

    static final long SLICE_INTERVAL_MS = 3;

    private final Scheduler scheduler;
    private final ObjectLinkedOpenHashSet<Garbage> smallRangeQueue = new ObjectLinkedOpenHashSet<>();
    private final ObjectLinkedOpenHashSet<Garbage> largeRangeQueue = new ObjectLinkedOpenHashSet<>();
    private long nextRangeBatchMs = Long.MIN_VALUE;
    private boolean sliceScheduled;

    public GarbageCollector(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Queues the garbage that {@code state} has now. */
    public void enqueue(ShardState state) {
        enqueueGarbage(state.garbage);
        scheduleSlice();
    }

    /** Must precede the close of the store of {@code state}. */
    public void dequeue(ShardState state) {
        smallRangeQueue.remove(state.garbage);
        largeRangeQueue.remove(state.garbage);
    }

    private void enqueueGarbage(Garbage garbage) {
        if (garbage.hasSmallRange()) {
            smallRangeQueue.add(garbage);
        }
        if (garbage.hasLargeRange()) {
            largeRangeQueue.add(garbage);
        }
    }

    private void scheduleSlice() {
        if (!sliceScheduled && !(smallRangeQueue.isEmpty() && largeRangeQueue.isEmpty())) {
            sliceScheduled = true;
            scheduler.schedule(SLICE_INTERVAL_MS, this::runSlice);
        }
    }

    private void runSlice() {
        long startMs = scheduler.getNowMs();
        for (int count = 0; count < MAX_STEPS_PER_SLICE && !smallRangeQueue.isEmpty(); count++) {
            Garbage garbage = smallRangeQueue.removeFirst();
            garbage.deleteSomeKeys();
            enqueueGarbage(garbage);
            if (scheduler.getNowMs() > startMs) {
                break;
            }
        }
        if (startMs >= nextRangeBatchMs && !largeRangeQueue.isEmpty()) {
            nextRangeBatchMs = startMs + RANGE_BATCH_INTERVAL_MS;
            for (int count = 0; count < MAX_RANGES_PER_BATCH && !largeRangeQueue.isEmpty(); count++) {
                Garbage garbage = largeRangeQueue.removeFirst();
                garbage.deleteLargeRange();
                enqueueGarbage(garbage);
            }
        }
        sliceScheduled = false;
        scheduleSlice();
    }
}
