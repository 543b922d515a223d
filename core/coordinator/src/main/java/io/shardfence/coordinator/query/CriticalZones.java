package io.shardfence.coordinator.query;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Collects the zones whose loss would stop a group that is available now. Nodes without a zone form none. */
final class CriticalZones {
    private final LeaderContext context;
    private final Map<String, List<String>> groupsByZone = new TreeMap<>();
    private int dependentGroupCount;

    CriticalZones(LeaderContext context) {
        this.context = context;
    }

    void addGroup(GroupCondition group) {
        Map<String, Set<Integer>> nodesByZone = new TreeMap<>();
        Stream.concat(group.listVoters().stream(), group.getCommitWitnesses().stream())
                .map(node -> context.state().membership.findNode(node))
                .filter(node -> node != null && !node.getZone().isEmpty())
                .forEach(node -> nodesByZone
                        .computeIfAbsent(node.getZone(), unused -> new TreeSet<>())
                        .add(node.getId()));
        nodesByZone
                .values()
                .removeIf(nodes -> !group.isAvailable() || group.servesWithout(nodes, context.liveness()::isReachable));
        dependentGroupCount += nodesByZone.isEmpty() ? 0 : 1;
        nodesByZone
                .keySet()
                .forEach(zone -> groupsByZone
                        .computeIfAbsent(zone, unused -> new ArrayList<>())
                        .add(Groups.formatName(group.getGroup())));
    }

    /** Returns the names of the groups that depend on each zone. */
    Map<String, List<String>> getGroupsByZone() {
        return groupsByZone;
    }

    int getDependentGroupCount() {
        return dependentGroupCount;
    }
}
