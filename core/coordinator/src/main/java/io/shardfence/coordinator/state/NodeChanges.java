package io.shardfence.coordinator.state;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.Topology;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps of a command that adds or removes a node. Each returns a refusal, or null to continue. */
public final class NodeChanges {
    private static final int MAX_NODE_COUNT = 8192;

    private NodeChanges() {}

    public static List<NodeInfo> listAddedNodes(ChangeNodeCommand change) {
        return change.hasNode()
                ? Stream.concat(Stream.of(change.getNode()), change.getMoreNodesList().stream())
                        .toList()
                : List.of();
    }

    public static List<String> listRemovedNames(ChangeNodeCommand change) {
        return change.getRemove().isEmpty()
                ? List.of()
                : Stream.concat(Stream.of(change.getRemove()), change.getMoreRemovedList().stream())
                        .toList();
    }

    static @Nullable Outcome markLeaving(Topology.Builder next, ChangeNodeCommand change, String name) {
        for (NodeInfo.Builder node : next.getNodesBuilderList()) {
            if (node.getName().equals(name)) {
                if (change.getMoreRemovedCount() > 0
                        && (node.getLeaving() || node.getRole() != NodeRole.NODE_ROLE_SERVER)) {
                    return Outcomes.createRejected("node " + name
                            + (node.getLeaving()
                                    ? " is named twice, or is leaving already"
                                    : " is a coordinator; remove it by itself"));
                }
                if (change.hasNode() && change.getNode().getRole() != node.getRole()) {
                    return Outcomes.createRejected("node " + change.getNode().getName() + " cannot replace "
                            + node.getName() + ", which has another role");
                }
                node.setLeaving(true);
                return null;
            }
        }
        return Outcomes.createNotFound("node " + name + " does not exist");
    }

    static @Nullable Outcome findConflict(List<NodeInfo> nodes, NodeInfo added) {
        for (NodeInfo node : nodes) {
            if (node.getName().equals(added.getName())) {
                return Outcomes.createRejected("node name " + added.getName() + " is in use");
            }
            if (!node.getLeaving()
                    && node.getHost().equals(added.getHost())
                    && !Collections.disjoint(getPorts(node), getPorts(added))) {
                return Outcomes.createRejected("node " + node.getName() + " on " + node.getHost() + " uses ports "
                        + getPorts(node) + ", which overlap " + getPorts(added));
            }
        }
        return null;
    }

    /** Two spellings of one host or zone would count as separate failure domains. */
    static @Nullable Outcome findSecondSpelling(List<NodeInfo> nodes, NodeInfo added) {
        for (FailureDomain kind : FailureDomain.values()) {
            String addedName = kind.getName(added);
            List<String> spellings = nodes.stream()
                    .map(kind::getName)
                    .filter(name -> FailureDomain.normalizeName(name).equals(FailureDomain.normalizeName(addedName)))
                    .toList();
            if (!spellings.isEmpty() && !spellings.contains(addedName)) {
                return Outcomes.createRejected("'" + addedName + "' differs from the cluster's '" + spellings.get(0)
                        + "' only in case or a final dot; use that spelling");
            }
        }
        return null;
    }

    static @Nullable Outcome checkNodeCounts(Topology next, int replicaCount) {
        int serverCount = Membership.getMembers(next, NodeRole.NODE_ROLE_SERVER).size();
        int coordinatorCount =
                Membership.getMembers(next, NodeRole.NODE_ROLE_COORDINATOR).size();
        if (serverCount < replicaCount) {
            return Outcomes.createRejected(
                    "only " + serverCount + " servers would remain for " + replicaCount + " replicas of each shard");
        }
        if (coordinatorCount < 1 || coordinatorCount > Limits.MAX_COORDINATOR_COUNT) {
            return Outcomes.createRejected("a cluster needs 1 to " + Limits.MAX_COORDINATOR_COUNT
                    + " coordinators, but would have " + coordinatorCount);
        }
        return next.getNodesCount() > MAX_NODE_COUNT
                ? Outcomes.createRejected("the limit is " + MAX_NODE_COUNT + " nodes")
                : null;
    }

    private static List<Integer> getPorts(NodeInfo node) {
        return Stream.of(node.getPeerPort(), node.getHttpPort(), node.getRespPort())
                .filter(port -> port != 0)
                .toList();
    }
}
