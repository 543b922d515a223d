package io.shardfence.shard;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.raft.Replica;
import io.shardfence.shard.CopyReceiver.Arrival;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The requests that wait at a recipient's leader for their table files. A few are fetched at a time, oldest first. */
final class StagingQueue {
    private static final int MAX_REQUEST_COUNT = 1_024;
    private static final int MAX_STAGING_COUNT = 4;
    private static final long POLL_INTERVAL_MS = 200;

    private final ServerContext server;
    private final ShardState state;
    private final Replica replica;
    private final ReplicaTables tables;
    private final Listener listener;
    private final DeferredTask advanceTask;
    private final List<Queued> queue = new ArrayList<>();
    private final Set<Integer> stragglers = new TreeSet<>();
    private long pollTimeMs;

    interface Listener {
        void onStaged(Arrival arrival);

        void onRefused(Arrival arrival);

        void onPending(Arrival arrival, boolean diskFull);
    }

    StagingQueue(ServerContext server, ShardState state, Replica replica, ReplicaTables tables, Listener listener) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.tables = tables;
        this.listener = listener;
        advanceTask = new DeferredTask(server.env().scheduler(), this::advanceQueue);
    }

    /** Returns false if the queue is full. */
    boolean addRequest(Arrival arrival) {
        advanceTask.request();
        return queue.size() < MAX_REQUEST_COUNT && queue.add(new Queued(arrival));
    }

    void onTableReply(int peer, TableReply reply) {
        for (Queued queued : queue) {
            if (queued.staging != null) {
                queued.staging.onReply(peer, reply);
                advanceTask.request();
            }
        }
    }

    void refuseAll() {
        queue.forEach(queued -> listener.onRefused(queued.arrival));
        queue.clear();
    }

    void advanceQueue() {
        if (queue.isEmpty()) {
            return;
        }
        boolean polls = server.getNowMs() >= pollTimeMs;
        if (polls) {
            pollTimeMs = server.getNowMs() + POLL_INTERVAL_MS;
        }
        boolean diskFull = queue.stream().anyMatch(queued -> queued.staging != null && queued.staging.lacksSpace());
        // One entry for each file in progress. A copy's batches enter the log in order.
        List<Long> stagingCopyIds = new ArrayList<>();
        for (Iterator<Queued> iterator = queue.iterator(); iterator.hasNext(); ) {
            Queued queued = iterator.next();
            CopyRequest request = queued.arrival.request();
            Copy copy = state.getCopies().findById(request.getCopyId());
            if (copy == null || copy.hasScannedPast(request.getBatch().getFrom()) || queued.hasFailed()) {
                iterator.remove();
                listener.onRefused(queued.arrival);
            } else if (stagingCopyIds.size() < MAX_STAGING_COUNT
                    && advanceStaging(queued, polls)
                    && !stagingCopyIds.contains(copy.getId())) {
                iterator.remove();
                listener.onStaged(queued.arrival);
            } else {
                stagingCopyIds.add(copy.getId());
                if (polls) {
                    listener.onPending(queued.arrival, diskFull);
                }
            }
        }
    }

    /** Returns whether the request's file, if it has one, is where it must be. */
    private boolean advanceStaging(Queued queued, boolean polls) {
        CopyRequest request = queued.arrival.request();
        if (!request.getBatch().hasTable()) {
            return true;
        }
        boolean starts = queued.staging == null;
        if (queued.staging == null) {
            queued.staging = new TableStaging(server, replica, tables, stragglers, queued.arrival.peer(), request);
        }
        if (starts || polls) {
            queued.staging.requestFetches(advanceTask::request);
        }
        return queued.staging.isReady();
    }

    private static final class Queued {
        final Arrival arrival;

        @Nullable
        TableStaging staging;

        Queued(Arrival arrival) {
            this.arrival = arrival;
        }

        boolean hasFailed() {
            return staging != null && staging.hasFailed();
        }
    }
}
