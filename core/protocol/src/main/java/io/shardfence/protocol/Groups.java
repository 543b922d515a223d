package io.shardfence.protocol;

/** Raft group ids. A shard's group id is its shard number. */
public final class Groups {
    public static final int COORDINATOR = Limits.MAX_SHARD_COUNT;

    private Groups() {}

    public static String formatName(int group) {
        return group == COORDINATOR ? "coordinator" : "shard " + group;
    }

    public static int getQuorumSize(int voterCount) {
        return voterCount / 2 + 1;
    }
}
