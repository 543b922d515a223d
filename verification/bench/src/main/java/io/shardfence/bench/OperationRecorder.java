package io.shardfence.bench;

import com.google.protobuf.ByteString;
import io.shardfence.checker.History;
import io.shardfence.checker.OperationLog;
import io.shardfence.checker.OperationType;
import io.shardfence.recording.Observations;
import io.shardfence.routing.DataResult;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Sends reads and writes with unique values, and records them in the history. */
final class OperationRecorder {
    private final OperationLog log;
    private final ValueCodec values;
    private final AtomicLong lastValueId = new AtomicLong();

    OperationRecorder(History history, ValueCodec values) {
        this.log = history.getOperations();
        this.values = values;
    }

    void sendOperation(DataConnection connection, OperationType type, int key, Consumer<DataResult> callback) {
        long valueId = type.isSet() ? lastValueId.incrementAndGet() : 0;
        ByteString value = type.isSet() ? values.encodeValue(key, valueId) : ByteString.EMPTY;
        int index = log.recordInvocation(type, key, valueId, RunClock.getNowNs());
        connection.executeOperation(
                Observations.toOperationKind(type), values.keys().encodeKey(key), value, result -> {
                    long readValue = type.isGet() ? values.decodeValue(key, result.value()) : 0;
                    log.recordCompletion(index, Observations.toOperationResult(result), readValue, RunClock.getNowNs());
                    callback.accept(result);
                });
    }
}
