package io.shardfence.shard.request;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.TransactionRun;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.Step;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.shard.state.RowAddress;
import io.shardfence.shard.state.RowPage;
import io.shardfence.shard.state.RowSnapshot;
import io.shardfence.shard.state.ShardState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers an {@code OPERATION_KIND_READ_TRANSACTION} with the rows of one instant. Point reads use the row cache and the filters, so they come
 * first, and a storage snapshot only if the tag has changed meanwhile. See journal/decisions/command-costs.md.
 *
 * <p>At each call, the replica must have confirmed its leadership, and serve {@code row}, which is that of the operation's key.
 */
final class ReadTransaction {
    /** Above what the store adds to a key and its value. */
    private static final int ROW_OVERHEAD_BYTES = 64;

    private static final int DECODED_STEP_BYTES = 128;

    private final ShardState state;
    private final ReadScheduler scheduler;
    private final StoreReads storeReads;
    private final Operation read;
    private final Consumer<Result> onResult;
    private final Transaction transaction;
    private final List<ByteString> keys;
    /** A read that ends early therefore has values above the operation's limit. */
    private final int maxPageBytes;
    /** Adds the steps that repeat a key, which need heap but no space in the page. */
    private final int reservedBytes;

    ReadTransaction(
            ShardState state,
            ReadScheduler scheduler,
            StoreReads storeReads,
            Operation read,
            Consumer<Result> onResult) {
        this.state = state;
        this.scheduler = scheduler;
        this.storeReads = storeReads;
        this.read = read;
        this.onResult = onResult;
        transaction = Transactions.decodeTransaction(read);
        keys = transaction.getStepsList().stream().map(Step::getKey).distinct().toList();
        int maxResultBytes = Transactions.getMaxResultBytes(read.getKind());
        int resultLimit =
                read.getMaxValueBytes() > 0 ? Math.min(read.getMaxValueBytes(), maxResultBytes) : maxResultBytes;
        maxPageBytes = resultLimit
                + keys.stream().mapToInt(key -> key.size() + ROW_OVERHEAD_BYTES).sum();
        reservedBytes = maxPageBytes + (transaction.getStepsCount() - keys.size()) * DECODED_STEP_BYTES;
    }

    /** Runs {@code fallback} instead of answering if the tag changes during the read, or a row is damaged or beyond the limit. */
    void readEachRow(RowAddress row, Runnable fallback) {
        List<RowAddress> addresses = keys.stream().map(row::withKey).toList();
        long changeCount = state.getChangeCount(row.position());
        ResultCode absenceRefusal = findAbsenceRefusal(row);
        scheduler.beginTransactionRead(reservedBytes);
        Consumer<List<byte @Nullable []>> onValues = values -> {
            RowPage page = state.getChangeCount(row.position()) == changeCount ? decodeRows(addresses, values) : null;
            if (page == null) {
                scheduler.endTransactionRead(reservedBytes, 0);
                fallback.run();
            } else {
                finishRead(createAnswer(page, absenceRefusal));
            }
        };
        state.readRows(
                addresses,
                maxPageBytes,
                storeReads.trackRead(
                        onValues,
                        () -> finishRead(
                                createResult(ResultCode.RESULT_CODE_NOT_LEADER).build())));
    }

    void readSnapshot(RowAddress row) {
        ResultCode absenceRefusal = findAbsenceRefusal(row);
        RowSnapshot snapshot = state.openSnapshot(state.getOwnership().getOwnedExtents(row.chunk(), row.chunk() + 1));
        scheduler.beginTransactionRead(reservedBytes);
        Consumer<Result> finish = result -> {
            snapshot.close();
            finishRead(result);
        };
        snapshot.readKeys(
                row.position(),
                keys,
                maxPageBytes,
                storeReads.trackRead(
                        page -> finish.accept(createAnswer(page, absenceRefusal)),
                        () -> finish.accept(
                                createResult(ResultCode.RESULT_CODE_NOT_LEADER).build())));
    }

    private @Nullable RowPage decodeRows(List<RowAddress> addresses, List<byte @Nullable []> values) {
        List<Row> rows = new ArrayList<>(addresses.size());
        for (int index = 0; index < addresses.size(); index++) {
            byte[] value = values.get(index);
            if (value != null) {
                Row decoded = KeyValueStore.isOmitted(value)
                        ? null
                        : state.getRowFormat().decodeRow(addresses.get(index), value);
                if (decoded == null) {
                    return null;
                }
                rows.add(decoded);
            }
        }
        return new RowPage(rows, null);
    }

    /** Returns the answer in case a key has no row, or null if that proves its absence. */
    private @Nullable ResultCode findAbsenceRefusal(RowAddress row) {
        if (state.servesLoadedRows(read.getRestoreToken())) {
            return ResultCode.RESULT_CODE_RESTORE_FENCE;
        }
        return state.getIncompleteRanges().getRestrictedPositions().contains(row.position())
                ? ResultCode.RESULT_CODE_INCOMPLETE_RANGE
                : null;
    }

    private Result createAnswer(RowPage page, @Nullable ResultCode absenceRefusal) {
        return absenceRefusal != null && page.next() == null && page.rows().size() < keys.size()
                ? createResult(absenceRefusal).build()
                : runSteps(page);
    }

    private void finishRead(Result result) {
        scheduler.endTransactionRead(reservedBytes, result.getValue().size());
        scheduler.recordReadBytes(result.getValue().size() + keys.size() * ROW_OVERHEAD_BYTES);
        onResult.accept(result);
    }

    private Result runSteps(RowPage page) {
        Map<ByteString, Row> rows = new LinkedHashMap<>();
        page.rows().forEach(row -> rows.put(row.getKey(), row));
        TransactionRun run = new TransactionRun(transaction, rows::get);
        ResultCode refusal = Transactions.checkReadResultSize(read, run);
        return refusal != null
                ? createResult(refusal).build()
                : createResult(ResultCode.RESULT_CODE_OK)
                        .setValue(run.encodeResult())
                        .build();
    }

    private static Result.Builder createResult(ResultCode code) {
        return Result.newBuilder().setCode(code);
    }
}
