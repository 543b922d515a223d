package io.shardfence.protocol;

import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.RebuildWait;
import io.shardfence.protocol.wire.ReplicaState;

/** Raft group ids. A shard's group id is its shard number. */
public final class Groups {
    public static final int COORDINATOR = Limits.MAX_SHARD_COUNT;

    private static final int GROUPS_PER_REBUILD = 32;
    private static final int MAX_REBUILD_COUNT = 32;

    /** Begins the {@code GroupProblem.reason} of a shard that has not served yet. */
    public static final String FORMING_REASON = "it is forming";

    private Groups() {}

    /** Returns whether {@code member} is being rebuilt, and is neither paused nor short of disk space. */
    public static boolean isRebuildAdvancing(MemberHealth member) {
        return member.getState() == ReplicaState.REPLICA_STATE_RECEIVING_SNAPSHOT
                && member.getRebuild().getWait() != RebuildWait.REBUILD_WAIT_DISK_SPACE
                && member.getRebuild().getWait() != RebuildWait.REBUILD_WAIT_PAUSED;
    }

    public static String formatName(int group) {
        return group == COORDINATOR ? "coordinator" : "shard " + group;
    }

    public static int getQuorumSize(int voterCount) {
        return voterCount / 2 + 1;
    }

    /**
     * Returns a limit on the concurrent rebuilds of small replicas, for a server that hosts {@code groupCount} groups. A rebuild needs
     * three flushes, and each flush brings nearer a compaction that rewrites files of all those groups.
     */
    public static int scaleRebuildLimit(int baseLimit, int groupCount) {
        return Math.max(baseLimit, Math.min(MAX_REBUILD_COUNT, groupCount / GROUPS_PER_REBUILD));
    }
}
