package io.shardfence.coordinator.query;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.UpgradeActions;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.UpgradeCheck;
import io.shardfence.protocol.wire.UpgradeNode;
import io.shardfence.protocol.wire.UpgradeReply;
import io.shardfence.protocol.wire.UpgradeState;
import io.shardfence.protocol.wire.VersionReport;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Compares the versions in the nodes' heartbeats with the cluster version. A heartbeat may be outdated, so safety does not rest on
 * this check: a node that was rolled back meanwhile stops when it learns the new version.
 */
public record UpgradeQueries(LeaderContext context) {
    private static final int MAX_LISTED_NODE_COUNT = 5;

    /** The model's ProposeFinalization. */
    public UpgradeCheck checkUpgrade() {
        return checkNodes(listNodes());
    }

    UpgradeReply describeUpgrade() {
        List<UpgradeNode> nodes = listNodes();
        int clusterVersion = getClusterVersion();
        UpgradeCheck check = checkNodes(nodes);
        boolean hasNewerBuild = check.getTargetVersion() > clusterVersion;
        UpgradeReply.Builder reply = UpgradeReply.newBuilder()
                .setClusterVersion(clusterVersion)
                .setRollbackPossible(hasNewerBuild
                        && nodes.stream().allMatch(node -> node.getVersion().getActiveVersion() <= clusterVersion))
                .addAllNodes(nodes);
        if (!check.getRefusal().isEmpty()) {
            reply.setFinalizeRefusal(check.getRefusal());
        } else if (context.state().isRolledBack()) {
            reply.setFinalizeRefusal(ClusterState.ROLLBACK_REASON);
        } else if (hasNewerBuild && context.state().holds.isHeld()) {
            reply.setFinalizeRefusal(UpgradeActions.HOLD_REFUSAL);
        }
        if (nodes.stream()
                .map(node -> node.getVersion().getActiveVersion())
                .anyMatch(active -> active != 0 && active != clusterVersion)) {
            reply.setState(UpgradeState.UPGRADE_STATE_FINALIZING);
        } else if (!hasNewerBuild) {
            reply.setState(UpgradeState.UPGRADE_STATE_FINALIZED);
        } else {
            reply.setState(
                    reply.hasFinalizeRefusal()
                            ? UpgradeState.UPGRADE_STATE_IN_PROGRESS
                            : UpgradeState.UPGRADE_STATE_READY);
        }
        return reply.build();
    }

    /** Returns nothing once the node's connection has closed, because its next process may be of another build. */
    Optional<VersionReport> findVersion(int node) {
        return context.liveness().isReachable(node)
                ? Optional.of(context.liveness().getRecentHeartbeat(node).getVersion())
                : Optional.empty();
    }

    private UpgradeCheck checkNodes(List<UpgradeNode> nodes) {
        int targetVersion = nodes.stream()
                .mapToInt(node -> node.getVersion().getMaxVersion())
                .reduce(getClusterVersion(), Math::max);
        String refusal = formatNames(nodes, node -> !node.hasVersion())
                .map(names -> "the release of a silent node is unknown, so start or remove " + names)
                .or(() -> formatNames(nodes, node -> node.getVersion().getMaxVersion() < targetVersion)
                        .map(names -> "cluster version " + targetVersion + " needs a later release on " + names))
                .orElse("");
        return UpgradeCheck.newBuilder()
                .setTargetVersion(targetVersion)
                .setRefusal(refusal)
                .build();
    }

    private List<UpgradeNode> listNodes() {
        return context.state().getTopology().getNodesList().stream()
                .map(this::describeNode)
                .toList();
    }

    private UpgradeNode describeNode(NodeInfo info) {
        UpgradeNode.Builder node = UpgradeNode.newBuilder().setName(info.getName());
        findVersion(info.getId()).ifPresent(node::setVersion);
        return node.build();
    }

    private int getClusterVersion() {
        return Topologies.getClusterVersion(context.state().getTopology());
    }

    private static Optional<String> formatNames(List<UpgradeNode> nodes, Predicate<UpgradeNode> filter) {
        List<String> names =
                nodes.stream().filter(filter).map(UpgradeNode::getName).toList();
        int omittedCount = names.size() - MAX_LISTED_NODE_COUNT;
        return Optional.of(names.stream().limit(MAX_LISTED_NODE_COUNT).collect(Collectors.joining(", ")))
                .filter(listed -> !listed.isEmpty())
                .map(listed -> omittedCount > 0 ? listed + " and " + omittedCount + " more" : listed);
    }
}
