package io.shardfence.shard.request;

import io.shardfence.raft.Replica;
import io.shardfence.shard.state.Extent;
import io.shardfence.shard.state.ShardState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * For each extent of a shard, a logical time since which every write of its rows has passed this server's {@link
 * LateWriteGuard}. Earlier writes may have come through another leader, another owner, a restore or an import.
 */
final class OwnershipTimes {
    /** Past it all are forgotten, which costs a confirmation or a failed watch for each extent. */
    private static final int MAX_ACQUISITION_COUNT = 1 << 14;

    private final LogicalClock clock;
    private final ShardState state;
    private final Replica replica;
    /** The value of {@link #lastChangeTime} at the first use of each acquisition, which later moves of other chunks leave alone. */
    private final Map<Acquisition, Long> times = new LinkedHashMap<>();

    private long term;
    private boolean isRestoring;
    private long loadChangeCount;
    private long commitCount = -1;
    private long lastChangeTime;
    private long loadId;
    private long loadStartTime;

    private record Acquisition(long storageId, long mapVersion) {}

    OwnershipTimes(LogicalClock clock, ShardState state, Replica replica) {
        this.clock = clock;
        this.state = state;
        this.replica = replica;
    }

    /** Notes a change of the term, the restore fence or the ownership. The earlier it runs, the fewer writes need a confirmation. */
    void updateTimes() {
        long loadChanges = state.getLoads().countRowChanges();
        boolean hasRestoreFence = !state.isCurrentRestoreToken(0);
        if ((replica.getTerm() != term && replica.isLeader())
                || hasRestoreFence != isRestoring
                || loadChanges != loadChangeCount) {
            loadChangeCount = loadChanges;
            term = replica.isLeader() ? replica.getTerm() : 0;
            isRestoring = hasRestoreFence;
            times.clear();
            lastChangeTime = clock.advanceTime();
        }
        if (state.getFence().hasLoad() && state.getFence().getLoad().getLoadId() != loadId) {
            loadId = state.getFence().getLoad().getLoadId();
            loadStartTime = clock.advanceTime();
        }
        if (state.getCommitCount() != commitCount) {
            commitCount = state.getCommitCount();
            lastChangeTime = clock.advanceTime();
        }
    }

    /** Returns a logical time by which the latest restore or import had begun, or 0. */
    long getLoadStartTime() {
        updateTimes();
        return loadStartTime;
    }

    /** This replica must lead, and its shard must own {@code chunk}. */
    long getTime(int chunk) {
        updateTimes();
        if (times.size() >= MAX_ACQUISITION_COUNT) {
            times.clear();
        }
        Extent extent = Objects.requireNonNull(state.getOwnership().findExtent(chunk));
        return times.computeIfAbsent(
                new Acquisition(extent.storageId(), extent.mapVersion()), unused -> lastChangeTime);
    }
}
