package io.shardfence.simulator.workload;

import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationLog;
import io.shardfence.checker.OperationResult;
import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.recording.Observations;
import io.shardfence.routing.KeyTransaction;
import io.shardfence.routing.KeyTransaction.Step;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.Violation;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs SET GET, and WATCH, GET and a transaction. Each write is recorded with the value that it must have replaced. */
final class TransactionWorkload {
    private static final List<OperationType> SET_TYPES =
            List.of(OperationType.SET, OperationType.SET_IF_ABSENT, OperationType.SET_IF_PRESENT);

    private final Recorder recorder;
    private final OperationLog log;
    private final RandomGenerator random;
    private final BooleanSupplier isStopped;

    TransactionWorkload(Recorder recorder, RandomGenerator random, BooleanSupplier isStopped) {
        this.recorder = recorder;
        this.log = recorder.getHistory().getOperations();
        this.random = random;
        this.isStopped = isStopped;
    }

    void startTransaction(SimulatedClient client, int key, long timeoutMs) {
        if (random.nextBoolean()) {
            runSetGet(client, key, timeoutMs);
            return;
        }
        client.client()
                .execute(
                        OperationKind.OPERATION_KIND_WATCH,
                        KeySpace.encodeKey(key),
                        ByteString.EMPTY,
                        timeoutMs,
                        watch -> {
                            if (!watch.isFailure() && !isStopped.getAsBoolean()) {
                                readAndWrite(client, key, watch.value(), timeoutMs);
                            }
                        });
    }

    /** The delay before the write stands for any delay of its command on the way to the router. */
    private void readAndWrite(SimulatedClient client, int key, ByteString watch, long timeoutMs) {
        recorder.executeOperation(
                client,
                OperationType.GET,
                key,
                timeoutMs,
                read -> client.process().scheduleUs(Draws.drawLogUniform(random, 10, 3_000_000), () -> {
                    if (!read.isFailure() && !isStopped.getAsBoolean()) {
                        runWatchedSet(client, key, watch, decodeValue(read), timeoutMs);
                    }
                }));
    }

    private void runWatchedSet(SimulatedClient client, int key, ByteString watch, long readValue, long timeoutMs) {
        long valueId = recorder.createValueId();
        int index = log.recordInvocation(OperationType.SET, key, valueId, recorder.readClockNs());
        log.recordPreviousValue(index, readValue);
        Step step = new Step(OperationKind.OPERATION_KIND_SET, KeySpace.encodeValue(valueId));
        runStep(client, key, step, watch, timeoutMs, result -> {
            OperationResult recorded = result.isFailure() ? Observations.toOperationResult(result) : OperationResult.OK;
            log.recordCompletion(index, recorded, 0, recorder.readClockNs());
        });
    }

    private void runSetGet(SimulatedClient client, int key, long timeoutMs) {
        OperationType type = Draws.pickOne(random, SET_TYPES);
        long valueId = recorder.createValueId();
        long invokeNs = recorder.readClockNs();
        int index = log.recordInvocation(type, key, valueId, invokeNs);
        Step step = new Step(Observations.toOperationKind(type), KeySpace.encodeValue(valueId), true);
        runStep(client, key, step, null, timeoutMs, result -> {
            long completeNs = recorder.readClockNs();
            if (result.isFailure() && !result.equals(KeyTransaction.VALUE_LOST)) {
                log.recordCompletion(index, Observations.toOperationResult(result), 0, completeNs);
                return;
            }
            boolean existed = result.status() != DataResult.Status.NO_MATCH;
            boolean isWritten = type == OperationType.SET || existed == (type == OperationType.SET_IF_PRESENT);
            log.recordCompletion(index, isWritten ? OperationResult.OK : OperationResult.NO_MATCH, 0, completeNs);
            if (!result.isFailure()) {
                int readIndex = log.recordInvocation(OperationType.GET, key, 0, invokeNs);
                log.recordCompletion(
                        readIndex, Observations.toOperationResult(result), decodeValue(result), completeNs);
                log.recordPreviousValue(index, decodeValue(result));
            }
        });
    }

    private static void runStep(
            SimulatedClient client,
            int key,
            Step step,
            @Nullable ByteString watch,
            long timeoutMs,
            Consumer<DataResult> callback) {
        KeyTransaction transaction = new KeyTransaction(KeySpace.encodeKey(key), List.of(step), watch);
        client.client()
                .execute(
                        OperationKind.OPERATION_KIND_TRANSACTION,
                        transaction.key(),
                        transaction.encodeValue(),
                        timeoutMs,
                        result -> {
                            if (result.status() == DataResult.Status.INVALID) {
                                throw new Violation(
                                        "ValidRequest",
                                        "a transaction of key " + key + " was invalid: " + result.reason());
                            }
                            callback.accept(result);
                        });
    }

    private static long decodeValue(DataResult read) {
        return read.status() == DataResult.Status.OK ? KeySpace.decodeValue(read.value()) : OperationLog.NO_ROW;
    }
}
