package io.shardfence.raft.recovery;

import io.shardfence.raft.replication.ReplicationGroup;

/** A replica, as recovery uses it. */
public interface RecoveryGroup extends ReplicationGroup {
    @Override
    Recovery getRecovery();

    @Override
    Divergence getDivergence();

    LogConflicts getConflicts();

    IntactCopies getIntactCopies();

    KeptCommits getKeptCommits();

    /** Ends the present pre-vote and vote, so that no reply to them counts. */
    void closeBallots();

    /** Reports that the recovery is complete, so that the replica may campaign. */
    void onRecovered();

    /** Ends every transfer of a snapshot from this replica, whose state is about to be discarded. */
    void closeOutgoingSnapshots();
}
