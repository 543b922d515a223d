package io.shardfence.checker;

/** The reply to a query for a job's state. */
public record JobObservation(String job, long invokeNs, long completeNs, State state) {
    public enum State {
        RUNNING,
        PAUSED,
        COMMITTED,
        ABORTED,
        FAILED
    }

    boolean isTerminal() {
        return state != State.RUNNING && state != State.PAUSED;
    }
}
