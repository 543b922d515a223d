package io.shardfence.shard.state;

import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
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

    /** Returns UNAVAILABLE, with nothing changed, if the chunk is frozen or not owned. */
    public ResultCode applyWrite(Operation write) {
        RowAddress row = RowAddress.locate(write.getKey(), state.getSpace());
        Extent extent = state.ownership.findOwnedExtent(row.chunk());
        if (extent == null) {
            return ResultCode.RESULT_CODE_UNAVAILABLE;
        }
        Copy copy = state.copies.findByChunk(row.chunk());
        if (copy != null && state.getAccess(row.chunk()) != Access.SERVE && state.rules.checksFreezeInLogOrder()) {
            state.env.tracer().hitProbe(ShardProbe.WRITE_MEETS_FREEZE_IN_LOG);
            return ResultCode.RESULT_CODE_UNAVAILABLE;
        }
        if (!state.isCurrentRestoreToken(write.getRestoreToken())) {
            return ResultCode.RESULT_CODE_RESTORE_FENCE;
        }
        if (write.getMapVersion() < extent.mapVersion()) {
            state.env.tracer().hitProbe(ShardProbe.STALE_MAP_VERSION_REFUSED);
            return ResultCode.RESULT_CODE_STALE_MAP_VERSION;
        }
        ResultCode code = state.writeRecords.findResult(write, extent.mapVersion());
        if (code == null) {
            code = isBulkLoad(write) ? BulkLoad.insertRows(state, write) : changeRow(write, row, extent, copy);
            state.writeRecords.add(write, row.chunk(), code);
        } else if (code != ResultCode.RESULT_CODE_STALE_EPOCH) {
            state.env.tracer().hitProbe(ShardProbe.DUPLICATE_WRITE_SUPPRESSED);
        }
        state.writeRecords.enforceLimits();
        return code;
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
            copy.changeByteCount += state.changedKeys.recordChange(copy, row, copy.changeCount++, value);
            copy.lastChange = state.history.recordEntry();
            state.markCheckpointChanged();
        }
        state.env.tracer().onRowChange(state.shard, row.chunk());
        return ResultCode.RESULT_CODE_OK;
    }
}
