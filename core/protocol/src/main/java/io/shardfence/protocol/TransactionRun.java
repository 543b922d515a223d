package io.shardfence.protocol;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.Step;
import io.shardfence.protocol.wire.StepOutcome;
import io.shardfence.protocol.wire.StepResult;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.protocol.wire.TransactionResult;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The result of a transaction and the rows that it leaves. Computing them changes nothing, so a shard can still refuse the
 * transaction as a whole. Every replica must compute the same from the same rows.
 */
public final class TransactionRun {
    private final Function<ByteString, @Nullable Row> rowLookup;
    private final TransactionResult.Builder result = TransactionResult.newBuilder();
    private final Map<ByteString, @Nullable Row> changedRows = new LinkedHashMap<>();
    private final Map<ByteString, @Nullable Row> groupRows = new LinkedHashMap<>();
    private long returnedBytes;

    /**
     * {@code rowLookup} returns a row from before the transaction, or null if it is absent. It is called only for steps with
     * {@link Steps#needsRow}, and may leave out the value unless a step of that key has {@link Steps#needsValue}.
     */
    public TransactionRun(Transaction transaction, Function<ByteString, @Nullable Row> rowLookup) {
        this.rowLookup = rowLookup;
        boolean groupMatches = true;
        for (int index = 0; index < transaction.getStepsCount(); index++) {
            Step step = transaction.getSteps(index);
            if (!step.getJoinsPrevious()) {
                endGroup(groupMatches);
                groupMatches = true;
            }
            groupMatches = groupMatches && runStep(index, step);
        }
        endGroup(groupMatches);
    }

    /** Returns the final row of each written key, which is null after a delete. */
    public Map<ByteString, @Nullable Row> getChangedRows() {
        return changedRows;
    }

    /** Returns the size of {@link #encodeResult}, or a lower bound if that is above every limit. */
    public long getResultBytes() {
        return returnedBytes > Limits.MAX_MESSAGE_BYTES
                ? returnedBytes
                : result.build().getSerializedSize();
    }

    /** Returns the size of the values in the result. */
    public long getReturnedBytes() {
        return returnedBytes;
    }

    public ByteString encodeResult() {
        return result.build().toByteString();
    }

    private void endGroup(boolean matches) {
        if (matches) {
            changedRows.putAll(groupRows);
        }
        groupRows.clear();
    }

    private boolean runStep(int index, Step step) {
        Row row = Steps.needsRow(step) ? findRow(step.getKey()) : null;
        StepResult.Builder stepResult = StepResult.newBuilder().setIndex(index);
        if (row != null && step.getReturnsValue()) {
            setValue(stepResult, row);
        }
        if (!matchesRow(step, row)) {
            stepResult.setOutcome(StepOutcome.STEP_OUTCOME_NO_MATCH);
        } else if (step.hasIncrement()) {
            incrementRow(step, row, stepResult);
        } else if (step.getKind() == OperationKind.OPERATION_KIND_DELETE) {
            groupRows.put(step.getKey(), null);
        } else if (Steps.isWrite(step)) {
            groupRows.put(
                    step.getKey(),
                    Row.newBuilder()
                            .setKey(step.getKey())
                            .setValue(step.getValue())
                            .setChecksum(step.getChecksum())
                            .build());
        }
        boolean matches = stepResult.getOutcome() == StepOutcome.STEP_OUTCOME_MATCH;
        if (!matches || stepResult.hasValue()) {
            result.addSteps(stepResult);
        }
        return matches;
    }

    private @Nullable Row findRow(ByteString key) {
        if (groupRows.containsKey(key)) {
            return groupRows.get(key);
        }
        return changedRows.containsKey(key) ? changedRows.get(key) : rowLookup.apply(key);
    }

    private static boolean matchesRow(Step step, @Nullable Row row) {
        if (step.hasExpectedValue() && (row == null || !row.getValue().equals(step.getExpectedValue()))) {
            return false;
        }
        return step.getKind() == OperationKind.OPERATION_KIND_SET
                || (row == null) == (step.getKind() == OperationKind.OPERATION_KIND_SET_IF_ABSENT);
    }

    private void incrementRow(Step step, @Nullable Row row, StepResult.Builder stepResult) {
        OptionalLong previous = row == null ? OptionalLong.of(0) : Counters.parseCounter(row.getValue());
        if (previous.isEmpty()) {
            stepResult.setOutcome(StepOutcome.STEP_OUTCOME_NOT_AN_INTEGER);
            return;
        }
        try {
            long sum = Math.addExact(previous.getAsLong(), step.getIncrement());
            Row counter = RowChecksums.createRow(step.getKey(), ByteString.copyFromUtf8(Long.toString(sum)));
            groupRows.put(step.getKey(), counter);
            setValue(stepResult, counter);
        } catch (ArithmeticException overflow) {
            stepResult.setOutcome(StepOutcome.STEP_OUTCOME_OVERFLOW);
        }
    }

    private void setValue(StepResult.Builder stepResult, Row row) {
        returnedBytes += row.getValue().size();
        stepResult.setValue(row.getValue()).setChecksum(row.getChecksum());
    }
}
