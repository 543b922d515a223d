package io.shardfence.server.resp;

import io.shardfence.client.DataResult;
import io.shardfence.protocol.Steps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** MGET, EXISTS or DEL, as one operation per key. A failure on any key fails the command. */
final class MultiKeyExecution implements Execution {
    static final int MAX_REPLY_BYTES = 64 << 20;
    static final DataResult REPLY_TOO_LARGE = DataResult.createFailure(
            DataResult.Status.INVALID,
            "the values exceed the reply limit of " + MAX_REPLY_BYTES + " bytes; ask for fewer keys");

    private final RowCommand command;
    private final List<DataResult> results;
    private int startedCount;
    private int finishedCount;
    private int matchCount;
    private long valueBytes;
    private @Nullable DataResult failure;

    MultiKeyExecution(RowCommand command) {
        this.command = command;
        this.results = new ArrayList<>(Collections.nCopies(command.steps().size(), REPLY_TOO_LARGE));
    }

    @Override
    public boolean startOperations(OperationWindow window, Consumer<Reply> onReply) {
        while (!isFullyStarted() && window.hasCapacity()) {
            int index = startedCount++;
            window.addOperation(command.steps().get(index), result -> {
                recordResult(index, result);
                window.getMemory().bytes.addBytes(result.value().size());
                if (isFullyStarted() && finishedCount == startedCount) {
                    onReply.accept(createReply());
                    window.getMemory().bytes.addBytes(-valueBytes);
                }
            });
        }
        return isFullyStarted();
    }

    private boolean isFullyStarted() {
        return startedCount == results.size() || failure != null;
    }

    private void recordResult(int index, DataResult result) {
        finishedCount++;
        valueBytes += result.value().size();
        if (result.status() == DataResult.Status.OK) {
            matchCount++;
        }
        if (result.status() == DataResult.Status.UNKNOWN || (result.isFailure() && failure == null)) {
            failure = result;
        } else if (valueBytes > MAX_REPLY_BYTES) {
            failure = REPLY_TOO_LARGE;
        } else {
            results.set(index, result);
        }
    }

    private Reply createReply() {
        if (failure == null) {
            return command.createReply(results);
        } else if (Steps.isWrite(command.steps().get(0)) && matchCount > 0) {
            // Any other error would promise that nothing was deleted.
            return Reply.createError("UNKNOWN at least " + matchCount + " of " + results.size() + " keys were deleted: "
                    + failure.reason());
        }
        return Reply.createError(failure);
    }
}
