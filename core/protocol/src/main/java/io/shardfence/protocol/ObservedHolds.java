package io.shardfence.protocol;

import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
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

    /**
     * Returns the {@code reply} to a start as a rejection if it has released no hold, and one named {@code holdName} remains. That hold
     * may be older than the start, because a leader that has restarted since the stop knows only a lower bound of its age.
     */
    public static CommandReply rejectIfNoneReleased(CommandReply reply, String holdName) {
        Outcome outcome = reply.getOutcome();
        if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK
                || outcome.getReleasedCount() > 0
                || outcome.getRemainingHoldsList().stream()
                        .noneMatch(hold -> hold.getName().equals(holdName))) {
            return reply;
        }
        return reply.toBuilder()
                .setOutcome(
                        outcome.toBuilder()
                                .setStatus(OutcomeStatus.OUTCOME_STATUS_REJECTED)
                                .setReason(
                                        "no hold of that name is known to be older than this start, so it released none; name a stop by its id"))
                .build();
    }
}
