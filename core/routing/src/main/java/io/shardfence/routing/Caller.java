package io.shardfence.routing;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import org.jspecify.annotations.Nullable;

/** The origin of some writes, such as a connection. See {@link ClusterClient#abandonWrites}. */
public final class Caller {
    /** By server, the logical times that were adopted before the abandonment. Null until then. */
    @Nullable
    Int2LongMap abandonmentTimes;

    /** The position of the abandonment among the events that {@link AbandonedWrites} counts. */
    long abandonmentOrder;
}
