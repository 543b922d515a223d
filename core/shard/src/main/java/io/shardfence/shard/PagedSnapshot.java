package io.shardfence.shard;

import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.shard.state.Extent;
import io.shardfence.shard.state.RowPage;
import io.shardfence.shard.state.ShardState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A storage snapshot of the owned rows, in numbered pages. Reading a page determines where the next one starts. */
final class PagedSnapshot {
    /** Must exceed the number of pages that a client requests ahead. */
    private static final int MAX_CURSOR_COUNT = 65;

    /** How many pages may be read only to find where a requested one starts. */
    private static final int MAX_SKIPPED_PAGE_COUNT = 16;

    private final ShardState state;
    private final StoreSnapshot store;
    private final List<Extent> extents;
    private final int maxPageBytes;
    private final Long2ObjectLinkedOpenHashMap<RowCursor> cursorsByPage = new Long2ObjectLinkedOpenHashMap<>();
    private long lastPageIndex = Long.MAX_VALUE;

    PagedSnapshot(ShardState state, int maxPageBytes) {
        this.state = state;
        this.store = state.openSnapshot();
        this.extents = state.getOccupiedExtents(0, Integer.MAX_VALUE);
        this.maxPageBytes = maxPageBytes;
        cursorsByPage.put(0, RowCursor.getDefaultInstance());
    }

    /** Returns null if {@code pageIndex} is too far ahead of the pages read so far, or too far behind them. */
    @Nullable
    RowPage readPage(long pageIndex) {
        // One lost or late request must not make the client retry all of the requests behind it.
        long knownIndex = cursorsByPage.lastLongKey();
        if (pageIndex > knownIndex && pageIndex - knownIndex <= MAX_SKIPPED_PAGE_COUNT) {
            for (long skippedIndex = knownIndex; skippedIndex < pageIndex; skippedIndex++) {
                readKnownPage(skippedIndex);
            }
        }
        return readKnownPage(pageIndex);
    }

    private @Nullable RowPage readKnownPage(long pageIndex) {
        if (pageIndex > lastPageIndex) {
            return new RowPage(List.of(), null);
        }
        RowCursor from = cursorsByPage.get(pageIndex);
        if (from == null) {
            return null;
        }
        RowPage page = RowPage.read(store, state.getSpace(), extents, from, Integer.MAX_VALUE, maxPageBytes);
        RowCursor next = page.next();
        if (next == null) {
            lastPageIndex = pageIndex;
        } else if (cursorsByPage.put(pageIndex + 1, next) == null && cursorsByPage.size() > MAX_CURSOR_COUNT) {
            cursorsByPage.removeFirst();
        }
        return page;
    }

    void close() {
        store.close();
    }
}
