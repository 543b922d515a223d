package io.shardfence.protocol;

import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.StopIds;

/** Builds the {@code observed_holds} of a start. */
public final class ObservedHolds {
    public static final String INITIAL_STOP_ID = "initial-stop";

    /** The logged reason of a plain start that has observed no default hold. */
    public static final String NO_DEFAULT_HOLD_REASON =
            "there is no default hold to release; if you had placed one, another start released it, and chunks may have moved";

    private ObservedHolds() {}

    /** Returns whether the cluster began with {@code hold}. An operator's stop may have the same id, but has a caller. */
    public static boolean isInitialHold(Hold hold) {
        return hold.getStopId().equals(INITIAL_STOP_ID) && hold.getCaller().isEmpty();
    }

    /**
     * Returns the stop ids of the holds named {@code holdName}, or of the default ones if that is empty, from the age {@code minAgeUs}.
     * The initial hold counts at any age, because the cluster file has placed it before every command.
     */
    public static StopIds listStopIds(StatusReply status, String holdName, long minAgeUs) {
        StopIds.Builder observed = StopIds.newBuilder();
        for (Hold hold : status.getHoldsList()) {
            // A leader of release 0.7.0 reports no age.
            long ageUs = hold.hasAgeUs() ? hold.getAgeUs() : status.getTimeUs() - hold.getSinceUs();
            if (hold.getName().equals(holdName.isEmpty() ? Defaults.HOLD_NAME : holdName)
                    && (ageUs >= minAgeUs || isInitialHold(hold))) {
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
        if (outcome.getReason().equals(NO_DEFAULT_HOLD_REASON) && hasRemainingHold(outcome, Defaults.HOLD_NAME)) {
            return createRejection(
                    reply,
                    "no default hold is known to be older than this start, so it released none; name a stop by its id. If yours is not among the remaining holds, another start released it, and chunks may have moved");
        }
        if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK
                || outcome.getReleasedCount() > 0
                || !hasRemainingHold(outcome, holdName)) {
            return reply;
        }
        return createRejection(
                reply,
                "no hold of that name is known to be older than this start, so it released none; name a stop by its id");
    }

    private static boolean hasRemainingHold(Outcome outcome, String holdName) {
        return outcome.getRemainingHoldsList().stream()
                .anyMatch(hold -> hold.getName().equals(holdName));
    }

    private static CommandReply createRejection(CommandReply reply, String reason) {
        return reply.toBuilder()
                .setOutcome(reply.getOutcome().toBuilder()
                        .setStatus(OutcomeStatus.OUTCOME_STATUS_REJECTED)
                        .setReason(reason))
                .build();
    }
}
