package io.shardfence.api.data;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes to keys of one {@code {tag}}, for {@link ShardfenceClient#write}. They take effect in order and at one instant, and only if
 * the conditions of all of them hold. It copies the arrays that it is given, and is not thread-safe.
 */
public final class WriteBatch {
    private final List<Step> steps = new ArrayList<>();

    public WriteBatch set(byte[] key, byte[] value) {
        return addStep(beginStep(OperationKind.OPERATION_KIND_SET, key, value));
    }

    public WriteBatch setIfAbsent(byte[] key, byte[] value) {
        return addStep(beginStep(OperationKind.OPERATION_KIND_SET_IF_ABSENT, key, value));
    }

    public WriteBatch setIfPresent(byte[] key, byte[] value) {
        return addStep(beginStep(OperationKind.OPERATION_KIND_SET_IF_PRESENT, key, value));
    }

    public WriteBatch setIfEqual(byte[] key, byte[] expectedValue, byte[] value) {
        return addStep(beginStep(OperationKind.OPERATION_KIND_SET, key, value)
                .setExpectedValue(ByteString.copyFrom(expectedValue)));
    }

    /** Has no condition: the row may be absent. */
    public WriteBatch delete(byte[] key) {
        steps.addAll(Steps.createUnconditionalDelete(ByteString.copyFrom(key)));
        return this;
    }

    public WriteBatch deleteIfEqual(byte[] key, byte[] expectedValue) {
        return addStep(beginStep(OperationKind.OPERATION_KIND_DELETE, key, new byte[0])
                .setExpectedValue(ByteString.copyFrom(expectedValue)));
    }

    /** See {@link ShardfenceClient#increment}. If it fails, the batch has no effect. */
    public WriteBatch increment(byte[] key, long increment) {
        return addStep(Steps.createIncrement(ByteString.copyFrom(key), increment).toBuilder());
    }

    List<Step> listSteps() {
        return Steps.joinSteps(steps);
    }

    private WriteBatch addStep(Step.Builder step) {
        steps.add(step.build());
        return this;
    }

    private static Step.Builder beginStep(OperationKind kind, byte[] key, byte[] value) {
        return Steps.beginStep(kind, ByteString.copyFrom(key), ByteString.copyFrom(value));
    }
}
