package io.shardfence.cli.init;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.InitialShard;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Topologies;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds the zones and hosts whose loss takes a group's quorum. With fewer than three, no layout avoids that. */
final class FailureDomains {
    private FailureDomains() {}

    static List<String> describeRisks(ClusterFile file) {
        List<String> risks = describeRisks(file, "host", NodeEntry::host);
        if (file.nodes().stream().map(NodeEntry::zone).distinct().count() > 1) {
            risks.addAll(describeRisks(file, "zone", NodeEntry::zone));
            risks.addAll(describeUnequalZones(file));
        }
        return risks;
    }

    /** A shard's replicas lie in different zones, so the only server of a zone can get every shard, however many servers the others have. */
    private static List<String> describeUnequalZones(ClusterFile file) {
        List<NodeEntry> servers = file.getNodes(NodeEntry.Role.SERVER);
        Map<String, Long> serverCountsByZone =
                servers.stream().collect(Collectors.groupingBy(NodeEntry::zone, Collectors.counting()));
        if (servers.size() == serverCountsByZone.size()) {
            return List.of();
        }
        return servers.stream()
                .filter(server -> serverCountsByZone.getOrDefault(server.zone(), 0L) == 1
                        && file.shards().size() > 1
                        && file.shards().stream()
                                .allMatch(shard -> shard.replicas().contains(server.name())))
                .map(
                        server -> server.name() + " is the only server of zone " + server.zone()
                                + ", so it has a replica of every shard, and limits the cluster's capacity; give the zones equal numbers of servers")
                .toList();
    }

    private static List<String> describeRisks(ClusterFile file, String kind, Function<NodeEntry, String> getDomain) {
        List<String> risks = new ArrayList<>();
        List<String> coordinators = file.getNodes(NodeEntry.Role.COORDINATOR).stream()
                .map(getDomain)
                .toList();
        Topologies.findCriticalDomain(coordinators)
                .ifPresent(domain -> risks.add(kind + " " + domain + " has "
                        + Collections.frequency(coordinators, domain) + " of " + coordinators.size()
                        + " coordinators, so they have no majority without it; put them on 3 " + kind
                        + "s with --coordinator-hosts"));
        Map<String, String> domainsByName = file.nodes().stream().collect(Collectors.toMap(NodeEntry::name, getDomain));
        long shardCount = file.shards().stream()
                .map(InitialShard::replicas)
                .filter(replicas -> Topologies.findCriticalDomain(
                                replicas.stream().map(domainsByName::get).toList())
                        .isPresent())
                .count();
        if (shardCount > 0) {
            risks.add(shardCount + " of " + file.shards().size() + " shards have no majority without one " + kind
                    + "; spread 3 replicas over servers on 3 " + kind + "s");
        }
        return risks;
    }
}
