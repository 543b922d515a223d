package io.shardfence.shard.backup;

import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.shard.state.RowPage;
import io.shardfence.shard.state.RowSnapshot;
import io.shardfence.shard.state.ShardState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A storage snapshot of the owned rows, in numbered pages. Reading a page determines where the next one starts. */
public final class PagedSnapshot {
    /** Must exceed the number of pages that a client requests ahead. */
    private static final int MAX_CURSOR_COUNT = 65;

    /** How many pages may be read only to find where a requested one starts. */
    private static final int MAX_SKIPPED_PAGE_COUNT = 16;

    private final PageReader reader;
    private final Runnable onClose;
    private final Long2ObjectLinkedOpenHashMap<RowCursor> cursorsByPage = new Long2ObjectLinkedOpenHashMap<>();
    /** The first is being read. {@code ReadScheduler} limits their number. */
    private final ArrayDeque<Request> requests = new ArrayDeque<>();

    private long lastPageIndex = Long.MAX_VALUE;

    private record Request(long pageIndex, Consumer<@Nullable RowPage> onPage) {}

    interface PageReader {
        /** The page is null if it may not be served. The callback never runs within the call. */
        void readPage(RowCursor from, Consumer<@Nullable RowPage> onPage);
    }

    PagedSnapshot(ShardState state, int maxPageBytes) {
        this(state.openSnapshot(state.getOwnership().getOwnedExtents(0, Integer.MAX_VALUE)), maxPageBytes);
    }

    private PagedSnapshot(RowSnapshot rows, int maxPageBytes) {
        this((from, onPage) -> rows.readDecodedPage(from, maxPageBytes, onPage), rows::close);
    }

    PagedSnapshot(PageReader reader, Runnable onClose) {
        this.reader = reader;
        this.onClose = onClose;
        cursorsByPage.put(0, RowCursor.getDefaultInstance());
    }

    /** The page is null if it is too far ahead of those read so far or too far behind them, if it is refused, or if the snapshot closes. */
    public void readPage(long pageIndex, Consumer<@Nullable RowPage> onPage) {
        requests.add(new Request(pageIndex, onPage));
        if (requests.size() == 1) {
            serveRequests();
        }
    }

    void close() {
        onClose.run();
        refuseRequests();
    }

    private void refuseRequests() {
        while (!requests.isEmpty()) {
            requests.remove().onPage().accept(null);
        }
    }

    private void serveRequests() {
        while (!requests.isEmpty()) {
            long pageIndex = requests.element().pageIndex();
            // One lost or late request must not make the client retry all of the requests behind it.
            long knownIndex = cursorsByPage.lastLongKey();
            long readIndex =
                    pageIndex - knownIndex <= MAX_SKIPPED_PAGE_COUNT ? Math.min(pageIndex, knownIndex) : pageIndex;
            RowCursor from = cursorsByPage.get(readIndex);
            if (pageIndex <= lastPageIndex && from != null) {
                reader.readPage(from, page -> onPageRead(readIndex, page));
                return;
            }
            requests.remove().onPage().accept(pageIndex > lastPageIndex ? new RowPage(List.of(), null) : null);
        }
    }

    private void onPageRead(long pageIndex, @Nullable RowPage page) {
        if (page == null) {
            refuseRequests();
            return;
        }
        RowCursor next = page.next();
        if (next == null) {
            lastPageIndex = pageIndex;
        } else if (cursorsByPage.put(pageIndex + 1, next) == null && cursorsByPage.size() > MAX_CURSOR_COUNT) {
            cursorsByPage.removeFirst();
        }
        if (!requests.isEmpty() && requests.element().pageIndex() == pageIndex) {
            requests.remove().onPage().accept(page);
        }
        serveRequests();
    }
}
