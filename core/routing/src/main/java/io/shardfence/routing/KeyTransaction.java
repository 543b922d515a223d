package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Transaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes of one key that take effect in order and at one instant.
 *
 * <p>The shard gets only the writes that decide the final row, and returns the row as it was before them. The result of every
 * step follows from that row, so a write record needs no list of results. See journal/decisions/watch.md.
 *
 * @param watch the value of an {@code OPERATION_KIND_WATCH} of the key, or null to run in any case
 */
public record KeyTransaction(
        ByteString key, List<Step> steps, @Nullable ByteString watch) {
    /** The result of a transaction whose key may have been written since its watch. It was not applied, and never will be. */
    public static final DataResult WATCH_FAILED =
            DataResult.createFailure(Status.UNAVAILABLE, "the key may have been written since it was watched");

    /** The result of an applied transaction whose row existed, if the only reply with that row's value was lost. */
    public static final DataResult VALUE_LOST = DataResult.createFailure(
            Status.UNKNOWN, "the write has run, but its reply with the previous value was lost");

    private static final DataResult FOUND = new DataResult(Status.OK, ByteString.EMPTY, "");
    private static final DataResult NOT_FOUND = new DataResult(Status.NO_MATCH, ByteString.EMPTY, "");

    /** If {@code returnsValue}, the step's result is that of a GET just before it. A GET always returns its value. */
    public record Step(OperationKind kind, ByteString value, boolean returnsValue) {
        public Step(OperationKind kind, ByteString value) {
            this(kind, value, kind == OperationKind.OPERATION_KIND_GET);
        }

        public boolean isWrite() {
            return !Transactions.isRead(kind);
        }

        private boolean matchesRow(boolean exists) {
            return kind == OperationKind.OPERATION_KIND_SET
                    || exists != (kind == OperationKind.OPERATION_KIND_SET_IF_ABSENT);
        }
    }

    /** Returns the {@code value} of the operation. */
    public ByteString encodeValue() {
        Transaction.Builder transaction = Transaction.newBuilder().setReturnsValue(needsPreviousValue());
        if (watch != null) {
            transaction.setWatchTime(watch.asReadOnlyByteBuffer().getLong());
        }
        Step ifPresent = findLastWrite(true);
        Step ifAbsent = findLastWrite(false);
        if (ifPresent != null && ifPresent.kind() == OperationKind.OPERATION_KIND_DELETE) {
            transaction.addSteps(createWrite(OperationKind.OPERATION_KIND_DELETE, ByteString.EMPTY));
        } else if (ifPresent != null && ifPresent.equals(ifAbsent)) {
            transaction.addSteps(createWrite(OperationKind.OPERATION_KIND_SET, ifPresent.value()));
        } else {
            // After a SET or a DELETE both cases have the same row, so all writes are conditional here.
            if (ifPresent != null) {
                transaction.addSteps(createWrite(OperationKind.OPERATION_KIND_SET_IF_PRESENT, ifPresent.value()));
            }
            if (ifAbsent != null) {
                transaction.addSteps(createWrite(OperationKind.OPERATION_KIND_SET_IF_ABSENT, ifAbsent.value()));
            }
        }
        return transaction.build().toByteString();
    }

    /** Returns the size of the longest value of a step. */
    public int getMaxValueBytes() {
        int maxBytes = 0;
        for (Step step : steps) {
            maxBytes = Math.max(maxBytes, step.value().size());
        }
        return maxBytes;
    }

    /** Returns whether a step may return the value that the row had before the transaction. */
    public boolean needsPreviousValue() {
        for (Step step : steps) {
            if (step.returnsValue()) {
                return true;
            } else if (step.isWrite() && step.matchesRow(true)) {
                return false;
            }
        }
        return false;
    }

    /** Returns the result that each step would have had as an operation of its own, given that of the whole operation. */
    public List<DataResult> getStepResults(DataResult result) {
        if (result.isFailure() && !result.equals(VALUE_LOST)) {
            return steps.stream().map(step -> adaptResult(step, result)).toList();
        }
        List<DataResult> results = new ArrayList<>(steps.size());
        DataResult row = result;
        for (Step step : steps) {
            boolean matches = step.matchesRow(row.status() != Status.NO_MATCH);
            results.add(!step.returnsValue() ? matches ? FOUND : NOT_FOUND : adaptResult(step, row));
            if (matches && step.isWrite()) {
                row = step.kind() == OperationKind.OPERATION_KIND_DELETE
                        ? NOT_FOUND
                        : new DataResult(Status.OK, step.value(), "");
            }
        }
        return results;
    }

    /** Only a write can be UNKNOWN. */
    private static DataResult adaptResult(Step step, DataResult result) {
        return result.status() == Status.UNKNOWN && !step.isWrite()
                ? DataResult.createFailure(Status.UNAVAILABLE, "the read ran together with a write: " + result.reason())
                : result;
    }

    /** Returns the step that leaves the final row, or null if the row stays as it is. */
    private @Nullable Step findLastWrite(boolean existedBefore) {
        Step lastWrite = null;
        boolean exists = existedBefore;
        for (Step step : steps) {
            if (step.isWrite() && step.matchesRow(exists)) {
                lastWrite = step;
                exists = step.kind() != OperationKind.OPERATION_KIND_DELETE;
            }
        }
        return lastWrite;
    }

    private Operation createWrite(OperationKind kind, ByteString value) {
        return Operation.newBuilder()
                .setKind(kind)
                .setKey(key)
                .setValue(value)
                .setChecksum(RowChecksums.computeChecksum(key, value))
                .build();
    }
}
