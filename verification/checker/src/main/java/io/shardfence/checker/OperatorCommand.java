package io.shardfence.checker;

/**
 * An operator's command. Two commands with one id are the same command if and only if they are equal.
 *
 * @param hold the hold's name in a stop, or in a start that has no target; otherwise empty
 * @param target the stop id of a start, or the job id of an abort; otherwise empty
 * @param arguments any text that represents the remaining arguments
 */
public record OperatorCommand(String id, Kind kind, String hold, String target, String arguments) {
    public enum Kind {
        STOP,
        START,
        RESHARD,
        DRAIN,
        ABORT,
        OTHER
    }

    /** Returns whether this is a start whose arguments allow it to release {@code stop}. */
    boolean mayRelease(OperatorCommand stop) {
        return kind == Kind.START && (target.isEmpty() ? hold.equals(stop.hold) : target.equals(stop.id));
    }

    boolean isStopOrAbort() {
        return kind == Kind.STOP || kind == Kind.ABORT;
    }
}
