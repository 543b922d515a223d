package io.shardfence.routing;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Operation;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/** Collects the operations of one event loop turn into one message per server. */
final class RequestBatcher {
    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int MAX_BATCH_OPERATIONS = 1_024;

    private final Environment env;
    private final DeferredTask flushTask;
    private final Int2ObjectLinkedOpenHashMap<Batch> batches = new Int2ObjectLinkedOpenHashMap<>();

    private static final class Batch {
        final DataRequest.Builder request = DataRequest.newBuilder();
        int byteCount;
    }

    RequestBatcher(Environment env) {
        this.env = env;
        this.flushTask = new DeferredTask(env.scheduler(), this::flushBatches);
    }

    void addOperation(int node, Operation operation) {
        Batch batch = batches.computeIfAbsent(node, ignored -> new Batch());
        batch.request.addOperations(operation);
        batch.byteCount += operation.getKey().size() + operation.getValue().size();
        if (batch.byteCount >= MAX_BATCH_BYTES || batch.request.getOperationsCount() >= MAX_BATCH_OPERATIONS) {
            sendBatch(node);
        } else {
            flushTask.request();
        }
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
