package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.state.FailureDomain;
import io.shardfence.coordinator.state.PlacementRules;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeRole;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Describes the risks that need no action of the coordinator, but that the operator should know of. */
public record PlacementWarnings(LeaderContext context) {
    private static final int MAX_LISTED_SERVER_COUNT = 10;
    private static final double MAX_RULE_SIZE_RATIO = 3;

    public List<String> describeWarnings() {
        Stream<String> maintenance = context.state().getTopology().getNodesList().stream()
                .filter(node ->
                        node.getRole() == NodeRole.NODE_ROLE_SERVER && ServerStates.isInMaintenance(context, node))
                .limit(MAX_LISTED_SERVER_COUNT)
                .map(node -> node.getName() + " is in maintenance, and is not repaired before "
                        + Instant.ofEpochSecond(node.getMaintenanceEndTimeUs() / 1_000_000));
        return Stream.of(describeSpread().stream(), maintenance, describeOverloadingRule().stream())
                .flatMap(warnings -> warnings)
                .toList();
    }

    /** Names a rule whose shards must be far larger than the others, as after a drain of one of them. */
    private Optional<String> describeOverloadingRule() {
        double meanChunkCount = (double) context.state().getTopology().getChunkCount()
                / Math.max(1, context.state().membership.getActiveShards().size());
        ToDoubleFunction<PlacementRules.Rule> getSizeRatio = rule ->
                (rule.end() - rule.start()) / meanChunkCount / rule.shards().size();
        return context.state().placementRules.getRules().stream()
                .max(Comparator.comparingDouble(getSizeRatio))
                .filter(rule -> getSizeRatio.applyAsDouble(rule) > MAX_RULE_SIZE_RATIO)
                .map(rule -> String.format(
                        Locale.ROOT,
                        "rule %s keeps %.1f times the mean chunk count on each of its shards; `rules remove` lets the balancer spread them",
                        rule.id(),
                        getSizeRatio.applyAsDouble(rule)));
    }

    /** Names the shards that depend on one zone or host, unless the cluster has only one. */
    public List<String> describeSpread() {
        return Arrays.stream(FailureDomain.values())
                .filter(this::hasSeveral)
                .flatMap(kind -> describeSpread(kind).stream())
                .toList();
    }

    private boolean hasSeveral(FailureDomain kind) {
        return context.state().getTopology().getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .map(kind::getName)
                .distinct()
                .skip(1)
                .findAny()
                .isPresent();
    }

    private Optional<String> describeSpread(FailureDomain kind) {
        List<String> examples = context.state().getTopology().getShardsList().stream()
                .map(shard -> kind.findCritical(
                                context.state().membership::getNode,
                                shard.getChangePaused()
                                        ? Topologies.getPreviousReplicas(shard)
                                        : shard.getTargetReplicasList())
                        .map(domain -> "shard " + shard.getId() + " has no quorum without " + domain))
                .filter(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
        return examples.stream()
                .findFirst()
                .map(first -> examples.size() == 1
                        ? first
                        : first + "; " + examples.size() + " shards depend on one "
                                + kind.name().toLowerCase(Locale.ROOT));
    }
}
