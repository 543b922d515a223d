package io.shardfence.protocol;

import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.StopIds;

/** Builds the {@code observed_holds} of a start. */
public final class ObservedHolds {
    private ObservedHolds() {}

    /** Returns the stop ids of the holds named {@code holdName}, or of the default ones if that is empty, from the age {@code minAgeUs}. */
    public static StopIds listStopIds(StatusReply status, String holdName, long minAgeUs) {
        StopIds.Builder observed = StopIds.newBuilder();
        for (Hold hold : status.getHoldsList()) {
            // A leader of release 0.7.0 reports no age.
            long ageUs = hold.hasAgeUs() ? hold.getAgeUs() : status.getTimeUs() - hold.getSinceUs();
            if (hold.getName().equals(holdName.isEmpty() ? Defaults.HOLD_NAME : holdName) && ageUs >= minAgeUs) {
                observed.addStopIds(hold.getStopId());
            }
        }
        return observed.build();
    }
}
