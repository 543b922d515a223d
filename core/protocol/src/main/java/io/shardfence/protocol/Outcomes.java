package io.shardfence.protocol;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;

/** Creates and classifies outcomes. */
public final class Outcomes {
    private Outcomes() {}

    public static Outcome.Builder createOk() {
        return Outcome.newBuilder().setStatus(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    public static Outcome createOutcome(OutcomeStatus status, String reason) {
        return Outcome.newBuilder().setStatus(status).setReason(reason).build();
    }

    public static Outcome createRejected(String reason) {
        return createOutcome(OutcomeStatus.OUTCOME_STATUS_REJECTED, reason);
    }

    public static Outcome createInvalid(String reason) {
        return createOutcome(OutcomeStatus.OUTCOME_STATUS_INVALID, reason);
    }

    public static Outcome createNotFound(String reason) {
        return createOutcome(OutcomeStatus.OUTCOME_STATUS_NOT_FOUND, reason);
    }

    public static Outcome createRetryable(String reason) {
        return createOutcome(OutcomeStatus.OUTCOME_STATUS_RETRYABLE, reason);
    }

    /** Returns {@code outcome} in the form that answers {@code request}. */
    public static AdminReply createFailure(AdminRequest request, Outcome outcome) {
        AdminReply.Builder reply = AdminReply.newBuilder();
        if (!request.hasCommand()) {
            return reply.setError(outcome).build();
        }
        return reply.setCommand(CommandReply.newBuilder()
                        .setId(request.getCommand().getId())
                        .setOutcome(outcome))
                .build();
    }

    /** Returns the outcome of a command or of a failed query. Its status is unspecified after a successful query. */
    public static Outcome getOutcome(AdminReply reply) {
        return reply.hasCommand() ? reply.getCommand().getOutcome() : reply.getError();
    }

    /** Returns whether the coordinator log holds {@code outcome}, so that no attempt of its command can end otherwise. */
    public static boolean isRecorded(Outcome outcome) {
        return outcome.hasTimeUs();
    }

    /** Returns whether {@code reply} replays a successful stop that a later start has released. */
    public static boolean isReleasedStop(CommandReply reply) {
        return reply.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_OK
                && reply.hasSafeToSnapshot()
                && !reply.getSafeToSnapshot();
    }

    /** Returns whether {@code outcome} is of a start that has released a stop whose volume snapshots must be discarded. */
    public static boolean hasInconsistentVolumes(Outcome outcome) {
        return outcome.hasVolumesConsistent() && !outcome.getVolumesConsistent();
    }
}
