package io.shardfence.shard.state;

import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.PreviousRow;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.Transaction;
import org.jspecify.annotations.Nullable;

/** The model's Write. Ownership, the freeze and duplicates are all checked here, in log order. */
public final class WriteActions {
    private final ShardState state;

    public WriteActions(ShardState state) {
        this.state = state;
    }

    /** Returns whether {@code write}, and each row of a bulk load, still matches the checksum from its sender. */
    public static boolean isIntact(Operation write) {
        return RowChecksums.isIntact(write)
                && (!isBulkLoad(write)
                        || BulkLoad.decodeRows(write.getValue()).stream().allMatch(RowChecksums::isIntact));
    }

    /** Returns whether {@code operation} leaves the same row whatever was there before. */
    public static boolean isUnconditional(Operation operation) {
        return switch (operation.getKind()) {
            case OPERATION_KIND_SET, OPERATION_KIND_REPLACE, OPERATION_KIND_DELETE -> true;
            default -> false;
        };
    }

    /** Returns the code, and a transaction's previous row. The code is UNAVAILABLE, with nothing changed, if the chunk is frozen or not owned. */
    public Result applyWrite(Operation write) {
        RowAddress row = RowAddress.locate(write.getKey(), state.getSpace());
        Extent extent = state.ownership.findOwnedExtent(row.chunk());
        if (extent == null) {
            return toResult(ResultCode.RESULT_CODE_UNAVAILABLE);
        }
        Copy copy = state.copies.findByChunk(row.chunk());
        if (copy != null && state.getAccess(row.chunk()) != Access.SERVE && state.rules.checksFreezeInLogOrder()) {
            state.env.tracer().hitProbe(ShardProbe.WRITE_MEETS_FREEZE_IN_LOG);
            return toResult(ResultCode.RESULT_CODE_UNAVAILABLE);
        }
        if (!state.isCurrentRestoreToken(write.getRestoreToken())) {
            return toResult(ResultCode.RESULT_CODE_RESTORE_FENCE);
        }
        if (write.getMapVersion() < extent.mapVersion()) {
            state.env.tracer().hitProbe(ShardProbe.STALE_MAP_VERSION_REFUSED);
            return toResult(ResultCode.RESULT_CODE_STALE_MAP_VERSION);
        }
        ResultCode code = state.writeRecords.findResult(write, extent.mapVersion());
        Result result;
        if (Transactions.isTransaction(write)) {
            result = code == null ? applyTransaction(write, row, extent, copy) : repeatResult(write, code, row, extent);
        } else if (code == null) {
            code = isBulkLoad(write) ? BulkLoad.insertRows(state, write) : changeRow(write, row, extent, copy);
            state.writeRecords.add(write, row.chunk(), code, false);
            result = toResult(code);
        } else {
            if (code != ResultCode.RESULT_CODE_STALE_EPOCH) {
                state.env.tracer().hitProbe(ShardProbe.DUPLICATE_WRITE_SUPPRESSED);
            }
            result = toResult(code);
        }
        state.writeRecords.enforceLimits();
        return result;
    }

    /** A refusal is recorded too, so that no other attempt can apply after it. */
    private Result applyTransaction(Operation write, RowAddress row, Extent extent, @Nullable Copy copy) {
        Transaction transaction = Transactions.decodeTransaction(write);
        byte[] stored = state.rows.getPrefetchedValue(extent.storageId(), row);
        Result.Builder result = Result.newBuilder().setCode(ResultCode.RESULT_CODE_NO_MATCH);
        if (write.getWatchFailed()) {
            state.env.tracer().hitProbe(ShardProbe.WATCH_FAILED);
            result.setCode(ResultCode.RESULT_CODE_WATCH_FAILED);
        } else if (transaction.getReturnsValue() && stored != null && exceedsReplyLimit(write, stored)) {
            result.setCode(ResultCode.RESULT_CODE_NO_REPLY_SPACE);
        } else {
            if (stored != null) {
                setPreviousRow(result, transaction, row, stored);
            }
            for (Operation step : transaction.getStepsList()) {
                if (changeRow(step, row, extent, copy) == ResultCode.RESULT_CODE_OK) {
                    result.setCode(ResultCode.RESULT_CODE_OK);
                }
            }
        }
        state.writeRecords.add(write, row.chunk(), result.getCode(), stored != null);
        return result.build();
    }

