package io.shardfence.routing;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.WriteId;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/** Collects the operations of one event loop turn into one message per server. */
final class RequestBatcher {
    private final Environment env;
    private final DeferredTask flushTask;
    private final Int2ObjectLinkedOpenHashMap<Batch> batches = new Int2ObjectLinkedOpenHashMap<>();

    private final Int2LongLinkedOpenHashMap confirmedTimes = new Int2LongLinkedOpenHashMap();

    private static final class Batch {
        final DataRequest.Builder request = DataRequest.newBuilder();
        int byteCount;
    }

    RequestBatcher(Environment env) {
        this.env = env;
        this.flushTask = new DeferredTask(env.scheduler(), this::flushBatches);
    }

    void addOperation(int node, Operation operation) {
        addToBatch(node, getBatch(node), operation);
    }

    /** Sends {@code write} without a confirmed time, so that its shard asks for a confirmation. */
    void addUnconfirmedWrite(int node, Operation write) {
        addToBatch(node, getBatchWithTime(node, 0), write);
    }

    private void addToBatch(int node, Batch batch, Operation operation) {
        batch.request.addOperations(operation);
        batch.byteCount += operation.getKey().size() + operation.getValue().size();
        if (batch.byteCount >= Limits.MAX_BATCH_BYTES
                || batch.request.getOperationsCount() >= Limits.MAX_BATCH_OPERATIONS) {
            sendBatch(node);
        } else {
            flushTask.request();
        }
    }

    /** Applies to later batches only: an operation in the present one may have been abandoned since it was added. */
    void setConfirmedTime(int node, long time) {
        confirmedTimes.put(node, time);
    }

    /** The confirmation carries the latest time at which {@code caller} is known to have waited. */
    void addConfirmation(int node, WriteId write, Caller caller) {
        long time = (caller.abandonmentTimes == null ? confirmedTimes : caller.abandonmentTimes).get(node);
        if (getBatchWithTime(node, time).request.getConfirmedWritesCount() >= Limits.MAX_BATCH_OPERATIONS) {
            sendBatch(node);
        }
        getBatchWithTime(node, time).request.addConfirmedWrites(write);
        flushTask.request();
    }

    void addWithdrawal(int node, WriteId write) {
        if (getBatch(node).request.getWithdrawnWritesCount() >= Limits.MAX_BATCH_OPERATIONS) {
            sendBatch(node);
        }
        getBatch(node).request.addWithdrawnWrites(write);
        flushTask.request();
    }

    Int2LongMap copyConfirmedTimes() {
        return confirmedTimes.clone();
    }

    void requestTime(int node) {
        getBatch(node).request.setRequestsTime(true);
        flushTask.request();
    }

    void addWatch(int node, int shard) {
        getBatch(node).request.addWatchedShards(shard);
        flushTask.request();
    }

    /** The batch may have an older time than the adopted one, which costs at most a confirmation. */
    private Batch getBatch(int node) {
        Batch batch = batches.get(node);
        return batch == null ? startBatch(node, confirmedTimes.get(node)) : batch;
    }

    private Batch getBatchWithTime(int node, long confirmedTime) {
        Batch batch = batches.get(node);
        return batch == null || batch.request.getConfirmedTime() != confirmedTime
                ? startBatch(node, confirmedTime)
                : batch;
    }

    private Batch startBatch(int node, long confirmedTime) {
        if (batches.containsKey(node)) {
            sendBatch(node);
        }
        Batch batch = new Batch();
        batch.request.setConfirmedTime(confirmedTime);
        batches.put(node, batch);
        return batch;
    }

    private void flushBatches() {
        while (!batches.isEmpty()) {
            sendBatch(batches.firstIntKey());
        }
    }

    private void sendBatch(int node) {
        DataRequest.Builder request = batches.remove(node).request;
        env.network()
                .send(
                        node,
                        Lane.DATA,
                        Envelope.newBuilder().setDataRequest(request).build());
    }
}
