package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.TransactionRun;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScanKeys;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.routing.Caller;
import io.shardfence.routing.QueryResult;
import io.shardfence.routing.ScanCursors;
import io.shardfence.routing.TagTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Rows in memory. Pending operations take effect in a seeded random order, as they may on different shards. */
final class FakeKeyspace implements Keyspace {
    /** The callers share it equally. */
    int operationLimit = Integer.MAX_VALUE;

    private static final Comparator<RowCursor> ROW_ORDER = Comparator.comparing(
                    RowCursor::getPosition, Long::compareUnsigned)
            .thenComparing(RowCursor::getKey, ByteString.unsignedLexicographicalComparator());

    final TreeMap<RowCursor, ByteString> rows = new TreeMap<>(ROW_ORDER);
    final Map<String, Status> failingKeys = new HashMap<>();
    /** Another client writes these keys, so that each write of them needs a confirmation. */
    final Set<String> contendedKeys = new HashSet<>();

    boolean failsScans;
    int maxPageRowCount = Integer.MAX_VALUE;
    /** While positive, a page offers a snapshot, and the query that continues it fails. */
    int lostSnapshotCount;

    int cancelledCount;
    int abandonmentCount;
    int scannedCount;
    int executedCount;
    long lastTimeoutMs;
    Caller lastCaller;
    long logicalTime;
    /** The {@link #logicalTime} at which the latest abandonment was prepared. */
    long abandonmentTime;
    /** The same for the first, which is the one that a real caller keeps. */
    long firstAbandonmentTime = -1;

    private final List<Runnable> pending = new ArrayList<>();
    private final Map<ByteString, Long> latestSets = new HashMap<>();
    private final Map<ByteString, Long> writeTimes = new HashMap<>();
    private final Map<Long, RowCursor> cursors = new HashMap<>();
    private final Random random;
    private long lastSequence;
    private long lastWriteTime;

    FakeKeyspace(long seed) {
        random = new Random(seed);
    }

    @Override
    public Cancellable execute(
            Caller caller,
            OperationKind kind,
            ByteString key,
            ByteString value,
            int maxValueBytes,
            long timeoutMs,
            Consumer<DataResult> callback) {
        lastTimeoutMs = timeoutMs;
        lastCaller = caller;
        executedCount++;
        long sequence = ++lastSequence;
        Runnable operation = () -> {
            DataResult result = Transactions.isTransaction(kind)
                    ? applyTransaction(Operation.newBuilder()
                            .setKind(kind)
                            .setKey(key)
                            .setValue(value)
                            .setMaxValueBytes(maxValueBytes < Transactions.getMaxResultBytes(kind) ? maxValueBytes : 0)
                            .build())
                    : applyOperation(kind, key, value, sequence);
            callback.accept(
                    maxValueBytes > 0 && result.value().size() > maxValueBytes ? DataResult.NO_REPLY_SPACE : result);
        };
        if (contendedKeys.contains(key.toStringUtf8())) {
            caller.runAfterProof(() -> pending.add(operation));
        } else {
            pending.add(operation);
        }
        return () -> cancelledCount++;
    }

    @Override
    public boolean admitsOperation(int callerOperationCount, int callerCount) {
        return (long) callerOperationCount * callerCount < operationLimit;
    }

    @Override
    public Consumer<Caller> prepareAbandonment() {
        long time = logicalTime;
        return caller -> {
            if (abandonmentCount++ == 0) {
                firstAbandonmentTime = time;
            }
            abandonmentTime = time;
        };
    }

    @Override
    public void pollServerTimes() {}

    @Override
    public void refreshServerTimes() {}

    @Override
    public void estimateRowCount(long timeoutMs, Consumer<QueryResult> callback) {
        pending.add(() -> callback.accept(new QueryResult(
                ShardQueryReply.newBuilder()
                        .setCode(failsScans ? ResultCode.RESULT_CODE_UNAVAILABLE : ResultCode.RESULT_CODE_OK)
                        .setRowCount(rows.size())
                        .build(),
                1,
                failsScans ? "injected" : "")));
    }

    @Override
    public void scanKeys(ScanKeys scan, long timeoutMs, Consumer<QueryResult> callback) {
        lastTimeoutMs = timeoutMs;
        pending.add(() -> {
            if (failsScans) {
                callback.accept(new QueryResult(
                        ShardQueryReply.newBuilder()
                                .setCode(ResultCode.RESULT_CODE_UNAVAILABLE)
                                .build(),
                        0,
                        "injected"));
                return;
            }
            ShardQueryReply.Builder page = ShardQueryReply.newBuilder().setCode(ResultCode.RESULT_CODE_OK);
            if (scan.getSnapshotId() != 0) {
                lostSnapshotCount--;
                callback.accept(new QueryResult(
                        page.setCode(ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED).build(), 0, "injected"));
                return;
            }
            RowCursor from = scan.getFrom();
            NavigableMap<RowCursor, ByteString> selected = scan.hasEndKey()
                    ? rows.subMap(
                            from,
                            true,
                            from.toBuilder().setKey(scan.getEndKey()).build(),
                            false)
                    : rows.tailMap(from, true);
            for (RowCursor row : scan.getReverse() ? selected.descendingKeySet() : selected.keySet()) {
                if (page.getRowsCount() == Math.min(scan.getMaxKeyCount(), maxPageRowCount)) {
                    page.setNext(row).setSnapshotId(lostSnapshotCount);
                    break;
                }
                scannedCount++;
                page.addRowsBuilder()
                        .setKey(row.getKey())
                        .setValue(scan.getReturnsValues() ? rows.get(row) : ByteString.EMPTY);
            }
            callback.accept(new QueryResult(page.build(), 1, ""));
        });
    }

