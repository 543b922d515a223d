package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Counters;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScanKeys;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.routing.QueryResult;
import io.shardfence.transport.MemoryBudget;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** SCAN. See {@link ScannedKeys} for its cursor. */
final class ScanExecution extends QueryExecution {
    /** Redis's default is 10, but here each call costs a quorum read. */
    private static final int DEFAULT_KEY_COUNT = 250;

    private static final int MAX_KEY_COUNT = 1_000;
    /** A page ends where its shard's ownership does, so a sparse keyspace on a fragmented map needs many. */
    private static final int MAX_PAGE_COUNT = 64;

    /** No optional page begins later than this, and each ends by {@link Keyspace#TIMEOUT_MS} after the start of the call. */
    private static final long MAX_PAGE_START_MS = Keyspace.TIMEOUT_MS / 2;

    /** Such a page fits the bytes that every connection may hold, so it does not queue behind stalled connections. */
    private static final int SMALL_PAGE_KEY_COUNT = MemoryBudget.GUARANTEED_BYTES / 2 / Limits.MAX_KEY_BYTES;

    /** Limits the keys of a page, so that matching a costly pattern takes milliseconds. */
    private static final int MAX_PAGE_MATCH_COST = 8_192;

    /** The types of Redis that no row has. */
    private static final Set<String> OTHER_TYPES = Set.of("LIST", "SET", "ZSET", "HASH", "STREAM");

    private final Keyspace keyspace;
    private final int keyCount;
    private final GlobPattern pattern;
    /** The first row that can match, if the pattern begins with a whole {@code {tag}}. Only that position is then visited. */
    private final @Nullable RowCursor tagStart;

    private final long cursor;
    private final ScannedKeys keys = new ScannedKeys();
    /** Null until the handle of the cursor is resolved. */
    private @Nullable RowCursor nextRow;

    private long firstBucket;
    private boolean memoryShort;
    private boolean hasAdvanced;
    private int scannedCount;
    private int pageCount;
    private OptionalLong startNs = OptionalLong.empty();
    private long elapsedMs;

    private ScanExecution(Keyspace keyspace, long cursor, int keyCount, GlobPattern pattern) {
        this.keyspace = keyspace;
        this.keyCount = keyCount;
        this.pattern = pattern;
        this.cursor = cursor;
        ByteString prefix = pattern.getLiteralPrefix();
        tagStart = Positions.findTag(prefix).isEmpty()
                ? null
                : RowCursor.newBuilder()
                        .setPosition(Positions.hashKey(prefix))
                        .setKey(prefix)
                        .build();
        if (!ScannedKeys.hasHandle(cursor)) {
            setFirstRow(RowCursor.newBuilder()
                    .setPosition(ScannedKeys.getFirstPosition(cursor))
                    .build());
        }
    }

    static Execution parseScan(Keyspace keyspace, Request.Command command) {
        if (command.getArgumentCount() < 2) {
            return Execution.createImmediate(command.createArityError());
        } else if (command.getArgumentCount() % 2 != 0) {
            return Execution.createError("ERR syntax error: each option of SCAN has one argument");
        }
        long cursor = parseNumber(command.getText(1));
        if (!ScannedKeys.isValidCursor(cursor)) {
            return Execution.createError("ERR invalid cursor '" + command.getText(1) + "'");
        }
        long keyCount = DEFAULT_KEY_COUNT;
        boolean selectsOtherType = false;
        ByteString pattern = ByteString.copyFromUtf8("*");
        for (int index = 2; index < command.getArgumentCount(); index += 2) {
            String option = command.getKeyword(index);
            if (option.equals("COUNT")) {
                OptionalLong count = Counters.parseCounter(command.arguments().get(index + 1));
                if (count.isEmpty()) {
                    return Execution.createError(DataCommands.NOT_AN_INTEGER);
                }
                keyCount = count.getAsLong();
            } else if (option.equals("MATCH")) {
                pattern = command.arguments().get(index + 1);
            } else if (!option.equals("TYPE")) {
                return Execution.createError("ERR syntax error: SCAN supports only MATCH, COUNT and TYPE");
            } else if (OTHER_TYPES.contains(command.getKeyword(index + 1))) {
                selectsOtherType = true;
            } else if (!command.getKeyword(index + 1).equals("STRING")) {
                return Execution.createError("ERR unknown type name '" + command.getText(index + 1) + "'");
            }
        }
        if (keyCount < 1) {
            return Execution.createError("ERR syntax error: COUNT must be a positive integer");
        } else if (pattern.size() > GlobPattern.MAX_BYTES) {
            return Execution.createError(
                    "ERR pattern of " + pattern.size() + " bytes exceeds the limit of " + GlobPattern.MAX_BYTES);
        } else if (selectsOtherType) {
            return Execution.createImmediate(new ScannedKeys().createReplyBefore(ScannedKeys.BUCKET_COUNT));
        }
        return new ScanExecution(keyspace, cursor, (int) Math.min(MAX_KEY_COUNT, keyCount), new GlobPattern(pattern));
    }

