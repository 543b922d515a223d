package io.shardfence.raft;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Saves the state of all groups in one checkpoint of the state store, after which their logs may be compacted. */
final class Checkpointer {
    /** Applying pauses at this multiple of the checkpoint threshold, which bounds the state store's memory. */
    private static final int MAX_DIRTY_FACTOR = 4;

    private static final long FIRST_INTERVAL_MS = 1_500;
    private static final long COALESCING_DELAY_MS = 750;
    private static final long MAX_PREPARATION_MS_PER_TURN = 1;

    private final HostContext host;
    private final RaftLimits limits;
    private List<Runnable> callbacks = new ArrayList<>();
    private final GroupQueue unpreparedGroups = new GroupQueue();
    private boolean preparing;
    private boolean requested;
    private boolean running;
    private long appliedBytes;
    private long dueTimeMs;

    Checkpointer(HostContext host) {
        this.host = host;
        limits = host.options.limits();
    }

    void start() {
        // The first intervals are short, or the replay of a process that is killed repeatedly would grow without bound.
        long intervalMs = Math.min(limits.checkpointIntervalMs(), Math.max(FIRST_INTERVAL_MS, host.getUptimeMs()));
        // The random part keeps the replicas of a group from loading their disks at the same moment.

        dueTimeMs = host.getNowMs() + intervalMs - host.environment.random().nextLong(intervalMs / 4 + 1);
    }

    void recordApplied(ByteString payload) {
        appliedBytes += Payloads.getCostBytes(payload);
    }

    void request() {
        requested = true;
        host.turns.request();
    }

    /** Requests a checkpoint within {@link #COALESCING_DELAY_MS}. */
    void requestSoon() {
        dueTimeMs = Math.min(dueTimeMs, host.getNowMs() + COALESCING_DELAY_MS);
    }

    /** Runs {@code onDurable} when a checkpoint that starts after this call is durable. */
    void request(Runnable onDurable) {
        callbacks.add(onDurable);
        request();
    }

    /** Returns whether writes outrun the checkpoint in progress, so that applying must pause until it ends. */
    boolean isBehind() {
        return running && host.stateStore.getDirtyByteCount() / MAX_DIRTY_FACTOR >= limits.checkpointBytes();
    }

    boolean isPreparing() {
        return preparing;
    }

    void onTick() {
        if (host.getNowMs() >= dueTimeMs && (appliedBytes > 0 || host.stateStore.getDirtyByteCount() > 0)) {
            request();
        }
    }

    void startIfDue() {
        if (running || !(preparing || requested || isThresholdReached())) {
            return;
        }
        if (!prepareGroups()) {
            host.hitProbe(RaftProbe.CHECKPOINT_SPANS_TURNS);
            return;
        }
        running = true;
        requested = false;
        appliedBytes = 0;
        start();
        List<Runnable> completions = callbacks;
        callbacks = new ArrayList<>();
        for (RaftGroup group : List.copyOf(host.groups.values())) {
            completions.add(group.compactor.prepareCheckpoint());
        }
        host.stateStore.checkpoint(() -> {
            running = false;
            completions.forEach(Runnable::run);
            host.turns.request();
        });
    }

    /**
     * Saves groups for at most {@link #MAX_PREPARATION_MS_PER_TURN}, and returns whether all have been saved once. The
     * checkpoint itself, which cannot be interrupted, then writes only what has changed since.
     */
    private boolean prepareGroups() {
        if (!preparing) {
            host.groups.values().forEach(unpreparedGroups::add);
        }
        long deadlineMs = host.scheduler.getNowMs() + MAX_PREPARATION_MS_PER_TURN;
        while (!unpreparedGroups.isEmpty() && host.scheduler.getNowMs() < deadlineMs) {
            unpreparedGroups.visitFirst(group -> group.applier.saveState());
        }
        preparing = !unpreparedGroups.isEmpty();
        return !preparing;
    }

    private boolean isThresholdReached() {
        return Math.max(appliedBytes, host.stateStore.getDirtyByteCount()) >= limits.checkpointBytes();
    }
}
