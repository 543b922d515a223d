package io.shardfence.coordinator.request;

import io.shardfence.coordinator.leader.Leader;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.VolumeRestores;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.MarkerReport;
import io.shardfence.protocol.wire.MarkerVerdict;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.VolumeMessage;
import io.shardfence.raft.Quorums;
import io.shardfence.raft.volume.MarkerKeeper;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells each node that has started with a marker whether its disk is outdated. That verdict lets it start its replicas. */
record MarkerVerdicts(
        Environment env,
        NodeHistory history,
        Supplier<@Nullable LocalReplica> local,
        BooleanSupplier awaitsLoggedRestore,
        BooleanSupplier hasResumeCommand,
        IntPredicate runsReplicas) {

    void onReport(int node, MarkerReport report) {
        LocalReplica replica = local.get();
        if (report.getVerdictId() == 0 || replica == null) {
            return;
        }
        int leader = replica.getReplica().getLeader();
        if (report.getCoordinatorsList().contains(node)) {
            // There may be no leader without this coordinator, so any state decides.
            sendVerdict(node, node, report, false);
        } else if (leader == env.nodeId()) {
            sendConfirmedVerdict(node, node, report);
        } else if (leader != 0) {
            MarkerKeeper.sendMessage(
                    env, leader, VolumeMessage.newBuilder().setReport(report).setForwardedServer(node));
        }
    }

    void onForwardedMessage(int peer, VolumeMessage message) {
        if (message.hasReport()) {
            sendConfirmedVerdict(peer, message.getForwardedServer(), message.getReport());
        } else {
            MarkerKeeper.sendMessage(
                    env, message.getForwardedServer(), message.toBuilder().clearForwardedServer());
        }
    }

    private void sendConfirmedVerdict(int peer, int node, MarkerReport report) {
        LocalReplica replica = local.get();
        if (replica != null && replica.getLeader() != null) {
            replica.getReplica().confirmRead(confirmed -> {
                if (confirmed) {
                    sendVerdict(peer, node, report, true);
                }
            });
        }
    }

    /** Coordinators from after the snapshots are never verified, so they cannot draw a restored node into their history. */
    private void sendVerdict(int peer, int node, MarkerReport report, boolean isStateCurrent) {
        LocalReplica replica = local.get();
        ClusterState state = replica == null ? null : replica.getState();
        if (state == null || awaitsLoggedRestore.getAsBoolean()) {
            return;
        }
        long windowId = report.getMarker().getWindowId();
        boolean isRestored = VolumeRestores.isRestoredFrom(history.getHistory(), report.getMarker());
        if (isStateCurrent && windowId > state.volumes.getWindowId() && hasResumeCommand.getAsBoolean()) {
            // The coordinators have gone on from a survivor that lacks this window, so no logged resumption can name
            // it.
            sendToNode(peer, node, MarkerVerdict.newBuilder().setVerdictId(report.getVerdictId()));
            return;
        }
        if (!history.isVerified()
                && !isRestored
                && windowId != state.volumes.getResumedWindowId()
                && !(isClosedWindow(state, windowId) && areMajoritiesRunning(state.getTopology()))) {
            return;
        }
        if (isStateCurrent && isRestored && awaitsClaim(state, node, windowId)) {
            advanceClaim(peer, node, report);
            return;
        }
        // A claim is logged as the deletion of the marker of `windowId`, so the claimed marker counts as the next
        // window's.
        long effectiveWindowId = report.getMarker().getClaimed() ? windowId + 1 : windowId;
        boolean hasMissedWindow = !isStateCurrent && windowId > state.volumes.getWindowId();
        // An `--unmarked` restore that began no history leaves such a marker.
        boolean isLeftOver = !isRestored && windowId == 0;
        MarkerVerdict.Builder verdict = MarkerVerdict.newBuilder()
                .setVerdictId(report.getVerdictId())
                .setOutdated(!hasMissedWindow && !isLeftOver && state.volumes.isOutdated(node, effectiveWindowId))
                .setOpen(hasMissedWindow || (state.volumes.isOpen() && state.volumes.getWindowId() == windowId));
        sendToNode(peer, node, verdict);
    }

    /**
     * A restored replica counts towards its own majority, which is safe for only one copy of its volume. So the log must make all other
     * copies outdated before the server starts a replica. Volumes of an {@code --unmarked} restore cannot join that history again.
     */
    private boolean awaitsClaim(ClusterState state, int node, long windowId) {
        return Topologies.getClusterVersion(state.getTopology()) >= VersionRange.VERSION_9
                && history.getHistory().getWindowId() == windowId
                && !state.volumes.isOutdated(node, windowId);
    }

    /** The disk has the claim before the log does, so that a power cut between the two does not make that disk outdated. */
    private void advanceClaim(int peer, int node, MarkerReport report) {
        LocalReplica replica = local.get();
        Leader leader = replica == null ? null : replica.getLeader();
        if (!report.getMarker().getClaimed()) {
            sendToNode(
                    peer,
                    node,
                    MarkerVerdict.newBuilder()
                            .setVerdictId(report.getVerdictId())
                            .setRequiresClaim(true));
        } else if (leader != null) {
            leader.logMarkerClaim(node, report.getMarker().getWindowId(), () -> sendVerdict(peer, node, report, true));
        }
    }

    private static boolean isClosedWindow(ClusterState state, long windowId) {
        return windowId < state.volumes.getWindowId()
                || (windowId == state.volumes.getWindowId() && !state.volumes.isOpen());
    }

    /**
     * The model's hasRunningMajority. After a cold start the verification needs these groups, and their recoveries need the parked
     * node. A restore of volumes would have parked a majority of each group, so the verdict spoils no restore.
     */
    private boolean areMajoritiesRunning(Topology topology) {
        long runningShardCount = topology.getWitnessShardsList().stream()
                .filter(shard -> isMajorityRunning(Topologies.listReplicas(topology, shard)))
                .count();
        return runningShardCount >= Groups.getQuorumSize(topology.getWitnessShardsCount())
                && isMajorityRunning(Topologies.listStartedCoordinators(topology));
    }

    private boolean isMajorityRunning(List<Integer> nodes) {
        return Quorums.hasQuorum(nodes, runsReplicas);
    }

    private void sendToNode(int peer, int node, MarkerVerdict.Builder verdict) {
        MarkerKeeper.sendMessage(
                env, peer, VolumeMessage.newBuilder().setVerdict(verdict).setForwardedServer(peer == node ? 0 : node));
    }
}
