package io.shardfence.checker;

/** The reply to a query for a job's state. */
public record JobObservation(String job, long invokeNs, long completeNs, State state) {
    public enum State {
        RUNNING,
        PAUSED,
        COMMITTED,
        ABORTED
    }

    boolean isTerminal() {
        return state == State.COMMITTED || state == State.ABORTED;
    }
}
