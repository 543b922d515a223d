package io.shardfence.api.admin;

import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.wire.Outcome;

/** A query failed. Commands do not throw this: their outcome is in their reply. */
public final class AdminException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final Outcome outcome;

    public AdminException(Outcome outcome) {
        super(ProtoTrees.formatEnum(outcome.getStatus()) + ": " + outcome.getReason());
        this.outcome = outcome;
    }

    /** Returns the outcome, whose status is retryable, not_found, rejected or invalid. */
    public Outcome getOutcome() {
        return outcome;
    }
}
