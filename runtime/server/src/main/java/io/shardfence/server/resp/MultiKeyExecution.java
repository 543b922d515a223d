package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.KeyTransaction.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** MGET, EXISTS or DEL, as one operation per key. A failure on any key fails the command. */
final class MultiKeyExecution implements RowCommand {
    static final int MAX_REPLY_BYTES = 64 << 20;

    private final OperationKind kind;
    private final List<ByteString> keys;
    private final List<Reply> values;
    private int startedCount;
    private int finishedCount;
    private int matchCount;
    private long valueBytes;
    private @Nullable DataResult failure;

    MultiKeyExecution(OperationKind kind, List<ByteString> keys) {
        this.kind = kind;
        this.keys = keys;
        this.values = new ArrayList<>(Collections.nCopies(keys.size(), Reply.NULL));
    }

    @Override
    public boolean startOperations(OperationWindow window, Consumer<Reply> onReply) {
        while (!isFullyStarted() && window.hasCapacity()) {
            int index = startedCount++;
            window.addOperation(keys.get(index), getStep(), result -> {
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

    @Override
    public List<ByteString> getKeys() {
        return keys;
    }

    @Override
    public Step getStep() {
        return new Step(kind, ByteString.EMPTY);
    }

    @Override
    public Reply createReply(List<DataResult> results) {
        for (int index = 0; index < results.size(); index++) {
            recordResult(index, results.get(index));
        }
        return createReply();
    }

    private boolean isFullyStarted() {
        return startedCount == keys.size() || failure != null;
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
            String reason = "the values exceed the reply limit of " + MAX_REPLY_BYTES + " bytes; ask for fewer keys";
            failure = new DataResult(DataResult.Status.INVALID, ByteString.EMPTY, reason);
        } else {
            values.set(index, DataCommands.createValueReply(result));
        }
    }

    private Reply createReply() {
        if (failure == null) {
            return kind == OperationKind.OPERATION_KIND_GET
                    ? Reply.createArray(values)
                    : Reply.createInteger(matchCount);
        } else if (kind == OperationKind.OPERATION_KIND_DELETE && matchCount > 0) {
            // Any other error would promise that nothing was deleted.
            return Reply.createError("UNKNOWN at least " + matchCount + " of " + keys.size() + " keys were deleted: "
                    + failure.reason());
        }
        return Reply.createError(failure);
    }
}
