package io.shardfence.shard.request;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.TransactionRun;
import io.shardfence.protocol.Transactions;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Answers an {@code OPERATION_KIND_READ_TRANSACTION} from one storage snapshot. */
final class ReadTransaction {
    /** Above what the store adds to a key and its value. */
    private static final int ROW_OVERHEAD_BYTES = 64;

    private ReadTransaction() {}

    /** The replica must have confirmed its leadership, and serve {@code row}, which is that of the operation's key. */
    static void readRows(
            ShardState state,
            ReadScheduler scheduler,
            StoreReads storeReads,
            Operation read,
            RowAddress row,
            Consumer<Result> onResult) {
        Transaction transaction = Transactions.decodeTransaction(read);
        List<ByteString> keys =
                transaction.getStepsList().stream().map(Step::getKey).distinct().toList();
        int maxResultBytes = Transactions.getMaxResultBytes(read.getKind());
        int resultLimit =
                read.getMaxValueBytes() > 0 ? Math.min(read.getMaxValueBytes(), maxResultBytes) : maxResultBytes;
        // A page that ends early therefore has values above the limit.
        int maxPageBytes = resultLimit
                + keys.stream().mapToInt(key -> key.size() + ROW_OVERHEAD_BYTES).sum();
        boolean mayLackRows = state.servesLoadedRows(read.getRestoreToken());
        RowSnapshot snapshot = state.openSnapshot(state.getOwnership().getOwnedExtents(row.chunk(), row.chunk() + 1));
        scheduler.beginStoreRead();
        Consumer<Result> finish = result -> {
            snapshot.close();
            scheduler.endStoreRead(result.getValue().size());
            scheduler.recordReadBytes(result.getValue().size() + keys.size() * ROW_OVERHEAD_BYTES);
            onResult.accept(result);
        };
        Consumer<RowPage> onPage = page -> finish.accept(
                mayLackRows && page.next() == null && page.rows().size() < keys.size()
                        ? createResult(ResultCode.RESULT_CODE_RESTORE_FENCE).build()
                        : runSteps(read, transaction, page));
        snapshot.readKeys(
                row.position(),
                keys,
                maxPageBytes,
                storeReads.trackRead(
                        onPage,
                        () -> finish.accept(
                                createResult(ResultCode.RESULT_CODE_NOT_LEADER).build())));
    }

    private static Result runSteps(Operation read, Transaction transaction, RowPage page) {
        Map<ByteString, Row> rows = new LinkedHashMap<>();
        page.rows().forEach(row -> rows.put(row.getKey(), row));
        TransactionRun run = new TransactionRun(transaction, rows::get);
        ResultCode refusal = Transactions.checkResultSize(read, run.getResultBytes());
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
