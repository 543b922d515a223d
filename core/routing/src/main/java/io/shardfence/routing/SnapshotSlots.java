package io.shardfence.routing;

import io.shardfence.protocol.env.Scheduler;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Limits the requests that all snapshot streams of one client have in flight. The others wait here, where no timeout runs. Pages go
 * before new streams, so an open snapshot is read before its shard closes it as idle. See journal/bugs/parallel-snapshots.md.
 */
final class SnapshotSlots {
    /** 16 MiB of pages, or the windows of four streams. */
    private static final int MAX_SLOT_COUNT = 4 * PagePipeline.MAX_WINDOW_SIZE;
    /** The slots collect at the slowest server, so slow replies reduce them to the window of one stream. */
    private static final int MIN_SLOT_COUNT = PagePipeline.MAX_WINDOW_SIZE;
    /** The requests to a silent server must not block the other streams for their whole timeout. */
    private static final long MAX_SLOT_DURATION_MS = 5_000;

    private final Scheduler scheduler;
    /** The callers' streams bound both queues: each has one opening, or a window of pages. */
    private final ArrayDeque<Consumer<Slot>> pageRequests = new ArrayDeque<>();

    private final ArrayDeque<Consumer<Slot>> openings = new ArrayDeque<>();
    private int slotCount = MIN_SLOT_COUNT;
    private int usedCount;
    private boolean isGranting;

    final class Slot {
        private final Scheduler.Cancellable timer = scheduler.schedule(MAX_SLOT_DURATION_MS, this::release);
        private final long startMs = scheduler.getNowMs();
        private boolean isReleased;

        /** Further calls have no effect. */
        void release() {
            if (!isReleased) {
                isReleased = true;
                timer.cancel();
                usedCount--;
                slotCount = scheduler.getNowMs() - startMs > PagePipeline.MAX_PAGE_LATENCY_MS
                        ? Math.max(MIN_SLOT_COUNT, slotCount / 2)
                        : Math.min(MAX_SLOT_COUNT, slotCount + 1);
                grantSlots();
            }
        }
    }

    SnapshotSlots(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void acquireForPage(Consumer<Slot> request) {
        pageRequests.add(request);
        grantSlots();
    }

    void acquireForOpening(Consumer<Slot> opening) {
        openings.add(opening);
        grantSlots();
    }

    /** A request may release its slot at once, which must not recurse through the whole queue. */
    private void grantSlots() {
        if (isGranting) {
            return;
        }
        isGranting = true;
        while (usedCount < slotCount && !(pageRequests.isEmpty() && openings.isEmpty())) {
            usedCount++;
            (pageRequests.isEmpty() ? openings : pageRequests).remove().accept(new Slot());
        }
        isGranting = false;
    }
}
