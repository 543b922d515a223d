package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.routing.QueryResult;
import io.shardfence.transport.MemoryBudget;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** SCAN. See {@link ScannedKeys} for its cursor. */
final class ScanExecution implements Execution {
    /** Redis's default is 10, but here each call costs a quorum read. */
    private static final int DEFAULT_KEY_COUNT = 250;

    private static final int MAX_KEY_COUNT = 1_000;
    /** A page ends where its shard's ownership does, so a sparse keyspace on a fragmented map needs many. */
    private static final int MAX_PAGE_COUNT = 64;

    /** Such a page fits the bytes that every connection may hold, so it does not queue behind stalled connections. */
    private static final int SMALL_PAGE_KEY_COUNT = MemoryBudget.GUARANTEED_BYTES / 2 / Limits.MAX_KEY_BYTES;

    /** Limits the keys of a page, so that matching a costly pattern takes milliseconds. */
    private static final int MAX_PAGE_MATCH_COST = 8_192;

    private final Keyspace keyspace;
    private final int keyCount;
    private final GlobPattern pattern;
    private final long cursor;
    private final ScannedKeys keys = new ScannedKeys();
    /** Null until the handle of the cursor is resolved. */
    private @Nullable RowCursor nextRow;

    private long firstBucket;
    private @Nullable QueryResult fetchedPage;
    private boolean fetching;
    private boolean memoryShort;
    private int scannedCount;
    private int pageCount;
    private long heldBytes;

    private ScanExecution(Keyspace keyspace, long cursor, int keyCount, GlobPattern pattern) {
        this.keyspace = keyspace;
        this.keyCount = keyCount;
        this.pattern = pattern;
        this.cursor = cursor;
        if (!ScannedKeys.hasHandle(cursor)) {
            setFirstRow(RowCursor.newBuilder()
                    .setPosition(ScannedKeys.getFirstPosition(cursor))
                    .build());
        }
    }

    static Execution parseScan(Keyspace keyspace, Request.Command command) {
        if (command.getArgumentCount() % 2 != 0) {
            return Execution.createImmediate(command.createArityError());
        }
        long cursor = parseNumber(command.getText(1));
        if (!ScannedKeys.isValidCursor(cursor)) {
            return Execution.createError("ERR invalid cursor '" + command.getText(1) + "'");
        }
        long keyCount = DEFAULT_KEY_COUNT;
        ByteString pattern = ByteString.copyFromUtf8("*");
        for (int index = 2; index < command.getArgumentCount(); index += 2) {
            String option = command.getKeyword(index);
            if (option.equals("COUNT")) {
                keyCount = parseNumber(command.getText(index + 1));
            } else if (option.equals("MATCH")) {
                pattern = command.arguments().get(index + 1);
            } else if (!option.equals("TYPE") || !command.getKeyword(index + 1).equals("STRING")) {
                return Execution.createError("ERR syntax error: SCAN supports only MATCH, COUNT and TYPE string");
            }
        }
        if (keyCount < 1) {
            return Execution.createError("ERR COUNT must be a positive integer");
        } else if (pattern.size() > GlobPattern.MAX_BYTES) {
            return Execution.createError(
                    "ERR pattern of " + pattern.size() + " bytes exceeds the limit of " + GlobPattern.MAX_BYTES);
        }
        return new ScanExecution(keyspace, cursor, (int) Math.min(MAX_KEY_COUNT, keyCount), new GlobPattern(pattern));
    }

    /** A scan reads every key, so it waits for the connection's earlier operations, and later ones wait for it. */
    @Override
    public boolean startOperations(OperationWindow window, Consumer<Reply> onReply) {
        if (fetching || !window.isEmpty()) {
            return false;
        }
        ConnectionMemory memory = window.getMemory();
        Reply reply = window.isClosed() ? Reply.NULL : fetchedPage == null ? null : addPage(fetchedPage);
        fetchedPage = null;
        if (reply != null) {
            onReply.accept(reply);
        }
        long keptBytes = reply == null ? keys.getMemoryBytes() : 0;
        memory.bytes.addBytes(keptBytes - heldBytes);
        heldBytes = keptBytes;
        if (reply == null && nextRow == null) {
            keyspace.findCursor(ScannedKeys.getHandle(cursor), beginFetch(window));
        } else if (reply == null) {
            fetchPage(window, Objects.requireNonNull(nextRow));
        }
        return reply != null;
    }

