package io.shardfence.routing;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import org.jspecify.annotations.Nullable;

/** The origin of some writes, such as a connection. See {@link ClusterClient#abandonWrites}. */
public final class Caller {
    /** By server, the logical times that were adopted before the abandonment. Null until then. */
    @Nullable
    Int2LongMap abandonmentTimes;

    /** The writes up to this sequence began before the abandonment. */
    long abandonmentSequence;

    /** 0 until {@link AbandonedWrites} has recorded one of its writes. */
    long id;

    boolean suspended;

    /**
     * Makes the abandonment provisional. No write of this caller is attempted or confirmed until {@link #endSuspension}.
     */
    public void suspendWrites() {
        suspended = true;
    }

    /** Ends any suspension, and withdraws the abandonment if {@code isWaiting}. */
    public void endSuspension(boolean isWaiting) {
        suspended = false;
        if (isWaiting) {
            abandonmentTimes = null;
        }
    }
}
