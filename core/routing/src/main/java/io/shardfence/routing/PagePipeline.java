package io.shardfence.routing;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Requests a snapshot's pages ahead of its sink, so that the round trip does not limit the rate, and delivers them in order. */
final class PagePipeline {
    /** The limit on pages that are requested or buffered: 4 MiB of small rows, or 400 MiB/s at a 10 ms round trip. */
    static final int MAX_WINDOW_SIZE = 16;

    /** A slower page halves the window, so that a slow link does not queue pages until their requests time out. */
    static final long MAX_PAGE_LATENCY_MS = 750;

    interface PageSource {
        /** Does not call {@code onPage} if the request fails. */
        void requestPage(long pageIndex, Consumer<ShardQueryReply> onPage);
    }

    private final Scheduler scheduler;
    private final PageSource source;
    private final SnapshotSink sink;
    private final Runnable onLastPage;
    private final Map<Long, ShardQueryReply> bufferedPages = new TreeMap<>();
    private long requestedCount;
    private long deliveredCount;
    private int windowSize = 1;
    private boolean sinkBusy;
    private boolean closed;

    PagePipeline(Scheduler scheduler, PageSource source, SnapshotSink sink, Runnable onLastPage) {
        this.scheduler = scheduler;
        this.source = source;
        this.sink = sink;
        this.onLastPage = onLastPage;
    }

    void requestPages() {
        while (!closed && requestedCount - deliveredCount < windowSize) {
            long pageIndex = requestedCount++;
            long requestTimeMs = scheduler.getNowMs();
            source.requestPage(pageIndex, page -> onPage(pageIndex, page, scheduler.getNowMs() - requestTimeMs));
        }
    }

    void close() {
        closed = true;
    }

    private void onPage(long pageIndex, ShardQueryReply page, long latencyMs) {
        windowSize = latencyMs > MAX_PAGE_LATENCY_MS
                ? Math.max(1, windowSize / 2)
                : Math.min(MAX_WINDOW_SIZE, windowSize + 1);
        bufferedPages.put(pageIndex, page);
        deliverNextPage();
    }

    private void deliverNextPage() {
        ShardQueryReply page = closed || sinkBusy ? null : bufferedPages.remove(deliveredCount);
        if (page == null) {
            return;
        }
        deliveredCount++;
        sinkBusy = true;
        if (page.hasNext()) {
            requestPages();
            sink.onRows(page.getRowsList(), () -> {
                sinkBusy = false;
                deliverNextPage();
            });
        } else {
            onLastPage.run();
            sink.onRows(page.getRowsList(), sink::onComplete);
        }
    }
}
