package io.shardfence.server.resp;

import io.shardfence.client.DataResult;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Step;
import io.shardfence.routing.TagTransaction;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A command on rows, as the steps that it runs by itself or as a part of a transaction.
 *
 * @param replyFactory gets one result for each step, none of which is a failure
 */
record RowCommand(List<Step> steps, Function<List<DataResult>, Reply> replyFactory) implements ParsedCommand {
    Reply createReply(List<DataResult> results) {
        for (DataResult result : results) {
            if (result.isFailure()) {
                return Reply.createError(result);
            }
        }
        return replyFactory.apply(results);
    }

    boolean hasPosition(long position) {
        return steps.stream().allMatch(step -> Positions.hashKey(step.getKey()) == position);
    }

    private boolean hasOnePosition() {
        return hasPosition(Positions.hashKey(steps.get(0).getKey()));
    }

    @Override
    public Execution createExecution() {
        OperationKind kind = steps.get(0).getKind();
        if (steps.size() == 1) {
            return (window, onReply) -> {
                window.addOperation(steps.get(0), result -> onReply.accept(createReply(List.of(result))));
                return true;
            };
        }
        return switch (kind) {
            case OPERATION_KIND_EXISTS -> new MultiKeyExecution(this);
            case OPERATION_KIND_GET -> hasOnePosition() ? this::startTransaction : new MultiKeyExecution(this);
            case OPERATION_KIND_DELETE ->
                steps.size() <= Limits.MAX_STEP_COUNT && hasOnePosition()
                        ? this::startTransaction
                        : new MultiKeyExecution(this);
            default -> hasOnePosition() ? this::startTransaction : Execution.createImmediate(DataCommands.CROSS_SLOT);
        };
    }

    private boolean startTransaction(OperationWindow window, Consumer<Reply> onReply) {
        TagTransaction transaction = new TagTransaction(steps);
        window.addTransaction(transaction, result -> onReply.accept(createReply(transaction.getStepResults(result))));
        return true;
    }
}
