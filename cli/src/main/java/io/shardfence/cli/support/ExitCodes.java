package io.shardfence.cli.support;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.OutcomeStatus;

/** The exit codes of all commands. */
public final class ExitCodes {
    public static final int OK = 0;
    public static final int FAILED = 1;
    public static final int INVALID = 2;
    public static final int REFUSED = 3;
    public static final int STOP_RELEASED = 4;
    public static final int RETRYABLE = 75;

    private ExitCodes() {}

    public static int getExitCode(CommandReply reply) {
        if (Outcomes.hasInconsistentVolumes(reply.getOutcome())) {
            return REFUSED;
        }
        return Outcomes.isReleasedStop(reply)
                ? STOP_RELEASED
                : getExitCode(reply.getOutcome().getStatus());
    }

    public static int getExitCode(OutcomeStatus status) {
        return switch (status) {
            case OUTCOME_STATUS_OK -> OK;
            case OUTCOME_STATUS_INVALID -> INVALID;
            case OUTCOME_STATUS_TOO_LATE,
                    OUTCOME_STATUS_ID_CONFLICT,
                    OUTCOME_STATUS_REJECTED,
                    OUTCOME_STATUS_NOT_FOUND -> REFUSED;
            case OUTCOME_STATUS_RETRYABLE, OUTCOME_STATUS_UNSPECIFIED, UNRECOGNIZED -> RETRYABLE;
        };
    }
}
