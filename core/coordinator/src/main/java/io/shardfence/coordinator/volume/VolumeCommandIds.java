package io.shardfence.coordinator.volume;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.NodeRole;

/**
 * A parked coordinator cannot read its log, so it acts on {@code restore --volumes} or {@code recover --resume-history} before it
 * can know that the id is that of an earlier occasion. A replay of the old outcome would then leave the nodes waiting for ever. The
 * leader therefore logs such a command under an id that names the present occasion.
 */
public final class VolumeCommandIds {
    private VolumeCommandIds() {}

    /** Returns the id under which the log has, or is to have, {@code command}. */
    public static String resolveId(LeaderContext context, Command command) {
        AuditRecord record = command.hasRestoreVolumes() || command.hasResumeHistory()
                ? context.state().findCommand(command.getId())
                : null;
        if (record == null) {
            return command.getId();
        }
        return command.hasRestoreVolumes()
                ? resolveRestoreId(context.state(), command, record)
                : resolveResumeId(context, record);
    }

    private static String resolveRestoreId(ClusterState state, Command command, AuditRecord record) {
        ClusterHistory history = command.getVolumeRestore().getHistory();
        if (history.getWindowId() == 0
                || history.equals(record.getCommand().getVolumeRestore().getHistory())) {
            return command.getId();
        }
        String id = "restore-volumes-" + Histories.formatId(history.getId());
        return history.getId() != Topologies.getHistoryId(state.getTopology()) || state.findCommand(id) != null
                ? id
                : command.getId();
    }

    /** Beside a verified server no node needs the command, so there it is a late retry, which must not close a later window. */
    private static String resolveResumeId(LeaderContext context, AuditRecord record) {
        ClusterState state = context.state();
        boolean hasVerifiedServer = state.getTopology().getNodesList().stream()
                .anyMatch(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER
                        && context.liveness().isAlive(node.getId())
                        && !context.liveness().getRecentHeartbeat(node.getId()).getUnverified());
        return !hasVerifiedServer && state.volumes.getWindowId() > record.getTimeUs()
                ? "resume-history-" + state.volumes.getWindowId()
                : record.getCommand().getId();
    }
}
