package io.shardfence.coordinator.move;

/** How far a copy's move has come, as the leader knows it. For one move id the stage only advances, except that a donor can revoke CAUGHT_UP. */
public enum MoveStage {
    /** A kept copy, or a reshard's copy that has not started or is paused. */
    NO_MOVE,
    COPYING,
    CAUGHT_UP,
    /** This leader directs the freeze, or found that an earlier one did. */
    FREEZING,
    /** Both shards' receipts are here. */
    RECEIPTED,
    /** A commit or an abort is proposed. */
    DECIDING,
    COMMITTED,
    /** CloseMove is proposed. */
    CLOSING;

    public boolean isBefore(MoveStage other) {
        return compareTo(other) < 0;
    }

    public boolean isFrozen() {
        return this == FREEZING || this == RECEIPTED;
    }
}
