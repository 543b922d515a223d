package io.shardfence.routing;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.DataReply;
import io.shardfence.protocol.wire.WriteId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Adopts the servers' logical times for {@code DataRequest.confirmed_time}, and confirms the writes that they ask for.
 * It does both only after the next poll for input, which reveals every caller that had disconnected by that time.
 */
final class WriteConfirmations {
    private final Scheduler scheduler;
    private final RequestBatcher batcher;
    /** Gets each write that a server asks to confirm, and that server. */
    private final ObjIntConsumer<WriteId> onRequest;

    private final DeferredTask pollTask;
    private List<ReceivedTime> receivedTimes = new ArrayList<>();

    private record ReceivedTime(int node, long time, List<WriteId> unconfirmedWrites, Runnable beforeAdoption) {}

    WriteConfirmations(Scheduler scheduler, RequestBatcher batcher, ObjIntConsumer<WriteId> onRequest) {
        this.scheduler = scheduler;
        this.batcher = batcher;
        this.onRequest = onRequest;
        this.pollTask = new DeferredTask(scheduler, this::awaitPoll);
    }

    void onReply(int node, DataReply reply) {
        if (reply.getLogicalTime() != 0) {
            onReply(node, reply, () -> {});
        }
    }

    /** No poll comes between {@code beforeAdoption} and the adoption of the reply's time. */
    void onReply(int node, DataReply reply, Runnable beforeAdoption) {
        receivedTimes.add(
                new ReceivedTime(node, reply.getLogicalTime(), reply.getUnconfirmedWritesList(), beforeAdoption));
        pollTask.request();
    }

    private void awaitPoll() {
        List<ReceivedTime> polledTimes = receivedTimes;
        receivedTimes = new ArrayList<>();
        scheduler.schedule(0, () -> polledTimes.forEach(this::adoptTime));
    }

    private void adoptTime(ReceivedTime received) {
        received.beforeAdoption().run();
        if (received.time() == 0) {
            return;
        }
        batcher.setConfirmedTime(received.node(), received.time());
        received.unconfirmedWrites().forEach(write -> onRequest.accept(write, received.node()));
    }
}
