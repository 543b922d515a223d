package io.shardfence.simulator.cluster;

/** A step of the protocol that can trigger a fault, a command or a burst of writes. */
public enum Trigger {
    COORDINATOR_ELECTED,
    SHARD_ELECTED,
    MOVE_OPENED,
    FREEZE_SENT,
    FREEZE_APPLIED,
    PREPARE_APPLIED,
    MOVE_COMMITTED,
    COMMIT_APPLIED,
    STOP_APPLIED,
    START_APPLIED,
    ABORT_APPLIED,
    OUTCOME_DECIDED,
    TOPOLOGY_CHANGED,
    SPLIT_APPLIED,
    WRITE_APPLIED
}
