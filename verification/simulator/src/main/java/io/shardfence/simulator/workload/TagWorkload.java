package io.shardfence.simulator.workload;

import com.google.protobuf.ByteString;
import io.shardfence.checker.AtomicPair;
import io.shardfence.checker.OperationLog;
import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.KeyWatch;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.Step;
import io.shardfence.recording.Observations;
import io.shardfence.routing.TagRange;
import io.shardfence.routing.TagTransaction;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Runs transactions and range reads on the keys of a tag: a pair that is only written together, a counter, and the key that is the tag
 * itself, which other workloads write too.
 */
final class TagWorkload {
    private static final int COUNTER_INDEX = 2;

    private final Recorder recorder;
    private final OperationLog log;
    private final RandomGenerator random;
    private final BooleanSupplier isStopped;

    private enum Action {
        SET_ALL,
        INSERT_PAIR,
        TAKE_PAIR,
        COMPARE_AND_SET,
        WATCH_AND_SET,
        INCREMENT,
        READ_PAIR,
        READ_RANGE
    }

    TagWorkload(Recorder recorder, RandomGenerator random, BooleanSupplier isStopped) {
        this.recorder = recorder;
        this.log = recorder.getHistory().getOperations();
        this.random = random;
        this.isStopped = isStopped;
    }

    void startOperation(SimulatedClient client, int tag, long timeoutMs) {
        Call call = new Call(client, tag, timeoutMs);
        recorder.getHistory().declarePair(call.pair);
        switch (Draws.pickOne(random, List.of(Action.values()))) {
            case SET_ALL -> call.setAll();
            case INSERT_PAIR -> call.insertPair();
            case TAKE_PAIR -> call.takePair();
            case COMPARE_AND_SET -> call.readPair(value -> call.replacePair(value, List.of()));
            case WATCH_AND_SET -> call.watchAndSet();
            case INCREMENT -> call.increment();
            case READ_PAIR -> call.readPair(value -> {});
            case READ_RANGE -> call.readRange();
        }
    }

    private final class Call {
        private final SimulatedClient client;
        private final int tag;
        private final long timeoutMs;
        private final AtomicPair pair;
        private final List<Integer> pairKeys;

        Call(SimulatedClient client, int tag, long timeoutMs) {
            this.client = client;
            this.tag = tag;
            this.timeoutMs = timeoutMs;
            pair = new AtomicPair(KeySpace.getTaggedKey(tag, 0), KeySpace.getTaggedKey(tag, 1));
            pairKeys = List.of(pair.firstKey(), pair.secondKey());
        }

        void setAll() {
            List<Integer> keys = List.of(pair.firstKey(), tag, pair.secondKey());
            long valueId = recorder.createValueId();
            List<Integer> indexes = recordInvocations(OperationType.SET, keys, valueId);
            runSteps(
                    createSteps(OperationKind.OPERATION_KIND_SET, keys, valueId),
                    List.of(),
                    results -> recordCompletions(indexes, results.get(0)));
        }

        void insertPair() {
            long valueId = recorder.createValueId();
            List<Integer> indexes = recordInvocations(OperationType.SET_IF_ABSENT, pairKeys, valueId);
            List<Step> steps = createSteps(OperationKind.OPERATION_KIND_SET_IF_ABSENT, pairKeys, valueId);
            runSteps(Steps.joinSteps(steps), List.of(), results -> recordCompletions(indexes, results.get(0)));
        }

        void takePair() {
            long invokeNs = recorder.readClockNs();
            List<Integer> indexes = recordInvocations(OperationType.DELETE, pairKeys, 0);
            List<Step> steps = pairKeys.stream()
                    .map(key -> Steps.beginStep(
                                    OperationKind.OPERATION_KIND_DELETE, KeySpace.encodeKey(key), ByteString.EMPTY)
                            .setReturnsValue(true)
                            .build())
                    .toList();
            runSteps(steps, List.of(), results -> {
                recordCompletions(indexes, results.get(0));
                recordPairRead(invokeNs, results);
            });
        }

        /** Only the first key is watched, so the write of the second needs a confirmation as well. */
        void watchAndSet() {
            ByteString key = KeySpace.encodeKey(pair.firstKey());
            client.client().execute(OperationKind.OPERATION_KIND_WATCH, key, ByteString.EMPTY, timeoutMs, watch -> {
                if (!watch.isFailure() && !isStopped.getAsBoolean()) {
                    readPair(value -> replacePair(value, List.of(TagTransaction.createWatch(key, watch))));
                }
            });
        }

