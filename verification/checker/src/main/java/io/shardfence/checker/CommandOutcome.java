package io.shardfence.checker;

import java.util.List;

/**
 * The outcome in a command's reply.
 *
 * @param timeUs the cluster time, or 0 if the outcome has none
 * @param mapVersion the map version, or {@link #NO_MAP_VERSION}
 * @param releasedStops the ids of the stops that a start released
 * @param encoding any text that represents all fields of the outcome, so that retries are compared in full
 */
public record CommandOutcome(Status status, long timeUs, long mapVersion, List<String> releasedStops, String encoding) {
    public static final long NO_MAP_VERSION = -1;

    /** Stands for a retryable error, and for no reply at all. */
    public static final CommandOutcome RETRYABLE =
            new CommandOutcome(Status.RETRYABLE, 0, NO_MAP_VERSION, List.of(), "");

    public enum Status {
        OK,
        RETRYABLE,
        TOO_LATE,
        ID_CONFLICT,
        REJECTED,
        NOT_FOUND,
        INVALID
    }

    public boolean isDefinite() {
        return status != Status.RETRYABLE;
    }
}