    @Override
    public long saveCursor(RowCursor cursor) {
        long handle = random.nextLong(1L << ScanCursors.HANDLE_BITS);
        cursors.put(handle, cursor);
        return handle;
    }

    @Override
    public void findCursor(long handle, Consumer<QueryResult> callback) {
        ShardQueryReply.Builder reply = cursors.containsKey(handle)
                ? ShardQueryReply.newBuilder()
                        .setCode(ResultCode.RESULT_CODE_OK)
                        .setNext(cursors.get(handle))
                : ShardQueryReply.newBuilder().setCode(ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED);
        pending.add(() -> callback.accept(new QueryResult(reply.build(), 1, "")));
    }

    void addRow(String key) {
        applyOperation(
                OperationKind.OPERATION_KIND_SET, ByteString.copyFromUtf8(key), ByteString.EMPTY, ++lastSequence);
    }

    int getPendingCount() {
        return pending.size();
    }

    void completeOneOperation() {
        pending.remove(random.nextInt(pending.size())).run();
    }

    private DataResult applyTransaction(Operation operation) {
        Transaction transaction = Transactions.decodeTransaction(operation);
        String violation = Transactions.findViolation(operation.getKind(), operation.getKey(), transaction);
        Status failure = failingKeys.get(operation.getKey().toStringUtf8());
        if (violation != null || failure != null) {
            return violation != null
                    ? DataResult.createFailure(Status.INVALID, violation)
                    : DataResult.createFailure(failure, "injected");
        } else if (transaction.getWatchesList().stream()
                .anyMatch(watch -> watch.getTime() < writeTimes.getOrDefault(watch.getKey(), 0L))) {
            return TagTransaction.WATCH_FAILED;
        }
        // A leader records the write before the log can refuse it.
        Transactions.listWrittenKeys(transaction).forEach(key -> writeTimes.put(key, ++lastWriteTime));
        TransactionRun run = new TransactionRun(
                transaction,
                key -> rows.containsKey(locateRow(key)) ? RowChecksums.createRow(key, rows.get(locateRow(key))) : null);
        ResultCode refusal = Transactions.checkResultSize(operation, run.getResultBytes());
        if (refusal != null) {
            return refusal == ResultCode.RESULT_CODE_NO_REPLY_SPACE
                    ? DataResult.NO_REPLY_SPACE
                    : TagTransaction.RESULT_TOO_LARGE;
        }
        run.getChangedRows()
                .forEach((key, row) ->
                        rows.compute(locateRow(key), (cursor, previous) -> row == null ? null : row.getValue()));
        return new DataResult(Status.OK, run.encodeResult(), "");
    }

    private static RowCursor locateRow(ByteString key) {
        return RowCursor.newBuilder()
                .setPosition(Positions.hashKey(key))
                .setKey(key)
                .build();
    }

    private DataResult applyOperation(OperationKind kind, ByteString key, ByteString value, long sequence) {
        Status failure = failingKeys.get(key.toStringUtf8());
        if (failure != null) {
            return new DataResult(failure, ByteString.EMPTY, "injected");
        }
        if (kind == OperationKind.OPERATION_KIND_WATCH) {
            byte[] time = ByteBuffer.allocate(Long.BYTES).putLong(lastWriteTime).array();
            return new DataResult(Status.OK, ByteString.copyFrom(time), "");
        } else if (!Transactions.isRead(kind)) {
            writeTimes.put(key, ++lastWriteTime);
        }
        if (kind == OperationKind.OPERATION_KIND_SET && latestSets.merge(key, sequence, Math::max) > sequence) {
            return new DataResult(Status.OK, ByteString.EMPTY, "");
        }
        RowCursor row = locateRow(key);
        ByteString previous = rows.get(row);
        boolean matches = kind == OperationKind.OPERATION_KIND_SET
                || (kind == OperationKind.OPERATION_KIND_SET_IF_ABSENT) == (previous == null);
        if (!matches) {
            return new DataResult(Status.NO_MATCH, ByteString.EMPTY, "");
        }
        switch (kind) {
            case OPERATION_KIND_DELETE -> rows.remove(row);
            case OPERATION_KIND_GET, OPERATION_KIND_EXISTS -> {}
            default -> rows.put(row, value);
        }
        return new DataResult(Status.OK, kind == OperationKind.OPERATION_KIND_GET ? previous : ByteString.EMPTY, "");
    }
}
