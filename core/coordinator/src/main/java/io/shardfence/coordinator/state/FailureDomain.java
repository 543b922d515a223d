package io.shardfence.coordinator.state;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;

/** A kind of set of servers that can fail together. */
public enum FailureDomain {
    ZONE,
    HOST;

    /** Returns what all spellings of the host or zone {@code name} share. */
    public static String normalizeName(String name) {
        return name.replaceFirst("\\.$", "").toLowerCase(Locale.ROOT);
    }

    public String getName(NodeInfo node) {
        return this == ZONE ? node.getZone() : node.getHost();
    }

    /** Describes the domain of this kind without which {@code replicas} have no quorum, such as "zone a". */
    public Optional<String> findCritical(IntFunction<NodeInfo> getNode, List<Integer> replicas) {
        List<String> domains = new ArrayList<>(replicas.size());
        for (int node : replicas) {
            domains.add(getName(getNode.apply(node)));
        }
        return Topologies.findCriticalDomain(domains)
                .map(domain -> name().toLowerCase(Locale.ROOT) + " " + (domain.isEmpty() ? "(unnamed)" : domain));
    }

    /** Describes a domain that the quorum of {@code after} depends on, if that of {@code before} depends on none of its kind. */
    public static Optional<String> findNewlyCritical(
            IntFunction<NodeInfo> getNode, List<Integer> before, List<Integer> after) {
        return Arrays.stream(values())
                .filter(kind -> kind.findCritical(getNode, before).isEmpty())
                .flatMap(kind -> kind.findCritical(getNode, after).stream())
                .findFirst();
    }
}
