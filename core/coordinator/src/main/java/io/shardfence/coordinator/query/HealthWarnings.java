package io.shardfence.coordinator.query;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.context.ShardRanges;
import io.shardfence.coordinator.context.SilentShards;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Describes the risks that remain while every group has a spare replica. {@code groups} includes the coordinators. */
record HealthWarnings(LeaderContext context, List<GroupCondition> groups) {
    private static final int MAX_LISTED_NAME_COUNT = 10;
    private static final int WITNESSED_REPLICA_COUNT = 3;
    private static final int MIN_WITNESSED_SERVER_COUNT = 5;

    List<String> describeWarnings() {
        List<String> warnings = new ArrayList<>();
        describeLostQuorums().ifPresent(warnings::add);
        describeDeferredCorrections().ifPresent(warnings::add);
        List<String> lostShards = groups.stream()
                .filter(this::hasOnlyLostVoters)
                .map(group -> Groups.formatName(group.getGroup()))
                .toList();
        if (!lostShards.isEmpty()) {
            warnings.add("every voter of " + joinNames(lostShards)
                    + " is lost for good. If `recover --lost-nodes` has found no survivor,"
                    + " `salvage` every shard into a new cluster, and import the lost ranges from a backup");
        }
        describeIncompleteRanges().ifPresent(warnings::add);
        List<String> lostNames = context.state().getTopology().getNodesList().stream()
                .filter(node -> !node.getLeaving()
                        && context.state().getTopology().getLostNodesList().contains(node.getId()))
                .map(NodeInfo::getName)
                .toList();
        if (!lostNames.isEmpty()) {
            warnings.add(joinNames(lostNames)
                    + " can never return; run `shardfence node replace` or `node remove` for each");
        }
        List<String> stalledNames = context.state().getTopology().getNodesList().stream()
                .filter(node -> ServerStates.isStalled(context, node))
                .map(NodeInfo::getName)
                .toList();
        if (!stalledNames.isEmpty()) {
            warnings.add("a hung disk or cut links keep " + joinNames(stalledNames)
                    + " from working, although heartbeats arrive; check the disk and the network");
        }
        List<NodeInfo> deferredServers = ServerStates.listDeferredServers(context);
        if (!deferredServers.isEmpty()) {
            long silentMs = deferredServers.stream()
                    .mapToLong(server -> context.liveness().getSilentMs(server.getId()))
                    .max()
                    .orElseThrow();
            warnings.add("the repair of "
                    + joinNames(deferredServers.stream().map(NodeInfo::getName).toList())
                    + " is deferred for up to " + Math.max(1, (Defaults.MAX_REPAIR_DEFERRAL_MS - silentMs) / 60_000)
                    + " more minutes, because more servers than --repair-max-lost allows fell silent together; start them, or run"
                    + " `shardfence repair approve` if they will not return");
        }
        List<Integer> shards = listUnwitnessedShards();
        if (!shards.isEmpty()) {
            warnings.add(
                    "no commit witnesses in "
                            + joinNames(shards.stream().map(Groups::formatName).toList())
                            + ": a power cut that one machine does not survive would need an operator. A shard needs two running servers"
                            + " besides those of its replicas, and those two must not both be in the zone or on the host of one replica");
        }
        return warnings;
    }

    private Optional<String> describeDeferredCorrections() {
        List<String> continuedShards = groups.stream()
                .filter(group -> group.getGroup() != Groups.COORDINATOR)
                .map(group -> context.reports().getReport(group.getGroup()))
                .filter(report -> report.getOwnershipDoubtId() != 0 && !report.getDoubtIsCheck())
                .map(report -> Groups.formatName(report.getShard()))
                .toList();
        SilentShards silentShards = context.silentShards();
        List<Integer> awaitedShards =
                continuedShards.isEmpty() || context.state().isRolledBack()
                        ? List.of()
                        : silentShards.streamAwaitedShards().boxed().toList();
        if (awaitedShards.isEmpty()) {
            return Optional.empty();
        }
        List<String> absentNames = awaitedShards.stream()
                .flatMap(shard -> silentShards.listRemainingReplicas(shard).stream())
                .filter(node -> !context.liveness().isReachable(node))
                .distinct()
                .sorted()
                .map(context.liveness()::getNodeName)
                .toList();
        String remedy = absentNames.isEmpty()
                ? "no server of it is down, so check what its replicas wait for, and their links and disks. If it cannot get a leader,"
                        + " stop one of its servers at a time and give that up, until it has a leader or no survivor; begin with "
                        + RecoveryAdvice.formatLostNodesCommand(List.of("NAME"))
                : "start " + joinNames(absentNames)
                        + ". If their disks are lost for good, end the wait by declaring that; begin with "
                        + RecoveryAdvice.formatLostNodesCommand(absentNames);
        return Optional.of("after `recover`, " + joinNames(continuedShards) + " cannot serve without a report from "
                + joinNames(awaitedShards.stream().map(Groups::formatName).toList())
                + ", to which chunks may have moved: " + remedy);
    }

