package io.shardfence.protocol;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Step;
import java.util.List;
import java.util.stream.IntStream;

/** Creates and classifies the steps of a transaction. */
public final class Steps {
    private Steps() {}

    /** Returns a builder for a step that acts as an operation of {@code kind} does. */
    public static Step.Builder beginStep(OperationKind kind, ByteString key, ByteString value) {
        return Step.newBuilder()
                .setKind(kind)
                .setKey(key)
                .setValue(value)
                .setReturnsValue(kind == OperationKind.OPERATION_KIND_GET);
    }

    public static Step createStep(OperationKind kind, ByteString key) {
        return beginStep(kind, key, ByteString.EMPTY).build();
    }

    public static Step createIncrement(ByteString key, long increment) {
        return beginStep(OperationKind.OPERATION_KIND_SET, key, ByteString.EMPTY)
                .setIncrement(increment)
                .build();
    }

    /** Returns {@code steps} as one group, which has no effect unless all of them match. */
    public static List<Step> joinSteps(List<Step> steps) {
        return IntStream.range(0, steps.size())
                .mapToObj(index ->
                        steps.get(index).toBuilder().setJoinsPrevious(index > 0).build())
                .toList();
    }

    /** Returns two steps that delete the row of {@code key} and always match, although a DELETE matches only a row that exists. */
    public static List<Step> createUnconditionalDelete(ByteString key) {
        return List.of(
                createStep(OperationKind.OPERATION_KIND_SET, key),
                createStep(OperationKind.OPERATION_KIND_DELETE, key));
    }

    /** Returns whether the step at {@code index} is the first of a {@link #createUnconditionalDelete} within a group. */
    static boolean beginsUnconditionalDelete(List<Step> steps, int index) {
        Step step = steps.get(index);
        Step next = index + 1 < steps.size() ? steps.get(index + 1) : Step.getDefaultInstance();
        return next.getKind() == OperationKind.OPERATION_KIND_DELETE
                && next.getJoinsPrevious()
                && !needsRow(step)
                && step.getValue().isEmpty()
                && step.getKey().equals(next.getKey());
    }

    public static boolean isWrite(Step step) {
        return !Transactions.isRead(step.getKind());
    }

    /** Returns whether the effect or the result of {@code step} depends on the value of its row. */
    public static boolean needsValue(Step step) {
        return step.getReturnsValue() || step.hasExpectedValue() || step.hasIncrement();
    }

    /** Returns whether {@code step} depends on its row at all. */
    public static boolean needsRow(Step step) {
        return step.getKind() != OperationKind.OPERATION_KIND_SET || needsValue(step);
    }

    /** Returns whether {@code step} leaves the same row whatever was there before, and returns no value. */
    public static boolean isUnconditional(Step step) {
        return (step.getKind() == OperationKind.OPERATION_KIND_SET
                        || step.getKind() == OperationKind.OPERATION_KIND_DELETE)
                && !needsValue(step)
                && !step.getJoinsPrevious();
    }

    static boolean isValid(Step step) {
        return switch (step.getKind()) {
            case OPERATION_KIND_SET -> true;
            case OPERATION_KIND_GET,
                    OPERATION_KIND_EXISTS,
                    OPERATION_KIND_SET_IF_ABSENT,
                    OPERATION_KIND_SET_IF_PRESENT,
                    OPERATION_KIND_DELETE -> !step.hasIncrement();
            default -> false;
        };
    }
}
