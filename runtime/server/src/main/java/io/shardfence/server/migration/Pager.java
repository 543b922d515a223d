package io.shardfence.server.migration;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Divides the migration of a state store into durable steps, which bounds its memory and its extra disk space. */
final class Pager {
    /** What an entry costs on the heap, beyond its key and value. */
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private final int pageBytes;
    private final Runnable blockingFlush;
    /** Runs after each full page that was written. */
    private final Runnable spaceWait;

    Pager(int pageBytes, Runnable blockingFlush, Runnable spaceWait) {
        this.spaceWait = spaceWait;

        this.pageBytes = pageBytes;
        this.blockingFlush = blockingFlush;
    }

    int getPageBytes() {
        return pageBytes;
    }

    /** Ends an atomic batch, and returns when it is durable. */
    void flush() {
        blockingFlush.run();
    }

    /** Deletes {@code range} of {@code view}, each page atomically with what {@code writer} writes for its entries. */
    void moveEntries(KeyValueStore view, KeyRange range, BiConsumer<byte[], byte[]> writer) {
        for (KeyRange rest = range; !rest.isEmpty(); ) {
            List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
            long[] byteCount = {0};
            view.scan(rest.start(), rest.end(), (key, value) -> {
                entries.add(Map.entry(key, value));
                byteCount[0] += ENTRY_OVERHEAD_BYTES + key.length + value.length;
                return byteCount[0] < pageBytes;
            });
            if (entries.isEmpty()) {
                return;
            }
            entries.forEach(entry -> writer.accept(entry.getKey(), entry.getValue()));
            KeyRange page = byteCount[0] < pageBytes
                    ? rest
                    : KeyRange.createClosed(
                            rest.start(), entries.get(entries.size() - 1).getKey());
            view.deleteRange(page.start(), page.end());
            flush();
            if (byteCount[0] >= pageBytes) {
                spaceWait.run();
            }
            rest = new KeyRange(page.end(), range.end());
        }
    }
}