    private boolean hasOnlyLostVoters(GroupCondition group) {
        return !group.isAvailable()
                && !group.listVoters().isEmpty()
                && context.state().getTopology().getLostNodesList().containsAll(group.listVoters());
    }

    /** It names every range, however many, because each must be imported. */
    private Optional<String> describeIncompleteRanges() {
        List<String> ranges = groups.stream()
                .filter(group -> group.getGroup() != Groups.COORDINATOR)
                .map(group -> context.reports().getReport(group.getGroup()).getIncompletePositionsList())
                .filter(positions -> !positions.isEmpty())
                .flatMap(positions -> Positions.formatRanges(positions).stream())
                .toList();
        if (!ranges.isEmpty() && new ShardRanges(context).areLossesEnforced()) {
            return Optional.of(
                    "a `recover` or an old disk has lost rows of ranges that had moved, so requests for their missing rows"
                            + " fail, and so do backups. Import them from saved-rows/ or from a backup, and then run: "
                            + RecoveryAdvice.ACCEPT_LOSS_COMMAND + String.join(" ", ranges));
        }
        return ranges.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "in the last 24 hours, a `recover` or an old disk has lost rows of ranges that had just moved; unless you have done so,"
                                + " import them from saved-rows/ or from a backup: " + String.join(" ", ranges));
    }

    /** The command names every silent server of these shards, however many, so that it can be copied. */
    private Optional<String> describeLostQuorums() {
        List<String> shards = new ArrayList<>();
        Set<Integer> silentServers = new TreeSet<>();
        for (GroupCondition group : groups) {
            if (group.isAvailable()) {
                continue;
            }
            List<Integer> voters = group.listVoters();
            List<Integer> silentVoters = voters.stream()
                    .filter(node -> !context.liveness().isReachable(node))
                    .toList();
            if (!hasOnlyLostVoters(group)
                    && voters.size() - silentVoters.size() < Groups.getQuorumSize(voters.size())) {
                shards.add(Groups.formatName(group.getGroup()));
                silentServers.addAll(silentVoters);
            }
        }
        List<String> names =
                silentServers.stream().map(context.liveness()::getNodeName).toList();
        return shards.isEmpty()
                ? Optional.empty()
                : Optional.of("no quorum in " + joinNames(shards) + ": start " + joinNames(names)
                        + ". If their disks are lost for good, " + RecoveryAdvice.formatLostNodesCommand(names)
                        + " shows how the survivors would go on");
    }

    /** Returns the reasons for which only a strict check fails. */
    List<String> describeStrictFailures(CriticalZones zones) {
        List<String> failures = new ArrayList<>();
        List<String> downNodes = context.state().getTopology().getNodesList().stream()
                .filter(node -> ServerStates.isDown(context, node))
                .map(NodeInfo::getName)
                .toList();
        if (!downNodes.isEmpty()) {
            failures.add(joinNames(downNodes) + (downNodes.size() == 1 ? " is down" : " are down"));
        }
        zones.getGroupsByZone().entrySet().stream()
                .limit(MAX_LISTED_NAME_COUNT)
                .forEach(zone -> failures.add("the loss of zone " + zone.getKey() + " would take the quorum of "
                        + joinNames(zone.getValue())));
        return failures;
    }

    List<String> describeNotes() {
        return hasServersForWitnesses() || context.state().membership.getReplicaCount() != WITNESSED_REPLICA_COUNT
                ? List.of()
                : List.of("with fewer than " + MIN_WITNESSED_SERVER_COUNT
                        + " servers the shards have no commit witnesses, so a"
                        + " power cut that one machine does not survive needs an operator");
    }

    /** A shard whose leader has sent no heartbeat yet is not judged. */
    List<Integer> listUnwitnessedShards() {
        if (!hasServersForWitnesses()) {
            return List.of();
        }
        return groups.stream()
                .filter(group -> group.getGroup() != Groups.COORDINATOR
                        && group.isServing()
                        && group.getCommitWitnesses().isEmpty()
                        && group.getVoterCount() == WITNESSED_REPLICA_COUNT
                        && context.liveness().findGroupHealth(group.getGroup()) != null)
                .map(GroupCondition::getGroup)
                .toList();
    }

    private boolean hasServersForWitnesses() {
        return Membership.getMembers(context.state().getTopology(), NodeRole.NODE_ROLE_SERVER)
                        .size()
                >= MIN_WITNESSED_SERVER_COUNT;
    }

    private static String joinNames(List<String> names) {
        int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
        return omittedCount > 0
                ? String.join(", ", names.subList(0, MAX_LISTED_NAME_COUNT)) + " and " + omittedCount + " more"
                : String.join(", ", names);
    }
}
