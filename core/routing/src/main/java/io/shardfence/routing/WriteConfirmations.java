package io.shardfence.routing;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.DataReply;
import io.shardfence.protocol.wire.WriteId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Adopts the servers' logical times for {@code DataRequest.confirmed_time}, and confirms the writes that they ask for.
 * It does both only after the next poll for input, which reveals every caller that had disconnected by that time.
 */
final class WriteConfirmations {
    private static final long SUSPENSION_CHECK_INTERVAL_MS = 5;

    private final Scheduler scheduler;
    private final RequestBatcher batcher;
    private final Predicate<WriteId> isAwaited;
    private final Predicate<WriteId> isSuspended;
    private final DeferredTask pollTask;
    private List<ReceivedTime> receivedTimes = new ArrayList<>();

    private record ReceivedTime(int node, long time, List<WriteId> unconfirmedWrites) {}

    WriteConfirmations(
            Scheduler scheduler, RequestBatcher batcher, Predicate<WriteId> isAwaited, Predicate<WriteId> isSuspended) {
        this.scheduler = scheduler;
        this.batcher = batcher;
        this.isAwaited = isAwaited;
        this.isSuspended = isSuspended;
        this.pollTask = new DeferredTask(scheduler, this::awaitPoll);
    }

    void onReply(int node, DataReply reply) {
        if (reply.getLogicalTime() != 0) {
            receivedTimes.add(new ReceivedTime(node, reply.getLogicalTime(), reply.getUnconfirmedWritesList()));
            pollTask.request();
        }
    }

    private void awaitPoll() {
        List<ReceivedTime> polledTimes = receivedTimes;
        receivedTimes = new ArrayList<>();
        scheduler.schedule(0, () -> polledTimes.forEach(this::adoptTime));
    }

    private void adoptTime(ReceivedTime received) {
        batcher.setConfirmedTime(received.node(), received.time());
        received.unconfirmedWrites().forEach(write -> confirmWrite(received.node(), write));
    }

    private void confirmWrite(int node, WriteId write) {
        if (isSuspended.test(write)) {
            scheduler.schedule(SUSPENSION_CHECK_INTERVAL_MS, () -> confirmWrite(node, write));
        } else if (isAwaited.test(write)) {
            batcher.addConfirmation(node, write);
        }
    }
}
