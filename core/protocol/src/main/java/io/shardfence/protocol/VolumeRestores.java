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
