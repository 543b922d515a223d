package io.shardfence.shard.state;

import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.TransactionRun;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The model's Write. Ownership, the freeze and duplicates are all checked here, in log order. */
public final class WriteActions {
    private static final Result OK_RESULT =
            Result.newBuilder().setCode(ResultCode.RESULT_CODE_OK).build();

    private final ShardState state;
    /** Of the changes that the present write has made to the chunks of a copy. */
    private long effectHash;

    public WriteActions(ShardState state) {
        this.state = state;
    }

    /** Returns whether {@code operation} leaves the same row whatever was there before. */
    public static boolean isUnconditional(Operation operation) {
        return switch (operation.getKind()) {
            case OPERATION_KIND_SET, OPERATION_KIND_REPLACE, OPERATION_KIND_DELETE -> true;
            case OPERATION_KIND_TRANSACTION ->
                Transactions.decodeTransaction(operation).getStepsList().stream()
                        .allMatch(Steps::isUnconditional);
            default -> false;
        };
    }

    /** Only such a write is right in an incomplete range. A condition may concern a lost row, and the import would undo a delete. */
    private static boolean onlySetsRows(Operation write) {
        return write.getKind() != OperationKind.OPERATION_KIND_DELETE
                && isUnconditional(write)
                && Transactions.decodeTransaction(write).getStepsList().stream()
                        .allMatch(step -> step.getKind() == OperationKind.OPERATION_KIND_SET);
    }

    /** Returns the code, and a transaction's result. The code is UNAVAILABLE, with nothing changed, if the chunk is frozen or not owned. */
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
        boolean isTransaction = Transactions.isTransaction(write.getKind());
        Result result;
        if (code == null
                && state.incompleteRanges.getRestrictedPositions().contains(row.position())
                && !write.getIsImport()
                && !onlySetsRows(write)) {
            result = toResult(ResultCode.RESULT_CODE_INCOMPLETE_RANGE);
        } else if (code == null) {
            effectHash = 0;
            result = isTransaction
                    ? applyTransaction(write, row, extent, copy)
                    : toResult(
                            isBulkLoad(write)
                                    ? BulkLoad.insertRows(state, write)
                                    : changeRow(write, row, extent, copy));
            state.writeRecords.add(write, row.chunk(), result);
            // Even a DELETE depends on the row, because it counts as a change only if there was one.
            if (copy != null && write.getKind() != OperationKind.OPERATION_KIND_SET) {
                state.changeHashes.recordWrite(copy, effectHash);
            }
        } else if (isTransaction && (code == ResultCode.RESULT_CODE_OK || code == ResultCode.RESULT_CODE_NO_MATCH)) {
            state.env.tracer().hitProbe(ShardProbe.TRANSACTION_RETRIED);
            result = state.writeRecords.getRecordedResult(write);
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
        if (write.getWatchFailed()) {
            state.env.tracer().hitProbe(ShardProbe.WATCH_FAILED);
            return toResult(ResultCode.RESULT_CODE_WATCH_FAILED);
        }
        TransactionRun run = new TransactionRun(Transactions.decodeTransaction(write), key -> {
            byte[] stored = state.rows.getPrefetchedValue(extent.storageId(), row.withKey(key));
            return stored == null
                    ? null
                    : KeyValueStore.isOmitted(stored)
                            ? Row.getDefaultInstance()
                            : state.getRowFormat().decodeUncheckedRow(key, stored);
        });
        ResultCode refusal = Transactions.checkResultSize(write, run.getResultBytes());
        if (refusal != null) {
            return toResult(refusal);
        }
        run.getChangedRows()
                .forEach((key, changed) -> storeRow(
                        row.withKey(key),
                        changed == null
                                ? null
                                : state.getRowFormat().encodeValue(changed.getValue(), changed.getChecksum()),
                        extent,
                        copy));
        return Result.newBuilder()
                .setCode(run.getChangedRows().isEmpty() ? ResultCode.RESULT_CODE_NO_MATCH : ResultCode.RESULT_CODE_OK)
                .setValue(run.encodeResult())
                .build();
    }

    private static Result toResult(ResultCode code) {
        return code == ResultCode.RESULT_CODE_OK
                ? OK_RESULT
                : Result.newBuilder().setCode(code).build();
    }

    /** Old logs hold such writes. A leader accepts no new one, because all rows but the first would bypass its watches. */
    public static boolean isBulkLoad(Operation write) {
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
        storeRow(row, value, extent, copy);
        return ResultCode.RESULT_CODE_OK;
    }

    /** Deletes the row if {@code value}, which is in its stored form, is null. */
    private void storeRow(RowAddress row, byte @Nullable [] value, Extent extent, @Nullable Copy copy) {
        if (value == null) {
            state.deleteRecords.recordDelete(state.getRowFormat().getVersion(), row);
        }
        long growthBytes = state.rows.writeRow(extent.storageId(), row, value);
        state.addByteCount(growthBytes);
        if (copy != null) {
            copy.growthBytes += growthBytes;
            RecentChanges.Change change = state.changedKeys.recordChange(copy, row, copy.changeCount++, value);
            state.changeRing.recordChange(copy, change);
            effectHash = ChangeHashes.extendHash(effectHash, Objects.requireNonNull(change.checksum()));
            copy.changeByteCount += change.rowBytes();
            copy.lastChange = state.history.getCurrentEntry();
            state.markCheckpointChanged();
        }
        state.env.tracer().onRowChange(state.shard, row.chunk());
    }
}
