package io.shardfence.raft.snapshot;

import io.shardfence.raft.recovery.RecoveryGroup;
import java.util.Collection;

/** A replica, as the sending and receiving of snapshots use it. */
public interface SnapshotGroup extends RecoveryGroup {
    @Override
    SnapshotReceiver getSnapshotReceiver();

    SnapshotSender getSnapshotSender();

    /** Returns all replicas of this process, including this one. They share its limits on concurrent transfers. */
    Collection<? extends SnapshotGroup> listHostedGroups();

    /** Reports that more of the log is durable, so that it can be acknowledged or committed. */
    void onLogDurable();
}
