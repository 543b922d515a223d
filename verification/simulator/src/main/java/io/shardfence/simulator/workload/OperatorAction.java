package io.shardfence.simulator.workload;

/** What a simulated operator can do, with its base weight. Each is also a probe. */
public enum OperatorAction {
    STOP(5),
    START_BY_HOLD(2),
    RESHARD(10),
    DRAIN(1),
    ABORT(3),
    ABORT_BEFORE_BEGIN(1),
    UPDATE_JOB(2),
    UPDATE_SETTINGS(1),
    REMOVE_RULES(6),
    CHANGE_NODE(1),
    ADD_SHARD(1),
    RETRY(5),
    REUSE_ID(1),
    QUERY(5);

    private final int weight;

    OperatorAction(int weight) {
        this.weight = weight;
    }

    int getWeight() {
        return weight;
    }
}
