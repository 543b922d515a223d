package io.shardfence.raft.replication;

import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftBranch;
import java.util.List;

/** Whether a replica's log is of another history than its group's, as after a quorum has resumed from rolled-back disks. */
public interface DivergenceCheck {
    /** Returns whether a leader has shown that this replica's history has lost. It then only waits for a snapshot. */
    boolean isConfirmed();

    /**
     * Returns whether {@code branches} begins after every branch that this replica has committed. Its log may then continue this
     * one or be of a lost history, so the replica neither supports nor ignores it. See journal/bugs/history-3.md.
     */
    boolean isUndecidable(List<RaftBranch> branches);

    /** Records that this replica's history has lost, and that the snapshot that replaces it must reach {@code floor}. */
    void confirm(RaftAppliedState floor);

    /** Forgets the indexes of the lost history, because the state was discarded for the snapshot at {@code index}. */
    void onStateDiscarded(long index);
}
