package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.Hold;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Bounds the list of holds that every status repeats, and that the outcome of every start stores for ever. */
public final class HoldLists {
    private static final int MAX_DETAILED_BYTES = 64 << 10;

    private HoldLists() {}

    /** Returns all {@code holds}, without the reasons and callers of those after the first {@link #MAX_DETAILED_BYTES}. */
    public static List<Hold> limitDetails(Collection<Hold> holds) {
        List<Hold> limited = new ArrayList<>(holds.size());
        long detailBytes = 0;
        for (Hold hold : holds) {
            boolean isDetailed = detailBytes < MAX_DETAILED_BYTES;
            limited.add(
                    isDetailed
                            ? hold
                            : hold.toBuilder().clearReason().clearCaller().build());
            detailBytes += isDetailed
                    ? hold.getReasonBytes().size() + hold.getCallerBytes().size()
                    : 0;
        }
        return limited;
    }
}
