package io.shardfence.server.resp;

import io.shardfence.client.DataResult;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Step;
import io.shardfence.protocol.wire.StepResult;
import io.shardfence.protocol.wire.TransactionResult;
import io.shardfence.routing.TagTransaction;
import java.util.List;
import java.util.function.Consumer;

/**
 * An MGET within one {@code {tag}} whose values exceed what a shard returns at once. It reads them in parts under a watch, so the
 * result is still that of one instant, or else an error.
 */
final class LargeRead {
    private static final DataResult KEY_WRITTEN = DataResult.createFailure(
            DataResult.Status.UNAVAILABLE,
            "a key may have been written while more than 4 MiB of its {tag} were read; retry, or ask for fewer keys");

    private final List<Step> steps;
    private final ConnectionMemory memory;
    private final Runner runner;
    private final Consumer<DataResult> callback;
    private final TransactionResult.Builder results = TransactionResult.newBuilder();
    private DataResult watch = KEY_WRITTEN;
    private int partStepCount;
    private long heldBytes;

    interface Runner {
        void runOperation(OperationKind kind, TagTransaction work, Consumer<DataResult> callback);
    }

    /** {@code callback} gets the result that one transaction of {@code steps} would have. */
    LargeRead(List<Step> steps, ConnectionMemory memory, Runner runner, Consumer<DataResult> callback) {
        this.steps = steps;
        this.memory = memory;
        this.runner = runner;
        this.callback = callback;
        partStepCount = (steps.size() + 1) / 2;
    }

    void start() {
        Step step = Steps.createStep(
                OperationKind.OPERATION_KIND_WATCH, steps.get(0).getKey());
        runner.runOperation(step.getKind(), new TagTransaction(List.of(step)), result -> {
            watch = result;
            continueUnlessFailed(result, () -> readPart(0));
        });
    }

    private void readPart(int startIndex) {
        if (heldBytes > MultiKeyExecution.MAX_REPLY_BYTES) {
            finishRead(MultiKeyExecution.REPLY_TOO_LARGE);
            return;
        } else if (startIndex == steps.size()) {
            checkWatch(0);
            return;
        }
        int endIndex = Math.min(steps.size(), startIndex + partStepCount);
        TagTransaction part = new TagTransaction(steps.subList(startIndex, endIndex));
        runner.runOperation(part.getKind(), part, result -> {
            if (result.equals(TagTransaction.RESULT_TOO_LARGE)) {
                partStepCount = (endIndex - startIndex + 1) / 2;
                readPart(startIndex);
                return;
            }
            continueUnlessFailed(result, () -> {
                for (StepResult step : Protos.parseAliased(TransactionResult.parser(), result.value())
                        .getStepsList()) {
                    results.addSteps(step.toBuilder().setIndex(startIndex + step.getIndex()));
                    heldBytes += step.getValue().size();
                    memory.bytes.addBytes(step.getValue().size());
                }
                readPart(endIndex);
            });
        });
    }

    private void checkWatch(int startIndex) {
        if (startIndex == steps.size()) {
            finishRead(new DataResult(DataResult.Status.OK, results.build().toByteString(), ""));
            return;
        }
        int endIndex = Math.min(steps.size(), startIndex + Limits.MAX_STEP_COUNT);
        TagTransaction check = new TagTransaction(
                List.of(),
                steps.subList(startIndex, endIndex).stream()
                        .map(step -> TagTransaction.createWatch(step.getKey(), watch))
                        .toList());
        runner.runOperation(check.getKind(), check, result -> continueUnlessFailed(result, () -> checkWatch(endIndex)));
    }

    private void continueUnlessFailed(DataResult result, Runnable continuation) {
        if (result.isFailure()) {
            finishRead(result.equals(TagTransaction.WATCH_FAILED) ? KEY_WRITTEN : result);
        } else {
            continuation.run();
        }
    }

    private void finishRead(DataResult result) {
        callback.accept(result);
        memory.bytes.addBytes(-heldBytes);
    }
}
