package io.shardfence.protocol;

import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.VolumeMarker;

/** The rules of a restore of volumes that nodes and coordinators share. */
public final class VolumeRestores {
    /** The {@code ClusterHistory.window_id} of a history that {@code restore --volumes --unmarked} began. */
    public static final long UNMARKED_WINDOW_ID = -1;

    public static final String MARKER_REMEDY =
            "its data directory has the marker of a volume snapshot. If the volumes of all nodes were restored, start"
                    + " them and run `shardfence restore --volumes`. If the nodes only lost power while snapshots were being taken, run"
                    + " `shardfence recover --resume-history`. Beside a running cluster, the node goes on by itself";

    /** Volumes that were copied under one hold have no decision that the coordinators' lack. */
    public static final String ROLLBACK_REFUSAL =
            "the volumes do not fit together: a server has acted on coordinators' entries that their volumes lack, so discarded rows"
                    + " may be back and chunks may have two owners or none. If a node was not restored, stop every node, empty that"
                    + " one's data directory, put all volumes back again, and repeat the command. If all were restored, they are not"
                    + " from one stop; `shardfence recover --coordinators` then rebuilds the chunk map from the shards";

    private VolumeRestores() {}

    /** Returns whether a restore began {@code history}, and the node with {@code marker} has adopted it. */
    public static boolean isRestoredFrom(ClusterHistory history, VolumeMarker marker) {
        return history.getWindowId() != 0 && history.getParentId() == marker.getHistoryId();
    }

    /** Returns the history of the restore that {@code marker} has accepted, whose id is 0 if there is none. */
    public static ClusterHistory getAcceptedHistory(VolumeMarker marker) {
        return marker.getRestore().getVolumeRestore().getHistory();
    }
}
