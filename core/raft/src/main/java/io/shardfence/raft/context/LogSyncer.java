package io.shardfence.raft.context;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;

/** Makes the writes of all groups in one turn durable with one sync. */
public final class LogSyncer {
    private static final int MAX_PENDING_SYNCS = 64;
    public static final long DISK_HANG_TIMEOUT_MS = 2_000;
    private static final long MAX_IDLE_MS = 10_000;

    /**
     * From this many voters, one sync suffices for a commit. A smaller group gets two, because it cannot recover from a
     * replica that has silently lost its last commit.
     */
    private static final int MIN_SINGLE_SYNC_VOTER_COUNT = 3;

    private final HostContext host;
    private final GroupQueue groups = new GroupQueue();
    private final LongArrayFIFOQueue startTimesMs = new LongArrayFIFOQueue();

    private long lastSyncTimeMs;

    LogSyncer(HostContext host) {
        this.host = host;
    }

    public void request(HostedGroup group) {
        groups.add(group);
        host.turns.request();
    }

    /** Saves one hard state again if the log has been idle, because a disk shows a hang only when it is written. */
    public void probeIdleDisk() {
        if (!host.sealed
                && startTimesMs.isEmpty()
                && host.getNowMs() - lastSyncTimeMs >= MAX_IDLE_MS
                && !host.stateStore.getDiskUsage().isOutOfSpace()) {
            host.groups.values().stream().findFirst().ifPresent(HostedGroup::saveState);
        }
    }

    public boolean isDiskHung() {
        return !startTimesMs.isEmpty() && host.getNowMs() - startTimesMs.firstLong() >= DISK_HANG_TIMEOUT_MS;
    }

    void flush() {
        if ((groups.isEmpty() && !host.witnessStore.needsSync()) || startTimesMs.size() >= MAX_PENDING_SYNCS) {
            return;
        }
        List<Runnable> completions = new ArrayList<>();
        groups.drain(group -> {
            completions.add(group.prepareSync());
            if (group.getVoters().size() < MIN_SINGLE_SYNC_VOTER_COUNT) {
                host.logStore.requestSecondSync();
            }
        });
        if (host.witnessStore.needsSync()) {
            completions.add(host.witnessStore.prepareSync());
        }
        lastSyncTimeMs = host.getNowMs();
        startTimesMs.enqueue(lastSyncTimeMs);
        host.logStore.sync(() -> {
            host.slowness.recordSync(host.getNowMs() - startTimesMs.dequeueLong());
            completions.forEach(Runnable::run);
            host.turns.request();
        });
    }
}
