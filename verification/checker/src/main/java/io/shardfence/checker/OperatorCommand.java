package io.shardfence.checker;

/**
 * An operator's command. Two commands with one id are the same command if and only if they are equal.
 *
 * @param hold the hold's name in a stop, or in a start of every hold of a name; otherwise empty
 * @param target the stop id of a start, or the job id of an abort; otherwise empty
 * @param arguments any text that represents the remaining arguments
 */
public record OperatorCommand(String id, Kind kind, String hold, String target, String arguments) {
    public static final String DEFAULT_HOLD = "default";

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
        String name = isPlainStart() ? DEFAULT_HOLD : hold;
        return kind == Kind.START && (target.isEmpty() ? name.equals(stop.hold) : target.equals(stop.id));
    }

    /** Returns whether this is a start that releases one default hold, or else is rejected. */
    boolean isPlainStart() {
        return kind == Kind.START && hold.isEmpty() && target.isEmpty();
    }

    boolean isStopOrAbort() {
        return kind == Kind.STOP || kind == Kind.ABORT;
    }
}