    private void setFirstRow(RowCursor row) {
        nextRow = row;
        firstBucket = ScannedKeys.getBucket(row.getPosition());
    }

    private void fetchPage(OperationWindow window, RowCursor from) {
        // A page that only finishes a bucket grows with the bucket, so a large tag needs few round trips.
        int pageKeyCount = Math.min(
                Math.min(MAX_KEY_COUNT, MAX_PAGE_MATCH_COST / pattern.getCostPerByte()),
                hasEnoughKeys() ? scannedCount + 1 : keyCount - scannedCount);
        ConnectionMemory memory = window.getMemory();
        boolean isReserved = memory.bytes.tryReserveBytes((long) pageKeyCount * Limits.MAX_KEY_BYTES);
        if (!isReserved && !memoryShort) {
            memoryShort = true;
            pageKeyCount = Math.min(pageKeyCount, SMALL_PAGE_KEY_COUNT);
        }
        int pageBytes = pageKeyCount * Limits.MAX_KEY_BYTES;
        if (isReserved || memory.reserveBytes(pageBytes)) {
            heldBytes += pageBytes;
            pageCount++;
            keyspace.scanKeys(from, pageKeyCount, beginFetch(window));
        }
    }

    private Consumer<QueryResult> beginFetch(OperationWindow window) {
        fetching = true;
        long startNs = window.getOutageClock().getRunningNs();
        return result -> {
            if (!result.isOk()) {
                window.getOutageClock().recordFailure(startNs);
            }
            fetching = false;
            fetchedPage = result;
            window.requestTurn();
        };
    }

    private boolean hasEnoughKeys() {
        return memoryShort || scannedCount >= keyCount || pageCount >= MAX_PAGE_COUNT;
    }

    /** Returns the reply, or null if another page is needed. */
    private @Nullable Reply addPage(QueryResult result) {
        if (result.reply().getCode() == ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED) {
            return Reply.createError("ERR cursor expired: the router that returned " + cursor
                    + " has restarted or forgotten it; scan again from 0");
        } else if (!result.isOk()) {
            return Reply.createError("UNAVAILABLE " + result.reason());
        }
        ShardQueryReply page = result.reply();
        if (nextRow == null) {
            setFirstRow(page.getNext());
            return null;
        }
        scannedCount += page.getRowsCount();
        for (Row row : page.getRowsList()) {
            if (pattern.matches(row.getKey())) {
                keys.addKey(row.getKey());
            }
        }
        RowCursor next = page.hasNext() ? skipMismatches(page.getNext()) : null;
        if (next == null) {
            return keys.createReplyBefore(ScannedKeys.BUCKET_COUNT);
        }
        nextRow = next;
        long nextBucket = ScannedKeys.getBucket(next.getPosition());
        if (nextBucket > firstBucket) {
            return hasEnoughKeys() ? keys.createReplyBefore(nextBucket) : null;
        }
        // A small tag comes whole, whatever COUNT is, because a handle can expire.
        return memoryShort || scannedCount >= MAX_KEY_COUNT || pageCount >= MAX_PAGE_COUNT
                ? keys.createReplyWithHandle(keyspace.saveCursor(next))
                : null;
    }

    /**
     * Skips the rows at the position of {@code from} that lack the pattern's prefix, because a {@code {tag}} can have
     * any number of them. Returns null at the end of the keyspace.
     */
    private @Nullable RowCursor skipMismatches(RowCursor from) {
        ByteString prefix = pattern.getLiteralPrefix();
        if (from.getKey().startsWith(prefix)) {
            return from;
        } else if (ByteString.unsignedLexicographicalComparator().compare(from.getKey(), prefix) < 0) {
            return from.toBuilder().setKey(prefix).build();
        }
        long nextPosition = from.getPosition() + 1;
        return nextPosition == 0
                ? null
                : RowCursor.newBuilder().setPosition(nextPosition).build();
    }

    /** Returns -1 if {@code text} is not a decimal long. */
    private static long parseNumber(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            return -1;
        }
    }
}
