package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.wire.KeyWatch;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Step;
import io.shardfence.protocol.wire.StepResult;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.protocol.wire.TransactionResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads and writes of keys that share a {@code {tag}}, which take effect in order and at one instant. It must have a step or a
 * watch. See journal/decisions/tag-transactions.md.
 */
public record TagTransaction(List<Step> steps, List<KeyWatch> watches) {
    /** The result of a transaction of which a key may have been written since its watch. It was not applied, and never will be. */
    public static final DataResult WATCH_FAILED =
            DataResult.createFailure(Status.UNAVAILABLE, "a key may have been written since it was watched");

    /** The result of an applied transaction whose reply was lost, if its shard has dropped the values in it since. */
    public static final DataResult VALUE_LOST = DataResult.createFailure(
            Status.UNKNOWN, "the write has run, but its reply with the previous value was lost");

    /** The result of a transaction that was not applied, because of {@link Transactions#getMaxResultBytes}. */
    public static final DataResult RESULT_TOO_LARGE = DataResult.createFailure(
            Status.INVALID,
            "the returned values exceed the limit of 1 MiB for a transaction, or 4 MiB for a read of one {tag}");

    private static final DataResult MATCH = new DataResult(Status.OK, ByteString.EMPTY, "");
    private static final DataResult NO_MATCH = new DataResult(Status.NO_MATCH, ByteString.EMPTY, "");
    private static final DataResult NOT_AN_INTEGER =
            DataResult.createFailure(Status.INVALID, "value is not an integer or out of range");
    private static final DataResult OVERFLOW =
            DataResult.createFailure(Status.INVALID, "increment or decrement would overflow");

    public TagTransaction(List<Step> steps) {
        this(steps, List.of());
    }

    /** {@code result} is that of an {@code OPERATION_KIND_WATCH} of a key with the position of {@code key}. */
    public static KeyWatch createWatch(ByteString key, DataResult result) {
        return KeyWatch.newBuilder()
                .setKey(key)
                .setTime(result.value().asReadOnlyByteBuffer().getLong())
                .build();
    }

    public OperationKind getKind() {
        return watches.isEmpty() && steps.stream().allMatch(step -> step.getKind() == OperationKind.OPERATION_KIND_GET)
                ? OperationKind.OPERATION_KIND_READ_TRANSACTION
                : OperationKind.OPERATION_KIND_TRANSACTION;
    }

    /** Returns the {@code key} of the operation. */
    public ByteString getFirstKey() {
        return steps.isEmpty() ? watches.get(0).getKey() : steps.get(0).getKey();
    }

    /** Returns the distinct keys of the steps and watches. */
    public List<ByteString> listKeys() {
        return steps.size() + watches.size() == 1
                ? List.of(getFirstKey())
                : Stream.concat(
                                steps.stream().map(Step::getKey),
                                watches.stream().map(KeyWatch::getKey))
                        .distinct()
                        .toList();
    }

    /** Returns the {@code value} of the operation. */
    public ByteString encodeValue() {
        Transaction.Builder transaction = Transaction.newBuilder().addAllWatches(watches);
        for (Step step : steps) {
            transaction.addSteps(
                    Steps.isWrite(step)
                            ? step.toBuilder()
                                    .setChecksum(RowChecksums.computeChecksum(step.getKey(), step.getValue()))
                                    .build()
                            : step);
        }
        return transaction.build().toByteString();
    }

    /** Returns whether a step returns a stored value, whose size is unknown. */
    public boolean returnsValue() {
        for (Step step : steps) {
            if (step.getReturnsValue()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the size of the values that the steps carry. */
    public int getValueBytes() {
        int byteCount = 0;
        for (Step step : steps) {
            byteCount += step.getValue().size() + step.getExpectedValue().size();
        }
        return byteCount;
    }

    /** See {@link Transactions#isFullyWatched}. */
    public boolean isFullyWatched() {
        return !watches.isEmpty()
                && Transactions.isFullyWatched(Transaction.newBuilder()
                        .addAllSteps(steps)
                        .addAllWatches(watches)
                        .build());
    }

    /**
     * Returns the result of each step, given that of the operation. A step that returns a value has the result of a GET, and an
     * increment has its sum. A group had no effect if one of its steps did not match, and its later steps then report a match.
     */
    public List<DataResult> getStepResults(DataResult result) {
        if (result.isFailure()) {
            return steps.stream().map(step -> adaptFailure(step, result)).toList();
        }
        List<DataResult> results = new ArrayList<>(steps.size());
        steps.forEach(step -> results.add(step.getReturnsValue() ? NO_MATCH : MATCH));
        for (StepResult step :
                Protos.parseAliased(TransactionResult.parser(), result.value()).getStepsList()) {
            results.set(step.getIndex(), convertResult(step));
        }
        return results;
    }

    private static DataResult convertResult(StepResult step) {
        return switch (step.getOutcome()) {
            case STEP_OUTCOME_NOT_AN_INTEGER -> NOT_AN_INTEGER;
            case STEP_OUTCOME_OVERFLOW -> OVERFLOW;
            default -> step.hasValue() ? new DataResult(Status.OK, step.getValue(), "") : NO_MATCH;
        };
    }

    /** Only a write can be UNKNOWN. */
    private static DataResult adaptFailure(Step step, DataResult failure) {
        return failure.status() == Status.UNKNOWN && !Steps.isWrite(step)
                ? DataResult.createFailure(
                        Status.UNAVAILABLE, "the read ran together with a write: " + failure.reason())
                : failure;
    }
}
