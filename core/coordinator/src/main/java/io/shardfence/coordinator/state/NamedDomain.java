package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.Locale;

/** One zone or host, in any of its spellings. */
public record NamedDomain(FailureDomain kind, String name) {
    /** Exactly one of the two must be empty. */
    public static NamedDomain selectDomain(String zone, String host) {
        return zone.isEmpty() ? new NamedDomain(FailureDomain.HOST, host) : new NamedDomain(FailureDomain.ZONE, zone);
    }

    public List<NodeInfo> listNodes(Topology topology) {
        return topology.getNodesList().stream().filter(this::contains).toList();
    }

    public boolean contains(NodeInfo node) {
        return !kind.getName(node).isEmpty()
                && FailureDomain.normalizeName(kind.getName(node)).equals(FailureDomain.normalizeName(name));
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + " " + name;
    }
}
