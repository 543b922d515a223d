package io.shardfence.coordinator.context;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The servers by what placement may do with them. A server that has only just fallen silent or stalled is in no set.
 *
 * @param available may receive replicas and leadership
 * @param lost are silent, stalled or have a damaged store, and their replicas are rebuilt even under a hold
 * @param leaving are not lost, and no hold or pause bars their removal
 * @param inMaintenance keep their replicas, but lead no shard; this includes those whose repair is deferred
 */
public record ServerStates(
        Set<Integer> available, Set<Integer> lost, Set<Integer> leaving, Set<Integer> inMaintenance) {
    /** This replaces the repair timeout for a server that the operator has given up. */
    private static final long LEAVING_SILENCE_TIMEOUT_MS = 1_000;

    public static ServerStates classifyServers(LeaderContext context, Topology topology) {
        ServerStates states = new ServerStates(
                new LinkedHashSet<>(), new LinkedHashSet<>(), new LinkedHashSet<>(), new LinkedHashSet<>());
        topology.getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .forEach(node -> states.addServer(context, node));
        return states;
    }

    public static boolean isInMaintenance(LeaderContext context, NodeInfo node) {
        return node.hasMaintenanceEndTimeUs() && node.getMaintenanceEndTimeUs() > context.getNowUs();
    }

    /** Returns whether operators should see {@code node} as down. */
    public static boolean isDown(LeaderContext context, NodeInfo node) {
        return !context.liveness().isReachable(node.getId()) || isStalled(context, node);
    }

    /** Returns whether {@code node} sends heartbeats, but has not worked for the repair timeout. Without replicas, no group shows that. */
    public static boolean isStalled(LeaderContext context, NodeInfo node) {
        return context.liveness().isReachable(node.getId())
                && !context.liveness().isWorking(node.getId())
                && context.liveness().getSilentMs(node.getId())
                        >= context.state().getSettings().getRepairTimeoutMs();
    }

    /** Returns the servers that would be repaired, now or after the repair timeout, had fewer fallen silent together. */
    public static List<NodeInfo> listDeferredServers(LeaderContext context) {
        return context.state().getTopology().getNodesList().stream()
                .filter(node -> isRepairDeferred(context, node) && !isInMaintenance(context, node))
                .toList();
    }

    private static boolean isRepairDeferred(LeaderContext context, NodeInfo node) {
        return !isGivenUp(context, node)
                && !context.state().getTopology().getLostNodesList().contains(node.getId())
                && context.liveness()
                        .getMassOutages()
                        .isDeferred(node.getId(), context.state().getSettings().getRepairTimeoutMs())
                && !context.state().repairApprovals.isApproved(node.getId(), context.getNowUs());
    }

    /** Returns whether {@code node} is among the {@link #lost} servers of the present topology, without classifying the others. */
    public static boolean isLost(LeaderContext context, int node) {
        NodeInfo info = context.state().membership.findNode(node);
        return info != null && info.getRole() == NodeRole.NODE_ROLE_SERVER && isLost(context, info);
    }

    private static boolean isLost(LeaderContext context, NodeInfo server) {
        if (context.liveness().getRecentHeartbeat(server.getId()).getStoreDamaged()
                || context.state().getTopology().getLostNodesList().contains(server.getId())) {
            return true;
        }
        long silentMs = context.liveness().getSilentMs(server.getId());
        long timeoutMs = isGivenUp(context, server)
                ? LEAVING_SILENCE_TIMEOUT_MS
                : context.state().getSettings().getRepairTimeoutMs();
        return silentMs >= timeoutMs && !isInMaintenance(context, server) && !isRepairDeferred(context, server);
    }

    /**
     * Returns whether {@code server} has not run steadily since before a command removed it. One that falls silent later may only
     * be restarting, and a repair would ignore the job's pause, the holds and the spread over zones.
     */
    private static boolean isGivenUp(LeaderContext context, NodeInfo server) {
        if (!server.getLeaving() || context.liveness().isWorking(server.getId())) {
            return false;
        }
        // A coordinator that has restarted knows only the silence, which it takes over from the others.
        long absentMs = Math.max(
                context.liveness().getUnsteadyMs(server.getId()),
                context.liveness().getSilentMs(server.getId()));
        long absentSinceUs = context.getNowUs() - 1000 * absentMs;
        return context.state().jobs.listRemovals(server.getName()).stream()
                .anyMatch(job -> absentSinceUs <= job.getDescription().getBeginTimeUs());
    }

    public boolean needsReplacement(int server) {
        return lost.contains(server) || leaving.contains(server);
    }

    public boolean needsAnyReplacement(List<Integer> replicas) {
        return !(lost.isEmpty() && leaving.isEmpty())
                && !(Collections.disjoint(lost, replicas) && Collections.disjoint(leaving, replicas));
    }

    /** Returns those of {@code replicas} that need no replacement, or all if there is none. */
    public List<Integer> listRemaining(List<Integer> replicas) {
        List<Integer> remaining =
                replicas.stream().filter(server -> !needsReplacement(server)).toList();
        return remaining.isEmpty() ? replicas : remaining;
    }

    private void addServer(LeaderContext context, NodeInfo node) {
        int id = node.getId();
        if (isLost(context, node)) {
            lost.add(id);
        } else if (node.getLeaving() && context.state().nodes.canContinueRemoval(node)) {
            leaving.add(id);
        } else if (isInMaintenance(context, node) || isRepairDeferred(context, node)) {
            inMaintenance.add(id);
        } else if (!node.getLeaving() && context.liveness().isWorking(id)) {
            available.add(id);
        }
    }
}
