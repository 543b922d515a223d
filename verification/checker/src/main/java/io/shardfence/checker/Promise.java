package io.shardfence.checker;

/** The promises that a history is checked against. */
public enum Promise {
    STOP(1, "No ownership change commits between a stop's OK and the next start"),
    ABORT(2, "An acknowledged abort ends aborted, never committed"),
    NO_FALSE_OK(3, "Stop and abort answer within 30 s, and never with a false OK"),
    OWNERSHIP(4, "Every chunk has exactly one owner, and no acknowledged write is lost"),
    RETRY(5, "A retried command returns its original outcome"),
    SNAPSHOT(6, "Snapshots of one stop claim every chunk once and hold every acknowledged write"),
    LINEARIZABILITY(7, "Reads and writes of one key are linearizable"),
    LIVENESS(8, "With reachable quorums, commands get definite outcomes and moves and jobs finish"),
    // Promise 9 says that the others hold under faults.
    BACKUP(10, "A backup is one instant of the cluster");

    private final int number;
    private final String statement;

    Promise(int number, String statement) {
        this.number = number;
        this.statement = statement;
    }

    public int getNumber() {
        return number;
    }

    public String getStatement() {
        return statement;
    }
}
