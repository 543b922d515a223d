package io.shardfence.protocol;

import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.StopIds;

/** Builds the {@code observed_holds} of a start. */
public final class ObservedHolds {
    private ObservedHolds() {}

    /** Returns the stop ids of the holds named {@code holdName}, or of the default ones if that is empty. */
    public static StopIds listStopIds(StatusReply status, String holdName) {
        StopIds.Builder observed = StopIds.newBuilder();
        for (Hold hold : status.getHoldsList()) {
            if (hold.getName().equals(holdName.isEmpty() ? Defaults.HOLD_NAME : holdName)) {
                observed.addStopIds(hold.getStopId());
            }
        }
        return observed.build();
    }
}
