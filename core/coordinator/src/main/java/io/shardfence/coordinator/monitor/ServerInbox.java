package io.shardfence.coordinator.monitor;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.ShardReport;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;

/**
 * Handles the servers' heartbeats and reports in short slices, between which Raft messages, commands and timers run. A queued
 * message is replaced by its successor, so the queues hold at most one for each {@link Key}, and an overload reduces the work for
 * each server instead of delaying it more and more. See journal/decisions/coordinator-overload.md.
 */
public final class ServerInbox {
    /** Between these limits a slice lasts as long as the pause before it, so that a backlog gets half of a busy thread. */
    private static final long MIN_SLICE_US = 2_000;

    private static final long MAX_SLICE_US = 25_000;

    private final Scheduler scheduler;
    private final Handler handler;
    /** The reports on which a stop can wait. They take turns with the periodic messages, so that neither kind starves. */
    private final Object2ObjectLinkedOpenHashMap<Key, Input> urgentInputs = new Object2ObjectLinkedOpenHashMap<>();

    private final Object2ObjectLinkedOpenHashMap<Key, Input> periodicInputs = new Object2ObjectLinkedOpenHashMap<>();
    /** The time that the handler may still take before the thread is yielded. */
    private long remainingUs = MIN_SLICE_US;

    private boolean isUrgentTurn;

    /** The receiver of the inputs. It may be called within the method that submits one. */
    public interface Handler {
        void onHeartbeat(int peer, ServerHeartbeat heartbeat, boolean isRelayed);

        void onReport(int peer, ShardReport report);

        void onDisconnect(int peer);
    }

    private enum Channel {
        /** A direct heartbeat and a disconnection replace each other, because only the later one is still true. */
        DIRECT_LINK,
        RELAYED_LINK,
        SHARD
    }

    private record Key(int peer, Channel channel, int shard) {}

    private sealed interface Input {
        void deliverTo(Handler handler);
    }

    private record Heartbeat(int peer, ServerHeartbeat heartbeat, boolean isRelayed) implements Input {
        @Override
        public void deliverTo(Handler handler) {
            handler.onHeartbeat(peer, heartbeat, isRelayed);
        }
    }

    private record Report(int peer, ShardReport report) implements Input {
        @Override
        public void deliverTo(Handler handler) {
            handler.onReport(peer, report);
        }
    }

    private record Disconnection(int peer) implements Input {
        @Override
        public void deliverTo(Handler handler) {
            handler.onDisconnect(peer);
        }
    }

    public ServerInbox(Scheduler scheduler, Handler handler) {
        this.scheduler = scheduler;
        this.handler = handler;
    }

    public void submitHeartbeat(int peer, ServerHeartbeat heartbeat, boolean isRelayed) {
        Key key = new Key(peer, isRelayed ? Channel.RELAYED_LINK : Channel.DIRECT_LINK, 0);
        submitInput(key, new Heartbeat(peer, heartbeat, isRelayed), false);
    }

    public void submitDisconnection(int peer) {
        submitInput(new Key(peer, Channel.DIRECT_LINK, 0), new Disconnection(peer), false);
    }

    /** A report without chunk sizes answers a directive or shows a move's progress. */
    public void submitReport(int peer, ShardReport report) {
        Key key = new Key(peer, Channel.SHARD, report.getShard());
        boolean isUrgent = !report.hasChunkSizes() || report.getCopiesCount() > 0 || urgentInputs.containsKey(key);
        Input queued = isUrgent && periodicInputs.containsKey(key) ? periodicInputs.remove(key) : urgentInputs.get(key);
        submitInput(
                key,
                new Report(peer, queued instanceof Report earlier ? mergeReports(earlier.report(), report) : report),
                isUrgent);
    }

    public boolean hasBacklog() {
        return !urgentInputs.isEmpty() || !periodicInputs.isEmpty();
    }

    /** Keeps the fields that only the periodic reports have, which frequent progress reports would otherwise always replace. */
    private static ShardReport mergeReports(ShardReport earlier, ShardReport later) {
        if (!earlier.hasChunkSizes() || later.hasChunkSizes() || earlier.getRaftTerm() != later.getRaftTerm()) {
            return later;
        }
        return later.toBuilder()
                .setChunkSizes(earlier.getChunkSizes())
                .setConvergedTopologyVersion(earlier.getConvergedTopologyVersion())
                .setPausedTopologyVersion(earlier.getPausedTopologyVersion())
                .addAllConvergedVoters(earlier.getConvergedVotersList())
                .build();
    }

    private void submitInput(Key key, Input input, boolean isUrgent) {
        if (remainingUs > 0) {
            deliverInput(input);
        } else {
            (isUrgent ? urgentInputs : periodicInputs).put(key, input);
        }
    }

    private void deliverInput(Input input) {
        long startUs = scheduler.getNowUs();
        input.deliverTo(handler);
        long endUs = scheduler.getNowUs();
        remainingUs -= endUs - startUs;
        if (remainingUs <= 0) {
            // A timer, unlike a deferred task, is certain to let new input in first.
            scheduler.schedule(0, () -> runSlice(scheduler.getNowUs() - endUs));
        }
    }

    private void runSlice(long pauseUs) {
        remainingUs = Math.max(MIN_SLICE_US, Math.min(MAX_SLICE_US, pauseUs));
        while (hasBacklog() && remainingUs > 0) {
            isUrgentTurn = periodicInputs.isEmpty() || (!isUrgentTurn && !urgentInputs.isEmpty());
            deliverInput((isUrgentTurn ? urgentInputs : periodicInputs).removeFirst());
        }
    }
}
