package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.routing.QueryResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * SCAN. The cursor is a bucket, the top 53 bits of a position, so it is valid on every router and exact as a JavaScript
 * number. A reply holds whole buckets, and so all the keys of one {@code {tag}}.
 */
final class ScanExecution implements Execution {
    private static final int BUCKET_SHIFT = 11;
    private static final long BUCKET_COUNT = 1L << (Long.SIZE - BUCKET_SHIFT);
    /** Redis's default is 10, but here each call costs a quorum read. */
    private static final int DEFAULT_KEY_COUNT = 250;

    private static final int MAX_KEY_COUNT = 1_000;
    /** A page ends where its shard's ownership does, so a sparse keyspace on a fragmented map needs many. */
    private static final int MAX_PAGE_COUNT = 64;

    private final Keyspace keyspace;
    private final long firstBucket;
    private final int keyCount;
    private final GlobPattern pattern;
    private final List<ByteString> keys = new ArrayList<>();
    private int scannedCount;
    private long replyBytes;
    private int pageCount;
    private boolean finished;

    private ScanExecution(Keyspace keyspace, long firstBucket, int keyCount, GlobPattern pattern) {
        this.keyspace = keyspace;
        this.firstBucket = firstBucket;
        this.keyCount = keyCount;
        this.pattern = pattern;
    }

    static Execution parseScan(Keyspace keyspace, Request.Command command) {
        if (command.getArgumentCount() % 2 != 0) {
            return Execution.createImmediate(command.createArityError());
        }
        long cursor = parseNumber(command.getText(1));
        if (cursor < 0 || cursor >= BUCKET_COUNT) {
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
        if (pageCount == 0 && window.isEmpty()) {
            RowCursor from = RowCursor.newBuilder()
                    .setPosition(firstBucket << BUCKET_SHIFT)
                    .build();
            fetchPage(from, keyCount, reply -> {
                finished = true;
                onReply.accept(reply);
            });
        }
        return finished;
    }

    private void fetchPage(RowCursor from, int maxKeyCount, Consumer<Reply> onReply) {
        pageCount++;
        keyspace.scanKeys(from, maxKeyCount, result -> onPage(result, onReply));
    }

    private void onPage(QueryResult result, Consumer<Reply> onReply) {
        if (!result.isOk()) {
            onReply.accept(Reply.createError("UNAVAILABLE " + result.reason()));
            return;
        }
        ShardQueryReply page = result.reply();
        scannedCount += page.getRowsCount();
        for (Row row : page.getRowsList()) {
            if (pattern.matches(row.getKey())) {
                keys.add(row.getKey());
                replyBytes += Reply.FRAMING_BYTES + row.getKey().size();
            }
        }
        long nextBucket = page.hasNext() ? page.getNext().getPosition() >>> BUCKET_SHIFT : BUCKET_COUNT;
        boolean hasEnough = scannedCount >= keyCount || pageCount >= MAX_PAGE_COUNT;
        if (!page.hasNext() || (hasEnough && nextBucket > firstBucket)) {
            onReply.accept(createReply(nextBucket));
        } else if (replyBytes > MultiKeyExecution.MAX_REPLY_BYTES) {
            onReply.accept(Reply.createError("ERR the keys of one {tag} exceed the reply limit of "
                    + MultiKeyExecution.MAX_REPLY_BYTES + " bytes; narrow MATCH, or scan with the Java client"));
        } else {
            // A page that only finishes a bucket grows with the bucket, so a large tag needs few round trips.
            fetchPage(
                    page.getNext(),
                    hasEnough ? Math.min(MAX_KEY_COUNT, scannedCount + 1) : keyCount - scannedCount,
                    onReply);
        }
    }

    /** Leaves out the keys of the unfinished bucket {@code nextBucket}, which the next call returns. */
    private Reply createReply(long nextBucket) {
        List<Reply> elements = keys.stream()
                .filter(key -> Positions.hashKey(key) >>> BUCKET_SHIFT < nextBucket)
                .<Reply>map(Reply.Bulk::new)
                .toList();
        return Reply.createArray(
                List.of(Reply.createBulk(Long.toString(nextBucket % BUCKET_COUNT)), Reply.createArray(elements)));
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