    @Override
    @Nullable
    Reply advanceQuery(OperationWindow window, @Nullable QueryResult result) {
        long nowNs = window.getOutageClock().getNowNs();
        startNs = OptionalLong.of(startNs.orElse(nowNs));
        elapsedMs = TimeUnit.NANOSECONDS.toMillis(nowNs - startNs.getAsLong());
        Reply reply = result == null ? null : addPage(result);
        if (reply != null) {
            return reply;
        }
        setHeldBytes(window, keys.getMemoryBytes());
        if (nextRow == null) {
            keyspace.findCursor(ScannedKeys.getHandle(cursor), beginFetch(window));
        } else if (tagStart != null && nextRow.getPosition() != tagStart.getPosition()) {
            return keys.createReplyBefore(ScannedKeys.BUCKET_COUNT);
        } else if (elapsedMs >= MAX_PAGE_START_MS && canReply()) {
            return createPartialReply();
        } else {
            fetchPage(window, nextRow);
        }
        return null;
    }

    private void setFirstRow(RowCursor row) {
        nextRow = tagStart != null && Long.compareUnsigned(row.getPosition(), tagStart.getPosition()) < 0
                ? tagStart
                : row;
        firstBucket = ScannedKeys.getBucket(nextRow.getPosition());
    }

    private void fetchPage(OperationWindow window, RowCursor from) {
        // A page that only finishes a bucket grows with the bucket, so a large tag needs few round trips.
        int pageKeyCount = Math.min(
                Math.min(MAX_KEY_COUNT, MAX_PAGE_MATCH_COST / pattern.getCostPerByte()),
                tagStart != null && !memoryShort
                        ? MAX_KEY_COUNT - scannedCount
                        : hasEnoughKeys() ? scannedCount + 1 : keyCount - scannedCount);
        ConnectionMemory memory = window.getMemory();
        boolean isReserved = memory.bytes.tryReserveBytes((long) pageKeyCount * Limits.MAX_KEY_BYTES);
        if (!isReserved && !memoryShort) {
            memoryShort = true;
            pageKeyCount = Math.min(pageKeyCount, SMALL_PAGE_KEY_COUNT);
        }
        int pageBytes = pageKeyCount * Limits.MAX_KEY_BYTES;
        if (isReserved || memory.reserveBytes(pageBytes)) {
            recordReservation(pageBytes);
            pageCount++;
            ScanKeys.Builder scan = ScanKeys.newBuilder().setFrom(from).setMaxKeyCount(pageKeyCount);
            if (tagStart != null) {
                scan.setEndKey(getPrefixEnd(tagStart.getKey()));
            }
            keyspace.scanKeys(scan.build(), Keyspace.TIMEOUT_MS - (canReply() ? elapsedMs : 0), beginFetch(window));
        }
    }

    /** Returns the lowest key above all that begin with {@code prefix}, which has a byte below 0xff. */
    private static ByteString getPrefixEnd(ByteString prefix) {
        byte[] bytes = prefix.toByteArray();
        int length = bytes.length;
        while (++bytes[length - 1] == 0) {
            length--;
        }
        return ByteString.copyFrom(bytes, 0, length);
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
            // The next call begins with this page, and gives it the whole timeout.
            return canReply() ? createPartialReply() : createFailureReply(result);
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
        hasAdvanced = true;
        boolean isFull = ScannedKeys.getBucket(next.getPosition()) > firstBucket
                ? hasEnoughKeys()
                : memoryShort || scannedCount >= MAX_KEY_COUNT || pageCount >= MAX_PAGE_COUNT;
        return isFull && canReply() ? createPartialReply() : null;
    }

    /** Returns whether the call can end with a later cursor. A small tag comes whole, whatever COUNT and its values are, because a handle can expire. */
    private boolean canReply() {
        return hasAdvanced
                && (getNextBucket() > firstBucket || scannedCount >= MAX_KEY_COUNT || ScannedKeys.hasHandle(cursor));
    }

    /** Requires {@link #canReply}. */
    private Reply createPartialReply() {
        return getNextBucket() > firstBucket
                ? keys.createReplyBefore(getNextBucket())
                : keys.createReplyWithHandle(keyspace.saveCursor(Objects.requireNonNull(nextRow)));
    }

    private long getNextBucket() {
        return ScannedKeys.getBucket(Objects.requireNonNull(nextRow).getPosition());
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