    /**
     * Answers a retry. A record has no value, so the previous one is lost, unless the transaction changed nothing and would do
     * the same now: it then counts as having run now. A watch holds only for the first attempt.
     */
    private Result repeatResult(Operation write, ResultCode code, RowAddress row, Extent extent) {
        boolean hasRun = code == ResultCode.RESULT_CODE_OK || code == ResultCode.RESULT_CODE_NO_MATCH;
        if (!hasRun) {
            return toResult(code);
        }
        state.env.tracer().hitProbe(ShardProbe.TRANSACTION_RETRIED);
        if (!state.writeRecords.hasRowExisted(write)) {
            return toResult(code);
        }
        Transaction transaction = Transactions.decodeTransaction(write);
        Result.Builder result = Result.newBuilder().setCode(code);
        byte[] stored = state.rows.getPrefetchedValue(extent.storageId(), row);
        if (!transaction.getReturnsValue()) {
            result.setPreviousRow(PreviousRow.PREVIOUS_ROW_PRESENT);
        } else if (code == ResultCode.RESULT_CODE_NO_MATCH
                && !transaction.hasWatchTime()
                && stored != null
                && !exceedsReplyLimit(write, stored)) {
            setPreviousRow(result, transaction, row, stored);
        } else {
            result.setPreviousRow(PreviousRow.PREVIOUS_ROW_VALUE_LOST);
        }
        return result.build();
    }

    private void setPreviousRow(Result.Builder result, Transaction transaction, RowAddress row, byte[] stored) {
        result.setPreviousRow(PreviousRow.PREVIOUS_ROW_PRESENT);
        if (!transaction.getReturnsValue()) {
            return;
        }
        Row previous = state.getRowFormat().decodeRow(row, stored);
        if (previous == null) {
            // The replica must finish the entry before it resigns.
            state.env.scheduler().defer(() -> state.reportDamagedRow("a transaction"));
            result.setPreviousRow(PreviousRow.PREVIOUS_ROW_VALUE_LOST);
        } else {
            result.setValue(previous.getValue()).setChecksum(previous.getChecksum());
        }
    }

    /** It compares the stored length, so that every replica decides alike without decoding the row. */
    private static boolean exceedsReplyLimit(Operation write, byte[] stored) {
        return write.getMaxValueBytes() > 0 && stored.length > write.getMaxValueBytes();
    }

    private static Result toResult(ResultCode code) {
        return Result.newBuilder().setCode(code).build();
    }

    /** Returns whether a row of a bulk load has an unknown field. A damaged load is refused later, in a way that its sender retries. */
    public static boolean hasUnknownRowField(Operation write) {
        return isBulkLoad(write) && BulkLoad.hasUnknownField(write.getValue()) && RowChecksums.isIntact(write);
    }

    private static boolean isBulkLoad(Operation write) {
        return write.getKind() == OperationKind.OPERATION_KIND_LOAD
                || write.getKind() == OperationKind.OPERATION_KIND_REPLACE;
    }

    private ResultCode changeRow(Operation write, RowAddress row, Extent extent, @Nullable Copy copy) {
        boolean matches = switch (write.getKind()) {
            case OPERATION_KIND_SET -> true;
            case OPERATION_KIND_SET_IF_ABSENT -> !state.rows.hasRow(extent.storageId(), row);
            case OPERATION_KIND_SET_IF_PRESENT, OPERATION_KIND_DELETE -> state.rows.hasRow(extent.storageId(), row);
            default -> throw new IllegalStateException("the log holds a write of kind " + write.getKind());
        };
        if (!matches) {
            return ResultCode.RESULT_CODE_NO_MATCH;
        }
        int checksum = write.hasChecksum()
                ? write.getChecksum()
                : RowChecksums.computeChecksum(write.getKey(), write.getValue());
        byte[] value = write.getKind() == OperationKind.OPERATION_KIND_DELETE
                ? null
                : state.getRowFormat().encodeValue(write.getValue(), checksum);
        if (value == null) {
            state.deleteRecords.recordDelete(state.getRowFormat().getVersion(), row);
        }
        long growthBytes = state.rows.writeRow(extent.storageId(), row, value);
        state.addByteCount(growthBytes);
        if (copy != null) {
            copy.growthBytes += growthBytes;
            RecentChanges.Change change = state.changedKeys.recordChange(copy, row, copy.changeCount++, value);
            state.changeRing.recordChange(copy, change);
            copy.changeByteCount += change.rowBytes();
            copy.lastChange = state.history.getCurrentEntry();
            state.markCheckpointChanged();
        }
        state.env.tracer().onRowChange(state.shard, row.chunk());
        return ResultCode.RESULT_CODE_OK;
    }
}
