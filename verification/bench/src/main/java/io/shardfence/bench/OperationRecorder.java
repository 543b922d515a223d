package io.shardfence.bench;

import com.google.protobuf.ByteString;
import io.shardfence.checker.History;
import io.shardfence.checker.OperationLog;
import io.shardfence.checker.OperationResult;
import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.recording.Observations;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Sends reads and writes with unique values, and records them in the history. */
final class OperationRecorder {
    private final OperationLog log;
    private final ValueCodec values;
    private final AtomicLong lastValueId = new AtomicLong(ValueCodec.PRELOADED_VALUE_ID);
    /** The preloaded rows whose first value is in the history. */
    private final BitSet trackedRows = new BitSet();

    OperationRecorder(History history, ValueCodec values) {
        this.log = history.getOperations();
        this.values = values;
    }

    void sendOperation(DataConnection connection, OperationType type, int key, Consumer<DataResult> callback) {
        if (values.keys().isRow(key)) {
            trackRow(key);
        }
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

    /** Reads a preloaded row that the run has not used. Only a wrong result is recorded, for the checker to report. */
    void verifyUnusedRow(DataConnection connection, int row, Consumer<DataResult> callback) {
        long invokeNs = RunClock.getNowNs();
        connection.executeOperation(
                OperationKind.OPERATION_KIND_GET, values.keys().encodeKey(row), ByteString.EMPTY, result -> {
                    long readValue = values.decodeValue(row, result.value());
                    if (!result.isFailure() && readValue != ValueCodec.PRELOADED_VALUE_ID) {
                        trackRow(row);
                        log.recordCompletion(
                                log.recordInvocation(OperationType.FINAL_GET, row, 0, invokeNs),
                                Observations.toOperationResult(result),
                                readValue,
                                RunClock.getNowNs());
                    }
                    callback.accept(result);
                });
    }

    /** Puts every preloaded row into the history, as the check of a snapshot needs. */
    void trackAllRows() {
        for (int row = 0; values.keys().isRow(row); row++) {
            trackRow(row);
        }
    }

    /** Records the row's first value as written at time 0. */
    private synchronized void trackRow(int row) {
        if (!trackedRows.get(row)) {
            trackedRows.set(row);
            int index = log.recordInvocation(OperationType.SET, row, ValueCodec.PRELOADED_VALUE_ID, 0);
            log.recordCompletion(index, OperationResult.OK, 0, 1);
        }
    }
}
