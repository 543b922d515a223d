package io.shardfence.raft.lost;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.SurvivingReplica;
import io.shardfence.protocol.wire.SurvivingWitness;
import io.shardfence.protocol.wire.SurvivorReport;
import io.shardfence.protocol.wire.Topology;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What the nodes have reported in one round.
 *
 * @param topology that of the node that has asked
 * @param lostNodes those of the request and of earlier ones
 * @param reports by node
 * @param parkedNodes those that run, but have no report until they have opened their replicas
 */
record SurveyResult(
        Topology topology, Set<Integer> lostNodes, Map<Integer, SurvivorReport> reports, Set<Integer> parkedNodes) {
    /** Returns the plans of all groups, the coordinators first. */
    List<GroupPlan> planGroups() {
        Map<Integer, Map<Integer, SurvivingReplica>> replicasByGroup = new TreeMap<>();
        Map<Integer, Map<Integer, SurvivingWitness>> witnessesByGroup = new TreeMap<>();
        reports.forEach((node, report) -> {
            report.getReplicasList()
                    .forEach(replica -> replicasByGroup
                            .computeIfAbsent(replica.getGroup(), group -> new TreeMap<>())
                            .put(node, replica));
            report.getWitnessesList()
                    .forEach(witness -> witnessesByGroup
                            .computeIfAbsent(witness.getGroup(), group -> new TreeMap<>())
                            .put(node, witness));
        });
        return IntStream.concat(IntStream.of(Groups.COORDINATOR), IntStream.range(0, topology.getShardsCount()))
                .mapToObj(group -> new GroupPlan(
                        this,
                        group,
                        replicasByGroup.getOrDefault(group, Map.of()),
                        witnessesByGroup.getOrDefault(group, Map.of())))
                .toList();
    }

    boolean hasAnswered(int node) {
        return reports.containsKey(node) || parkedNodes.contains(node);
    }

    /** Returns whether {@code node} has sent no report, although it is neither lost nor removed. */
    boolean isSilent(int node) {
        return !reports.containsKey(node)
                && !lostNodes.contains(node)
                && (node > Topologies.getMaxNodeId(topology) || findNode(node).isPresent());
    }

    boolean isFenced() {
        return reports.values().stream().allMatch(SurvivorReport::getIsFencing);
    }

    boolean hasCoordinatorState() {
        return reports.values().stream()
                .flatMap(report -> report.getReplicasList().stream())
                .anyMatch(replica -> replica.getGroup() == Groups.COORDINATOR
                        && replica.getHasState()
                        && !replica.getLacksHistory()
                        && replica.getLastIndex() > 1);
    }

    /** Returns the nodes with a later topology and a replica of a shard that {@link #topology} lacks, and that no plan would cover. */
    List<Integer> listNodesWithUnknownShards() {
        return reports.entrySet().stream()
                .filter(entry -> entry.getValue().getTopologyVersion() > topology.getVersion()
                        && entry.getValue().getReplicasList().stream()
                                .anyMatch(replica -> replica.getGroup() != Groups.COORDINATOR
                                        && replica.getGroup() >= topology.getShardsCount()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether the coordinators have a leader with this topology, and no node has a later one. */
    boolean isTopologyCurrent() {
        return reports.values().stream().allMatch(report -> report.getTopologyVersion() <= topology.getVersion())
                && reports.values().stream()
                        .filter(report -> report.getTopologyVersion() == topology.getVersion())
                        .flatMap(report -> report.getReplicasList().stream())
                        .anyMatch(replica -> replica.getGroup() == Groups.COORDINATOR
                                && replica.getIsServing()
                                && !replica.getLacksHistory());
    }

    List<String> getNames(Collection<Integer> nodes) {
        return nodes.stream()
                .map(node -> findNode(node).map(NodeInfo::getName).orElse("node " + node))
                .toList();
    }

    String joinNames(Collection<Integer> nodes) {
        return String.join(", ", getNames(nodes));
    }

    private Optional<NodeInfo> findNode(int id) {
        return topology.getNodesList().stream()
                .filter(node -> node.getId() == id)
                .findFirst();
    }
}
