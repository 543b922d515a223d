package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScanKeys;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a page of keys from several runs of chunks at once. A shard's reply ends where its ownership does, so on a fragmented map a scan
 * would otherwise take one round trip for every few keys.
 *
 * <p>The routes only suggest where each part begins. A part counts only if the one before it ends exactly there, so the page has no gap
 * and no overlap, and each of its positions is read linearizably during the call. See journal/decisions/route-refresh.md.
 */
final class ParallelScans {
    static final int MAX_PART_COUNT = 64;

    /** Each part may return this many keys more than twice those expected, so that chance rarely cuts one short. */
    private static final int SPARE_KEY_COUNT = 8;

    /** Keeps the spare keys of all parts in proportion to the page. */
    private static final int MIN_KEYS_PER_PART = 4;

    /** A later part gets this fraction of the timeout. If it fails, the page ends before it, and the next call reports why. */
    private static final int LATER_TIMEOUT_DIVISOR = 4;

    private final RouteTable routes;
    private final ShardQueries queries;

    /** In the latest page. Hashing spreads the keys evenly, so it predicts the next one. At first a page has one part. */
    private double keysPerPosition = Double.POSITIVE_INFINITY;

    ParallelScans(RouteTable routes, ShardQueries queries) {
        this.routes = routes;
        this.queries = queries;
    }

    void readPage(ScanKeys scan, long timeoutMs, Consumer<QueryResult> callback) {
        if (scan.hasEndKey() || scan.getReturnsValues()) {
            queries.sendToLeader(ShardQuery.newBuilder().setScanKeys(scan), timeoutMs, callback);
            return;
        }
        List<ScanKeys> parts = planParts(scan);
        Page page = new Page(parts, scan.getMaxKeyCount(), callback);
        for (int index = 0; index < parts.size(); index++) {
            int partIndex = index;
            queries.sendToLeader(
                    ShardQuery.newBuilder().setScanKeys(parts.get(index)),
                    index == 0 ? timeoutMs : timeoutMs / LATER_TIMEOUT_DIVISOR,
                    result -> page.onPart(partIndex, result));
        }
    }

    private List<ScanKeys> planParts(ScanKeys scan) {
        int maxKeyCount = scan.getMaxKeyCount();
        int maxPartCount = Math.min(MAX_PART_COUNT, 1 + maxKeyCount / MIN_KEYS_PER_PART);
        List<ScanKeys> parts = new ArrayList<>();
        double totalKeyCount = 0;
        RowCursor from = scan.getFrom();
        while (true) {
            OptionalLong end = routes.findRunEnd(from.getPosition());
            double keyCount = keysPerPosition * countPositions(from.getPosition(), end.orElse(0));
            totalKeyCount += keyCount;
            // The first part is always used, and may be inside a tag with any number of keys.
            int limit = parts.isEmpty() ? maxKeyCount : (int) Math.min(maxKeyCount, 2 * keyCount + SPARE_KEY_COUNT);
            parts.add(scan.toBuilder().setFrom(from).setMaxKeyCount(limit).build());
            if (end.isEmpty() || totalKeyCount >= maxKeyCount || parts.size() >= maxPartCount) {
                return parts;
            }
            from = RowCursor.newBuilder().setPosition(end.getAsLong()).build();
        }
    }

    /** Returns at least 1. An {@code end} of 0 lies after the last position. */
    private static double countPositions(long start, long end) {
        return 2.0 * ((end - start - 1) >>> 1) + 1;
    }

    /** One call, whose parts are joined in order as they arrive. */
    private final class Page {
        private final List<ScanKeys> parts;
        private final @Nullable QueryResult[] results;
        private final int maxKeyCount;
        private final Consumer<QueryResult> callback;
        private final ShardQueryReply.Builder reply = ShardQueryReply.newBuilder();
        private int joinedCount;
        private boolean isFinished;

        Page(List<ScanKeys> parts, int maxKeyCount, Consumer<QueryResult> callback) {
            this.parts = parts;
            this.results = new QueryResult[parts.size()];
            this.maxKeyCount = maxKeyCount;
            this.callback = callback;
        }

        void onPart(int index, QueryResult result) {
            results[index] = result;
            while (!isFinished) {
                QueryResult next = results[joinedCount];
                if (next == null) {
                    return;
                } else if (next.isOk()) {
                    joinPart(next);
                } else if (joinedCount > 0) {
                    finishPage(next.node());
                } else {
                    isFinished = true;
                    callback.accept(next);
                }
            }
        }

        private void joinPart(QueryResult result) {
            ShardQueryReply part = result.reply();
            int keyCount = part.getRowsCount();
            if (joinedCount++ == 0) {
                reply.mergeFrom(part);
            } else if (reply.getRowsCount() + keyCount <= maxKeyCount) {
                reply.addAllRows(part.getRowsList()).clearNext();
                if (part.hasNext()) {
                    reply.setNext(part.getNext());
                }
            } else {
                int fittingCount = maxKeyCount - reply.getRowsCount();
                ByteString nextKey = part.getRows(fittingCount).getKey();
                reply.addAllRows(part.getRowsList().subList(0, fittingCount))
                        .setNext(RowCursor.newBuilder()
                                .setPosition(Positions.hashKey(nextKey))
                                .setKey(nextKey));
            }
            if (joinedCount == parts.size()
                    || reply.getRowsCount() >= maxKeyCount
                    || !reply.hasNext()
                    || !reply.getNext().equals(parts.get(joinedCount).getFrom())) {
                finishPage(result.node());
            }
        }

        private void finishPage(int node) {
            isFinished = true;
            long start = parts.get(0).getFrom().getPosition();
            long end = reply.getNext().getPosition();
            // The added key keeps a small sample from suggesting that there are none.
            keysPerPosition =
                    (reply.getRowsCount() + 1) / (reply.hasNext() && end == start ? 1 : countPositions(start, end));
            callback.accept(new QueryResult(reply.build(), node, ""));
        }
    }
}
