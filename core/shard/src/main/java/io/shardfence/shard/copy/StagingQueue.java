package io.shardfence.shard.copy;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.StagedCopy;
import io.shardfence.protocol.wire.StagingReport;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.copy.CopyReceiver.Arrival;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The batches of table scans that wait at a recipient's leader: a file until the present members hold it, and a
 * confirmation until they have reported. A few files are fetched at a time, oldest first, and none waits for a confirmation.
 */
final class StagingQueue {
    private static final int MAX_REQUEST_COUNT = 1_024;
    private static final int MAX_STAGING_COUNT = 8;
    private static final long POLL_INTERVAL_MS = 200;
    private static final long DISK_PROBE_INTERVAL_MS = 2_000;

    private final ServerContext server;
    private final ShardState state;
    private final Replica replica;
    private final Proposals proposals;
    private final ReplicaTables tables;
    private final Listener listener;
    private final StagingMembers members;
    private final StagingReports reports;
    private final DeferredTask advanceTask;
    private final List<Queued> queue = new ArrayList<>();
    private long pollTimeMs = Long.MIN_VALUE;
    private long diskProbeTimeMs = Long.MIN_VALUE;

    interface Listener {
        void onStaged(Arrival arrival);

        void onRefused(Arrival arrival);

        void onPending(Arrival arrival, boolean diskFull);
    }

