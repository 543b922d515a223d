package io.shardfence.shard.query;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScanKeys;
import io.shardfence.shard.state.RowPage;
import io.shardfence.shard.state.RowSnapshot;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of one replica's {@link ScanKeys} queries.
 *
 * <p>A page of a range is full by the bytes that its reply carries. The store also reads the values that the reply omits, which can be
 * gigabytes. So a query ends after {@link #MAX_STORE_CALL_COUNT} calls, and retains its snapshot for the query that continues it. See
 * journal/bugs/connectors-4.md.
 */
final class KeyScans {
    /** 8 MiB of small rows, or 32 MiB of the largest, which a disk reads well within a router's timeout. */
    private static final int MAX_STORE_CALL_COUNT = 32;

    /**
     * A query that can retain its snapshot ends after this time. Under load each call waits behind those of other queries, which the
     * {@code ReadScheduler} has admitted as one read each, so all would outlast their timeouts.
     */
    private static final long MAX_DURATION_MS = 50;

    private static final int MAX_RETAINED_COUNT = 1_024;
    /** Above the time for which a router may wait for memory between two pages. */
    private static final long IDLE_TIMEOUT_MS = 30_000;

    private final QueryContext server;
    /** The least recently read comes first. */
    private final Long2ObjectLinkedOpenHashMap<SharedSnapshot> retained = new Long2ObjectLinkedOpenHashMap<>();

    /** The attempts of a query can overlap, so each holds a reference, as {@link #retained} does. */
    private static final class SharedSnapshot {
        final RowSnapshot rows;
        final long position;
        int referenceCount;
        Cancellable idleTimer = () -> {};

        SharedSnapshot(RowSnapshot rows, long position) {
            this.rows = rows;
            this.position = position;
        }

        void releaseReference() {
            if (--referenceCount == 0) {
                rows.close();
            }
        }
    }

    KeyScans(QueryContext server) {
        this.server = server;
    }

    /** Returns null if {@code request} continues a snapshot that this replica does not retain. */
    @Nullable
    Scan openScan(ScanKeys request, Supplier<RowSnapshot> snapshotFactory) {
        long position = request.getFrom().getPosition();
        if (request.getSnapshotId() == 0) {
            return new Scan(request, new SharedSnapshot(snapshotFactory.get(), position));
        }
        SharedSnapshot snapshot = retained.get(request.getSnapshotId());
        return snapshot != null && snapshot.position == position && request.hasEndKey()
                ? new Scan(request, snapshot)
                : null;
    }

    void releaseAll() {
        while (!retained.isEmpty()) {
            releaseSnapshot(retained.firstLongKey());
        }
    }

    private void retainSnapshot(long id, SharedSnapshot snapshot) {
        snapshot.referenceCount++;
        releaseSnapshot(id);
        if (retained.size() == MAX_RETAINED_COUNT) {
            releaseSnapshot(retained.firstLongKey());
        }
        retained.put(id, snapshot);
        snapshot.idleTimer = server.env().scheduler().schedule(IDLE_TIMEOUT_MS, () -> releaseSnapshot(id));
    }

    private void releaseSnapshot(long id) {
        SharedSnapshot snapshot = retained.remove(id);
        if (snapshot != null) {
            snapshot.idleTimer.cancel();
            snapshot.releaseReference();
        }
    }

    /** One attempt of a query. */
    final class Scan {
        private final ScanKeys request;
        private final SharedSnapshot snapshot;
        private final int maxBytes = server.rules().getMaxPageBytes();
        private final long startMs = server.env().scheduler().getNowMs();
        private final List<Row> rows = new ArrayList<>();
        private int byteCount;
        private int callCount;
        private long retainedId;
        private boolean closed;

        private Scan(ScanKeys request, SharedSnapshot snapshot) {
            this.request = request;
            this.snapshot = snapshot;
            snapshot.referenceCount++;
        }

        /** The rows have values only if the request asks for them. {@code onPage} never runs after {@link #close}. */
        void readPage(int maxRowCount, Consumer<RowPage> onPage) {
            if (request.hasEndKey()) {
                readRange(request, maxRowCount, onPage);
            } else {
                snapshot.rows.readPage(
                        request.getFrom(),
                        maxRowCount,
                        maxBytes,
                        page -> onPage.accept(new RowPage(
                                page.rows().stream().map(this::createReplyRow).toList(), page.next())));
            }
        }

        /** Returns the id with which the next query continues at the instant of the page, or 0. */
        long getRetainedId() {
            return retainedId;
        }

        void close() {
            closed = true;
            snapshot.releaseReference();
        }

        private void readRange(ScanKeys remainder, int maxRowCount, Consumer<RowPage> onPage) {
            callCount++;
            // The store also counts its own bytes of each row, so it is asked for more than the reply lacks.
            int storeBytes = request.getReturnsValues() ? Math.min(maxBytes, 2 * (maxBytes - byteCount)) : maxBytes;
            snapshot.rows.readRange(remainder, maxRowCount - rows.size(), storeBytes, page -> {
                if (closed) {
                    return;
                }
                RowCursor next = addRows(page);
                if (next == null || rows.size() == maxRowCount || byteCount >= maxBytes) {
                    releaseSnapshot(request.getSnapshotId());
                } else if (callCount < MAX_STORE_CALL_COUNT && !shouldYield()) {
                    readRange(getRemainder(next), maxRowCount, onPage);
                    return;
                } else if (request.getRetainsSnapshot()) {
                    retainedId = request.getSnapshotId() != 0
                            ? request.getSnapshotId()
                            : server.env().random().nextLong() | 1;
                    retainSnapshot(retainedId, snapshot);
                }
                onPage.accept(new RowPage(rows, next));
            });
        }

        private boolean shouldYield() {
            return request.getRetainsSnapshot() && server.env().scheduler().getNowMs() - startMs >= MAX_DURATION_MS;
        }

        /** Returns the first row that the reply lacks, or null at the end of the range. */
        private @Nullable RowCursor addRows(RowPage page) {
            for (Row stored : page.rows()) {
                if (byteCount >= maxBytes) {
                    return request.getFrom().toBuilder().setKey(stored.getKey()).build();
                }
                Row row = createReplyRow(stored);
                rows.add(row);
                byteCount += row.getKey().size() + row.getValue().size();
            }
            return page.next();
        }

        private ScanKeys getRemainder(RowCursor next) {
            return request.getReverse()
                    ? request.toBuilder()
                            .setEndKey(rows.get(rows.size() - 1).getKey())
                            .build()
                    : request.toBuilder().setFrom(next).build();
        }

        private Row createReplyRow(Row stored) {
            return request.getReturnsValues() ? stored : RowChecksums.createRow(stored.getKey(), ByteString.EMPTY);
        }
    }
}
