package io.shardfence.raft.context;

import io.shardfence.protocol.env.DeferredTask;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;

/** After each batch of input: applies a bounded number of entries, then sends and syncs for all groups at once. */
public final class TurnRunner {
    private static final int MAX_APPLIED_ENTRIES_PER_TURN = 4_096;
    private static final int MAX_APPLIED_ENTRIES_PER_GROUP = 64;
    private static final long MAX_APPLY_DURATION_MS = 3;
    private static final long STALL_POLL_INTERVAL_MS = 5;
    /**
     * How long a follower collects committed entries, so that it applies several while its state is in the processor's
     * cache. See journal/decisions/peak-writes.md.
     */
    private static final long APPLY_DELAY_MS = 40;

    private static final int MAX_DELAYED_BYTES = 64 << 10;

    private final HostContext host;
    private final DeferredTask task;
    private final GroupQueue applicableGroups = new GroupQueue();
    private final GroupQueue changedGroups = new GroupQueue();
    private final GroupQueue activeGroups = new GroupQueue();

    /** The followers that collect committed entries, with the time at which each applies them, in ascending order. */
    private final Object2LongLinkedOpenHashMap<HostedGroup> applyTimesMs = new Object2LongLinkedOpenHashMap<>();

    private boolean running;
    private boolean continuationScheduled;
    private boolean stallPollScheduled;
    private int applyBudget;

    TurnRunner(HostContext host) {
        this.host = host;
        task = new DeferredTask(host.scheduler, this::runTurn);
    }

    public void request() {
        if (!running) {
            task.request();
        }
    }

    public void requestApply(HostedGroup group) {
        applicableGroups.add(group);
        request();
    }

    public void requestDelayedApply(HostedGroup group) {
        if (group.getLog().getUnappliedBytes() > MAX_DELAYED_BYTES) {
            requestApply(group);
        } else if (!applyTimesMs.containsKey(group)) {
            applyTimesMs.put(group, host.scheduler.getNowMs() + APPLY_DELAY_MS);
        }
    }

    private void releaseDelayedGroups() {
        long nowMs = host.scheduler.getNowMs();
        while (!applyTimesMs.isEmpty() && applyTimesMs.getLong(applyTimesMs.firstKey()) <= nowMs) {
            requestApply(applyTimesMs.firstKey());
            applyTimesMs.removeFirstLong();
        }
    }

    public void requestFlush(HostedGroup group) {
        changedGroups.add(group);
        request();
    }

    /** Ticks the groups that changed since the last tick or wait for something. Idle groups are not visited. */
    public void tickActiveGroups() {
        releaseDelayedGroups();
        activeGroups.drain(group -> {
            if (group.onTick()) {
                activeGroups.add(group);
            }
        });
    }

    private void runTurn() {
        running = true;
        releaseDelayedGroups();
        // The disk works while entries are applied.
        host.syncer.flush();
        applyEntries();
        changedGroups.drain(group -> {
            activeGroups.add(group);
            group.flush();
        });
        host.flusher.onTurnEnd();
        host.outbox.flush();
        host.syncer.flush();
        running = false;
        boolean applicable = canApply();
        if (!applicable && !applicableGroups.isEmpty() && !stallPollScheduled) {
            stallPollScheduled = true;
            host.scheduler.schedule(STALL_POLL_INTERVAL_MS, () -> {
                stallPollScheduled = false;
                request();
            });
        }
        if (!continuationScheduled && (applicable || !changedGroups.isEmpty())) {
            // A timer, unlike a deferred task, is certain to let new input in first.
            continuationScheduled = true;
            host.scheduler.schedule(0, () -> {
                continuationScheduled = false;
                request();
            });
        }
    }

    private boolean canApply() {
        return !applicableGroups.isEmpty() && !host.stateStore.isWriteStalled();
    }

    private void applyEntries() {
        long deadlineMs = host.scheduler.getNowMs() + MAX_APPLY_DURATION_MS;
        applyBudget = MAX_APPLIED_ENTRIES_PER_TURN;
        while (applyBudget > 0 && canApply() && host.scheduler.getNowMs() < deadlineMs) {
            applicableGroups.visitFirst(
                    group -> applyBudget -= group.applyEntries(MAX_APPLIED_ENTRIES_PER_GROUP, deadlineMs));
        }
    }
}
