package io.shardfence.raft;

import io.shardfence.protocol.env.DeferredTask;

/** After each batch of input: applies a bounded number of entries, then sends and syncs for all groups at once. */
final class TurnRunner {
    private static final int MAX_APPLIED_ENTRIES_PER_TURN = 4_096;
    private static final int MAX_APPLIED_ENTRIES_PER_GROUP = 64;
    private static final long MAX_APPLY_DURATION_MS = 3;
    private static final long STALL_POLL_INTERVAL_MS = 5;

    private final HostContext host;
    private final DeferredTask task;
    private final GroupQueue applicableGroups = new GroupQueue();
    private final GroupQueue changedGroups = new GroupQueue();
    private final GroupQueue activeGroups = new GroupQueue();
    private boolean running;
    private boolean continuationScheduled;
    private boolean stallPollScheduled;
    private int applyBudget;

    TurnRunner(HostContext host) {
        this.host = host;
        task = new DeferredTask(host.scheduler, this::runTurn);
    }

    void request() {
        if (!running) {
            task.request();
        }
    }

    void requestApply(RaftGroup group) {
        applicableGroups.add(group);
        request();
    }

    void requestFlush(RaftGroup group) {
        changedGroups.add(group);
        request();
    }

    /** Ticks the groups that changed since the last tick or wait for something. Idle groups are not visited. */
    void tickActiveGroups() {
        activeGroups.drain(group -> {
            if (group.onTick()) {
                activeGroups.add(group);
            }
        });
    }

    private void runTurn() {
        running = true;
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
                    group -> applyBudget -= group.applier.applyEntries(MAX_APPLIED_ENTRIES_PER_GROUP, deadlineMs));
        }
    }
}