    StagingQueue(
            ServerContext server,
            ShardState state,
            Replica replica,
            Proposals proposals,
            ReplicaTables tables,
            Listener listener) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.proposals = proposals;
        this.tables = tables;
        this.listener = listener;
        members = new StagingMembers(server, replica);
        reports = new StagingReports(server, replica);
        advanceTask = new DeferredTask(server.env().scheduler(), () -> advanceQueue(false));
    }

    /** Returns false if the queue is full. The requests of the donor's previous leader are refused, because their files are gone. */
    boolean addRequest(Arrival arrival) {
        List<Queued> superseded = queue.stream()
                .filter(queued -> queued.arrival.peer() != arrival.peer()
                        && queued.arrival.request().getCopyId()
                                == arrival.request().getCopyId())
                .toList();
        queue.removeAll(superseded);
        superseded.forEach(queued -> listener.onRefused(queued.arrival));
        advanceTask.request();
        return queue.size() < MAX_REQUEST_COUNT && queue.add(new Queued(arrival));
    }

    /** Returns whether table scans are refused, because a member is expected back. */
    boolean awaitsMember() {
        return replica.isLeader() && members.updateStatus().awaitsMember();
    }

    /** Returns whether a Prepare that follows the copy's confirmation may enter the log. */
    boolean canPrepare(Copy copy) {
        return !copy.getCursor().getUsesTables()
                || copy.getState() == CopyState.COPY_STATE_PREPARED
                || reports.canPrepare(copy);
    }

    boolean isStagingTable() {
        return queue.stream().anyMatch(queued -> queued.staging != null);
    }

    boolean hasFetchedSince(long copyId, long timeMs) {
        return queue.stream()
                .anyMatch(queued -> queued.staging != null
                        && queued.arrival.request().getCopyId() == copyId
                        && queued.staging.getFetchTimeMs() >= timeMs);
    }

    void onTableReply(int peer, TableReply reply) {
        for (Queued queued : queue) {
            if (queued.staging != null && queued.staging.recordReply(peer, reply)) {
                advanceTask.request();
            }
        }
    }

    /** The gap of a present member rewinds the copy, or fails it after its confirmation. That of an absent one would only recur. */
    void onReport(int peer, StagingReport report) {
        reports.recordReport(peer, report);
        advanceTask.request();
        for (StagedCopy staged : report.getCopiesList()) {
            Copy copy = state.getCopies().findById(staged.getCopyId());
            if (staged.hasGap()
                    && copy != null
                    && copy.isCurrent(staged)
                    && (!copy.getCursor().getScanComplete() || copy.getState() == CopyState.COPY_STATE_COPYING)
                    && replica.isLeader()
                    && members.updateStatus().presentNodes().contains(peer)) {
                ShardEntry.Builder entry = copy.getCursor().getScanComplete()
                        ? ShardEntry.newBuilder().setFailedCopyId(copy.getId())
                        : ShardEntry.newBuilder().setRewind(staged);
                proposals.proposeEntry(entry, Proposals.Listener.NONE);
            }
        }
    }

    void onTick(long nowMs) {
        if (nowMs >= pollTimeMs) {
            pollTimeMs = nowMs + POLL_INTERVAL_MS;
            advanceQueue(true);
        }
        if (!queue.isEmpty()
                && nowMs - Math.max(diskProbeTimeMs, queue.get(0).arrival.timeMs()) >= DISK_PROBE_INTERVAL_MS) {
            // Only a log write reveals that a member's disk hangs, and an idle shard has none.
            diskProbeTimeMs = nowMs;
            proposals.proposeEntry(
                    ShardEntry.newBuilder().setCopy(CopyRequest.getDefaultInstance()), Proposals.Listener.NONE);
        }
    }

    void refuseAll() {
        queue.forEach(queued -> listener.onRefused(queued.arrival));
        queue.clear();
    }

    /** With {@code polls}, the messages that may have been lost are repeated. */
    private void advanceQueue(boolean polls) {
        if (!replica.isLeader()) {
            return;
        }
        StagingMembers.Status status = members.updateStatus();
        if (status.awaitsMember()) {
            refuseAll();
        }
        List<Integer> nodes = status.presentNodes();
        boolean diskFull =
                queue.stream().anyMatch(queued -> queued.staging != null && queued.staging.lacksSpaceOn(nodes));
        // A copy's batches enter the log in order.
        var waitingCopyIds = new LongLinkedOpenHashSet();
        int stagingCount = 0;
        for (Iterator<Queued> iterator = queue.iterator(); iterator.hasNext(); ) {
            Queued queued = iterator.next();
            CopyBatch batch = queued.arrival.request().getBatch();
            Copy copy = state.getCopies().findById(queued.arrival.request().getCopyId());
            if (copy == null
                    || copy.hasScannedPast(batch.getFrom())
                    || queued.hasFailed()
                    || (!waitingCopyIds.contains(copy.getId()) && lacksPredecessor(copy, batch))) {
                iterator.remove();
                listener.onRefused(queued.arrival);
                continue;
            }
            boolean isReady = batch.hasTable()
                    ? stagingCount < MAX_STAGING_COUNT && advanceStaging(queued, nodes, polls)
                    : !batch.getFrom().getAwaitsConfirmation()
                            || (batch.getFrom().equals(copy.getCursor()) && reports.canConfirm(copy, nodes));
            if (isReady && !waitingCopyIds.contains(copy.getId())) {
                iterator.remove();
                listener.onStaged(queued.arrival);
            } else {
                waitingCopyIds.add(copy.getId());
                stagingCount += batch.hasTable() ? 1 : 0;
            }
        }
        if (polls) {
            queue.forEach(queued -> listener.onPending(queued.arrival, diskFull));
        }
    }

    /** Returns whether an earlier batch was lost or overtaken, provided that none is queued. */
    private boolean lacksPredecessor(Copy copy, CopyBatch batch) {
        return !batch.getFrom().equals(copy.getCursor()) && !proposals.hasUnappliedRequest(copy.getId());
    }

    /** Returns whether all {@code nodes} hold the request's file. */
    private boolean advanceStaging(Queued queued, List<Integer> nodes, boolean polls) {
        boolean starts = queued.staging == null;
        if (queued.staging == null) {
            queued.staging = new TableStaging(
                    server, tables, replica.getAppliedIndex(), queued.arrival.peer(), queued.arrival.request());
        }
        if (starts || polls) {
            queued.staging.requestFetches(nodes, advanceTask::request);
        }
        return queued.staging.isHeldBy(nodes);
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