        /** Without a watch, it compares the value of the first key. */
        void replacePair(long previousValue, List<KeyWatch> watches) {
            if (watches.isEmpty() && previousValue == OperationLog.NO_ROW) {
                insertPair();
                return;
            }
            long valueId = recorder.createValueId();
            List<Integer> indexes = recordInvocations(OperationType.SET, pairKeys, valueId);
            indexes.forEach(index -> log.recordPreviousValue(index, previousValue));
            List<Step> steps = new ArrayList<>(createSteps(OperationKind.OPERATION_KIND_SET, pairKeys, valueId));
            if (watches.isEmpty()) {
                steps.set(
                        0,
                        steps.get(0).toBuilder()
                                .setExpectedValue(KeySpace.encodeValue(previousValue))
                                .build());
            }
            runSteps(
                    Steps.joinSteps(steps),
                    watches,
                    results -> recordCompletions(
                            indexes,
                            results.get(0).status() == DataResult.Status.NO_MATCH
                                    ? TagTransaction.WATCH_FAILED
                                    : results.get(0)));
        }

        void increment() {
            int key = KeySpace.getTaggedKey(tag, COUNTER_INDEX);
            int index = log.recordIncrement(key, recorder.readClockNs());
            runSteps(
                    List.of(Steps.createIncrement(KeySpace.encodeKey(key), 1)),
                    List.of(),
                    results -> log.recordCompletion(
                            index,
                            Observations.toOperationResult(results.get(0)),
                            TransactionWorkload.decodeValue(results.get(0)),
                            recorder.readClockNs()));
        }

        /** {@code onValue} runs after a delay, if the read has succeeded. */
        void readPair(LongConsumer onValue) {
            long invokeNs = recorder.readClockNs();
            List<Step> steps = pairKeys.stream()
                    .map(key -> Steps.createStep(OperationKind.OPERATION_KIND_GET, KeySpace.encodeKey(key)))
                    .toList();
            runSteps(steps, List.of(), results -> {
                recordPairRead(invokeNs, results);
                client.process().scheduleUs(Draws.drawLogUniform(random, 10, 1_000_000), () -> {
                    if (!results.get(0).isFailure() && !isStopped.getAsBoolean()) {
                        onValue.accept(TransactionWorkload.decodeValue(results.get(0)));
                    }
                });
            });
        }

        void readRange() {
            long invokeNs = recorder.readClockNs();
            TagRange range = new TagRange(
                    KeySpace.encodeKey(pair.firstKey()),
                    KeySpace.encodeKey(KeySpace.getTaggedKey(tag, COUNTER_INDEX)),
                    random.nextBoolean());
            TagRange.Pager pager = range.createPager(null, Long.MAX_VALUE, true);
            client.client().scanKeys(pager.createRequest(pairKeys.size()), timeoutMs, result -> {
                // Only a single page is one instant.
                if (result.isOk() && !result.reply().hasNext()) {
                    List<DataResult> results = new ArrayList<>(Collections.nCopies(
                            pairKeys.size(), new DataResult(DataResult.Status.NO_MATCH, ByteString.EMPTY, "")));
                    for (Row row : pager.acceptPage(result.reply())) {
                        results.set(
                                pairKeys.indexOf(KeySpace.decodeKey(row.getKey())),
                                new DataResult(DataResult.Status.OK, row.getValue(), ""));
                    }
                    recordPairRead(invokeNs, results);
                }
            });
        }

        private void recordPairRead(long invokeNs, List<DataResult> results) {
            if (results.get(0).isFailure()) {
                return;
            }
            List<Long> values =
                    results.stream().map(TransactionWorkload::decodeValue).toList();
            for (int index = 0; index < pairKeys.size(); index++) {
                log.recordCompletion(
                        log.recordInvocation(OperationType.GET, pairKeys.get(index), 0, invokeNs),
                        Observations.toOperationResult(results.get(index)),
                        values.get(index),
                        recorder.readClockNs());
            }
            recorder.getHistory().recordPairRead(pair, values.get(0), values.get(1), invokeNs);
        }

        private void runSteps(List<Step> steps, List<KeyWatch> watches, Consumer<List<DataResult>> callback) {
            TransactionWorkload.runTransaction(client, new TagTransaction(steps, watches), timeoutMs, callback);
        }
    }

    private static List<Step> createSteps(OperationKind kind, List<Integer> keys, long valueId) {
        return keys.stream()
                .map(key -> Steps.beginStep(kind, KeySpace.encodeKey(key), KeySpace.encodeValue(valueId))
                        .build())
                .toList();
    }

    private List<Integer> recordInvocations(OperationType type, List<Integer> keys, long valueId) {
        long invokeNs = recorder.readClockNs();
        return keys.stream()
                .map(key -> log.recordInvocation(type, key, valueId, invokeNs))
                .toList();
    }

    private void recordCompletions(List<Integer> indexes, DataResult result) {
        long completeNs = recorder.readClockNs();
        indexes.forEach(index -> log.recordCompletion(index, Observations.toOperationResult(result), 0, completeNs));
    }
}
