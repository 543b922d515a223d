package io.shardfence.simulator.workload;

import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationLog;
import io.shardfence.checker.OperationResult;
import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.KeyWatch;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Step;
import io.shardfence.recording.Observations;
import io.shardfence.routing.TagTransaction;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.Violation;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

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
                                readAndWrite(
                                        client,
                                        key,
                                        TagTransaction.createWatch(KeySpace.encodeKey(key), watch),
                                        timeoutMs);
                            }
                        });
    }

    /** The delay before the write stands for any delay of its command on the way to the router. */
    private void readAndWrite(SimulatedClient client, int key, KeyWatch watch, long timeoutMs) {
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

    private void runWatchedSet(SimulatedClient client, int key, KeyWatch watch, long readValue, long timeoutMs) {
        long valueId = recorder.createValueId();
        int index = log.recordInvocation(OperationType.SET, key, valueId, recorder.readClockNs());
        log.recordPreviousValue(index, readValue);
        Step step = Steps.beginStep(
                        OperationKind.OPERATION_KIND_SET, KeySpace.encodeKey(key), KeySpace.encodeValue(valueId))
                .build();
        runTransaction(client, new TagTransaction(List.of(step), List.of(watch)), timeoutMs, results -> {
            DataResult result = results.get(0);
            OperationResult recorded = result.isFailure() ? Observations.toOperationResult(result) : OperationResult.OK;
            log.recordCompletion(index, recorded, 0, recorder.readClockNs());
        });
    }

    private void runSetGet(SimulatedClient client, int key, long timeoutMs) {
        OperationType type = Draws.pickOne(random, SET_TYPES);
        long valueId = recorder.createValueId();
        long invokeNs = recorder.readClockNs();
        int index = log.recordInvocation(type, key, valueId, invokeNs);
        Step step = Steps.beginStep(
                        Observations.toOperationKind(type), KeySpace.encodeKey(key), KeySpace.encodeValue(valueId))
                .setReturnsValue(true)
                .build();
        runTransaction(client, new TagTransaction(List.of(step)), timeoutMs, results -> {
            DataResult result = results.get(0);
            long completeNs = recorder.readClockNs();
            // A shard drops only large results, so a lost one had the previous value.
            if (result.isFailure() && !result.equals(TagTransaction.VALUE_LOST)) {
                log.recordCompletion(index, Observations.toOperationResult(result), 0, completeNs);
                return;
            }
            boolean existed = result.status() != DataResult.Status.NO_MATCH;
            boolean isWritten = type == OperationType.SET || existed == (type == OperationType.SET_IF_PRESENT);
            log.recordCompletion(index, isWritten ? OperationResult.OK : OperationResult.NO_MATCH, 0, completeNs);
            if (result.isFailure()) {
                return;
            }
            int readIndex = log.recordInvocation(OperationType.GET, key, 0, invokeNs);
            log.recordCompletion(readIndex, Observations.toOperationResult(result), decodeValue(result), completeNs);
            log.recordPreviousValue(index, decodeValue(result));
        });
    }

    /** {@code callback} gets the result of each step. */
    static void runTransaction(
            SimulatedClient client, TagTransaction transaction, long timeoutMs, Consumer<List<DataResult>> callback) {
        client.client()
                .execute(
                        transaction.getKind(),
                        transaction.getFirstKey(),
                        transaction.encodeValue(),
                        timeoutMs,
                        result -> {
                            List<DataResult> results = transaction.getStepResults(result);
                            if (results.stream().anyMatch(step -> step.status() == DataResult.Status.INVALID)) {
                                throw new Violation(
                                        "ValidRequest",
                                        "a transaction of " + transaction.getFirstKey() + " was invalid: " + results);
                            }
                            callback.accept(results);
                        });
    }

    static long decodeValue(DataResult read) {
        return read.status() == DataResult.Status.OK ? KeySpace.decodeValue(read.value()) : OperationLog.NO_ROW;
    }
}
