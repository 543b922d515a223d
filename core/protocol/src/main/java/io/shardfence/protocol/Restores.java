package io.shardfence.protocol;

import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreState;

/** What coordinators and clients agree on about a restore. */
public final class Restores {
    public static final String UNFINISHED_REASON = "a restore is running or was interrupted, so rows are missing; wait"
            + " for it, resume it with the same `shardfence restore`, or delete its rows with `shardfence restore --discard`";

    private Restores() {}

    public static boolean isUnfinished(RestoreRecord restore) {
        return restore.getState() == RestoreState.RESTORE_STATE_UNFINISHED;
    }

    /** Returns the value that shards require of every operation. */
    public static long getToken(RestoreRecord restore) {
        return isUnfinished(restore) ? restore.getVersion() : 0;
    }

    /** Returns why a shard refused a request with {@code restoreToken}, as a predicate whose subject is the shard. */
    public static String describeRefusal(long restoreToken) {
        return restoreToken == 0
                ? "refuses requests: " + UNFINISHED_REASON
                : "refuses this restore, which was abandoned or taken over by another `shardfence restore`";
    }
}
