package io.shardfence.raft.replication;

/** How far a replica has come in proving, after its start, that its log has every entry that it may have acknowledged. */
public interface RecoveryProgress {
    /** Returns whether enough peers have answered to determine the position that the log must reach. */
    boolean hasEnoughAnswers();

    /** Returns whether the replica may vote, and whether its acknowledgements count toward a quorum. */
    boolean isComplete();

    /** Returns whether the recovered entries are applied. Until then the replica may lack table files that they name. */
    boolean hasAppliedRecoveredLog();
}
