package io.shardfence.coordinator.volume;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Decides whether a set of volumes is complete. Each write from before the window is in the logs of a majority, so any majority of intact
 * replicas has it.
 */
final class MarkedQuorums {
    private static final int MAX_NAMED_COUNT = 10;

    private MarkedQuorums() {}

    /** Tells whether the volume of {@code node} has an intact replica of {@code group}. */
    interface IntactReplicas {
        boolean contains(int node, int group);
    }

    /** Describes the groups without a majority of {@code intact} replicas, if there are any. A retired shard has no rows. */
    static Optional<String> findGaps(Topology topology, IntactReplicas intact, IntFunction<String> nodeNames) {
        List<String> gaps = new ArrayList<>();
        findGap(Groups.COORDINATOR, Topologies.listCoordinators(topology), intact, nodeNames)
                .ifPresent(gaps::add);
        for (ShardInfo shard : topology.getShardsList()) {
            if (shard.getStatus() != ShardStatus.SHARD_STATUS_RETIRED) {
                findGap(shard.getId(), Topologies.getPreviousReplicas(shard), intact, nodeNames)
                        .ifPresent(gaps::add);
            }
        }
        return gaps.isEmpty() ? Optional.empty() : Optional.of(joinFirst(gaps));
    }

    /** Joins the first of {@code items}, so that a reason stays short in a cluster of any size. */
    static String joinFirst(Collection<String> items) {
        return items.stream().limit(MAX_NAMED_COUNT).collect(Collectors.joining(", "))
                + (items.size() > MAX_NAMED_COUNT ? " and " + (items.size() - MAX_NAMED_COUNT) + " more" : "");
    }

    private static Optional<String> findGap(
            int group, List<Integer> voters, IntactReplicas intact, IntFunction<String> nodeNames) {
        List<String> missing = voters.stream()
                .filter(node -> !intact.contains(node, group))
                .map(nodeNames::apply)
                .toList();
        return 2 * missing.size() < voters.size()
                ? Optional.empty()
                : Optional.of(Groups.formatName(group) + " (on " + String.join(" and ", missing) + ")");
    }
}
