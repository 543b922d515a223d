package io.shardfence.raft.context;

import java.util.ArrayList;
import java.util.List;

/**
 * Ends the state store's batches, each with the applied index and the metadata of every group that changed, so that any
 * prefix of them is a valid state. A flush only shortens the replay after a crash, and releases the log.
 */
public final class StateFlusher {
    private static final long MAX_BATCH_BYTES = 4 << 20;
    private static final int MIN_BATCHES_PER_FLUSH = 4;
    /**
     * The longest time for which a server's batch stays open. The store reclaims deleted rows only after their batch
     * ends.
     */
    private static final long BATCH_INTERVAL_MS = 200;

    private static final long FIRST_INTERVAL_MS = 1_500;
    /**
     * A flush that takes this long counts as hung. The limit is high because a healthy flush may wait for compaction.
     */
    private static final long FLUSH_HANG_TIMEOUT_MS = 10_000;

    /**
     * A write stall of this length counts as long. Compaction that is behind only throttles writes, so its stalls end
     * much sooner.
     */
    private static final long LONG_STALL_MS = 3_000;

    private static final long COALESCING_DELAY_MS = 750;

    private final HostContext host;
    private final GroupQueue changedGroups = new GroupQueue();
    private List<Runnable> callbacks = new ArrayList<>();
    private boolean requested;
    private boolean running;
    private boolean unflushed;
    private long appliedBytes;
    private long batchDueTimeMs;
    private long flushDueTimeMs;
    private long flushStartTimeMs;
    private long lastProgressMs;

    StateFlusher(HostContext host) {
        this.host = host;
        lastProgressMs = host.getNowMs();
    }

    public void scheduleNextFlush() {
        // The first intervals are short, or the replay of a process that is killed repeatedly would grow without bound.
        long intervalMs =
                Math.min(host.options.limits().flushIntervalMs(), Math.max(FIRST_INTERVAL_MS, host.getUptimeMs()));
        // The random part keeps the replicas of a group from loading their disks at the same moment.
        flushDueTimeMs =
                host.getNowMs() + intervalMs - host.environment.random().nextLong(intervalMs / 4 + 1);
    }

    public void recordApplied(HostedGroup group, long byteCount) {
        changedGroups.add(group);
        appliedBytes += byteCount;
        lastProgressMs = host.getNowMs();
        unflushed = true;
    }

    public void request() {
        requested = true;
        host.turns.request();
    }

    /** Runs {@code onDurable} when a flush that starts after this call is durable. */
    public void request(Runnable onDurable) {
        callbacks.add(onDurable);
        request();
    }

    /** Starts a flush within {@link #COALESCING_DELAY_MS}, if anything has changed. */
    public void requestSoon() {
        flushDueTimeMs = Math.min(flushDueTimeMs, host.getNowMs() + COALESCING_DELAY_MS);
    }

    boolean isHung() {
        return running && host.getNowMs() - flushStartTimeMs >= FLUSH_HANG_TIMEOUT_MS;
    }

    /** Returns whether the store has taken no entry for long, as when one of its syncs hangs although the log's do not. */
    public boolean isStalledForLong() {
        return host.getNowMs() - lastProgressMs >= LONG_STALL_MS && host.stateStore.isWriteStalled();
    }

    public void onTick() {
        if (!host.stateStore.isWriteStalled()) {
            lastProgressMs = host.getNowMs();
        }
        boolean uncommitted = host.stateStore.getUncommittedByteCount() > 0;
        if (host.getNowMs() >= flushDueTimeMs && (unflushed || uncommitted)) {
            request();
        } else if (uncommitted && host.getNowMs() >= batchDueTimeMs && !host.isCoordinator()) {
            // A coordinator deletes little, and saves all running moves with each batch.
            commitBatch();
        }
    }

    /** Runs at the end of a turn, when no state machine is in the middle of an entry. */
    void onTurnEnd() {
        long flushBytes = host.budget.flushBytes();
        if (!running && (requested || appliedBytes >= flushBytes)) {
            startFlush();
        } else if (host.stateStore.getUncommittedByteCount()
                > Math.min(MAX_BATCH_BYTES, flushBytes / MIN_BATCHES_PER_FLUSH)) {
            commitBatch();
        }
    }

    /** Ends the store's batch. No state machine may be in the middle of an entry. */
    public void commitBatch() {
        changedGroups.drain(group -> group.saveAppliedState());
        host.stateStore.commit();
        unflushed = true;
        batchDueTimeMs = host.getNowMs() + BATCH_INTERVAL_MS;
    }

    private void startFlush() {
        commitBatch();
        running = true;
        flushStartTimeMs = host.getNowMs();
        requested = false;
        unflushed = false;
        appliedBytes = 0;
        scheduleNextFlush();
        List<Runnable> completions = new ArrayList<>();
        host.groups.values().forEach(group -> completions.add(group.prepareStateFlush()));
        completions.addAll(callbacks);
        callbacks = new ArrayList<>();
        host.stateStore.flush(() -> {
            running = false;
            completions.forEach(Runnable::run);
            host.turns.request();
        });
    }
}
