package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.FailureDomain;
import io.shardfence.protocol.ReplicaPlacement;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.PlannedReplicaMove;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One plan's choices of servers, within the room on their disks. Each choice counts for the later ones. A replica that must
 * move but fits nowhere gets a planned move, for which chunk moves then make room. See journal/cluster-wide-repair.md.
 */
final class ReplicaPlanner {

    /** The cost of a forecast for each shard, in the unit of {@link #getWorkCount}. */
    private static final int FORECAST_WORK_PER_SHARD = 8;

    /** The work that one replica may spend on the servers of one degree of spread. */
    private static final int TRIAL_WORK_COUNT = 2_048;

    private static final double ACCEPTED_FULLNESS = 0.8;

    /** The shares fit all servers at once, so shedding can bring one server about this far below its forecast. */
    private static final double FORECAST_EXCESS = 0.05;

    /** A later trial, which may spread the shard worse, must end this much less full than an earlier one. */
    private static final double MIN_FULLNESS_GAIN = 0.02;

    /** The garbage of the chunk moves themselves raises the forecast for a while. */
    private static final double MAX_KEPT_FULLNESS = 1.2;

    private final LeaderContext context;
    private final ServerStates servers;
    private final ReplicaPlacement placement;
    private final ReplicaPlacement.Candidates candidates;
    private final DiskSpace space;
    private final FullnessForecast forecast;
    private final Map<Integer, NodeInfo> nodes = new LinkedHashMap<>();
    /** The servers that a repair is replacing. One that has returned seems empty, but will get its replicas back. */
    private final Set<Integer> replacedServers = new LinkedHashSet<>();

    private final List<Integer> plannedServers = new ArrayList<>();
    private final Set<String> blockers = new LinkedHashSet<>();
    private @Nullable IntToDoubleFunction latestFullness;
    private int remainingForecastCount;
    private long workCount;
    private boolean lackedRoom;

    /** A forecast costs many passes over the shards, so at most {@code maxForecastCount} replicas get fresh ones. */
    ReplicaPlanner(
            LeaderContext context, Topology topology, DiskSpace space, ServerStates servers, int maxForecastCount) {
        remainingForecastCount = maxForecastCount;
        this.context = context;
        this.space = space;
        this.servers = servers;
        placement = new ReplicaPlacement(topology);
        candidates = placement.selectCandidates(servers.available());
        forecast = new FullnessForecast(context, topology, space, servers);
        topology.getNodesList().forEach(node -> nodes.put(node.getId(), node));
        topology.getShardsList().stream()
                .filter(ShardInfo::hasPlannedMove)
                .forEach(shard -> plannedServers.add(shard.getPlannedMove().getToNode()));
        topology.getShardsList().stream()
                .filter(shard -> Topologies.isChangingReplicas(shard) && !shard.getRebalancing())
                .forEach(shard -> replacedServers.addAll(Topologies.listReplacedReplicas(shard)));
    }

    /**
     * Returns the shard with a successor, or a planned one, for a replica on a lost or leaving server. The replica of a leaving
     * server keeps the shard's majority out of any one zone or host, unless {@code isForced} holds for that server.
     */
    Optional<ShardInfo> replaceReplica(ShardInfo shard, Predicate<NodeInfo> isForced) {
        List<Integer> replicas = shard.getTargetReplicasList();
        int source = replicas.stream()
                .filter(servers::needsReplacement)
                .min(Comparator.comparing(server -> !servers.lost().contains(server)))
                .orElse(0);
        if (source == 0) {
            return Optional.empty();
        }
        boolean keepsSpread = !servers.lost().contains(source) && !isForced.test(getNode(source));
        // The forecast includes the present plan, so it is read before that is taken back.
        boolean canKeepPlan = shard.getPlannedMove().getFromNode() == source && isFeasible(shard.getPlannedMove());
        ShardInfo unplanned =
                recordChange(shard, shard.toBuilder().clearPlannedMove().build());
        List<Integer> successors = listSuccessors(replicas, source, keepsSpread);
        if (canKeepPlan) {
            // The chunk moves also make room on servers that would spread the shard worse than the planned one.
            int maxCost =
                    getSharingCost(replicas, source, shard.getPlannedMove().getToNode());
            successors.removeIf(server -> getSharingCost(replicas, source, server) > maxCost);
        }
        boolean usesForecast = !canKeepPlan && !successors.isEmpty() && remainingForecastCount > 0;
        sortByFullness(successors, usesForecast);
        ShardInfo result = beginReplacement(unplanned, source, successors)
                .or(() -> canKeepPlan ? Optional.of(shard) : Optional.empty())
                .or(() -> usesForecast ? planReplacement(unplanned, source, successors) : Optional.empty())
                .orElse(unplanned);
        if (result.getTargetReplicasList().contains(source)) {
            blockers.add(describeBlocker(result, source, successors.isEmpty()));
        }
        recordChange(unplanned, result);
        return Optional.of(result).filter(changed -> !changed.equals(shard));
    }

    boolean canRebalance(ShardInfo shard) {
        return shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING
                && shard.getStatus() != ShardStatus.SHARD_STATUS_RETIRED
                && servers.available().containsAll(shard.getTargetReplicasList());
    }

    /** Improves {@code draft}, which is {@code shard} or this plan's earlier result for it, by one further move. */
    Optional<ShardInfo> rebalanceReplicas(ShardInfo shard, ShardInfo draft, boolean surplusOnly) {
        if (draft.hasPlannedMove()) {
            return draft.equals(shard) ? continueSpreading(shard) : Optional.empty();
        }
        List<Integer> replicas = draft.getTargetReplicasList();
        Optional<List<Integer>> targets = placement.rebalanceReplicas(
                replicas,
                candidates,
                server -> !replacedServers.contains(server) && hasRoom(shard, server, DiskSpace.BALANCE_LIMIT),
                surplusOnly);
        if (targets.isEmpty() && lackedRoom && placement.canSpread(replicas, candidates)) {
            Optional<ShardInfo> planned =
                    draft.equals(shard) && remainingForecastCount > 0 ? planSpreading(shard) : Optional.empty();
            if (planned.isPresent()) {
                return planned;
            }
            blockers.add("shard " + shard.getId()
                    + " has replicas in one zone or on one host, and no server elsewhere has room");
        }
        return targets.map(chosen -> reserveRoom(
                draft,
                setTargets(shard, chosen)
                        .clearPlannedMove()
                        .setRebalancing(true)
                        .build()));
    }

    Optional<ShardInfo> rebalanceLeader(ShardInfo shard) {
        return placement
                .rebalanceLeader(shard.getTargetReplicasList(), shard.getExtraLeaderWeight())
                .map(targets -> setTargets(shard, targets).build());
    }

    Optional<ShardInfo> moveLeaderOutOfMaintenance(ShardInfo shard) {
        return servers.inMaintenance().contains(Topologies.getPreferredLeader(shard))
                ? placement
                        .replaceLeader(
                                shard.getTargetReplicasList(),
                                shard.getExtraLeaderWeight(),
                                servers.available()::contains)
                        .map(targets -> setTargets(shard, targets).build())
                : Optional.empty();
    }

    /** Describes the moves that are needed but cannot begin. */
    List<String> getBlockers() {
        return List.copyOf(blockers);
    }

    boolean hasLackedRoom() {
        return lackedRoom;
    }

    /** Returns the cost of all choices so far, in servers examined. */
    long getWorkCount() {
        return workCount;
    }

    private Optional<ShardInfo> planSpreading(ShardInfo shard) {
        List<Integer> replicas = shard.getTargetReplicasList();
        int source =
                Collections.max(replicas, Comparator.comparingInt(server -> getSharingCost(replicas, server, server)));
        List<Integer> successors = listSuccessors(replicas, source, false);
        successors.removeIf(
                server -> getSharingCost(replicas, source, server) >= getSharingCost(replicas, source, source));
        if (!haveRoomForAllSpreading(successors)) {
            remainingForecastCount--;
            return Optional.empty();
        }
        sortByFullness(successors, true);
        ShardInfo.Builder result = planReplacement(shard, source, successors).orElse(shard).toBuilder();
        if (result.hasPlannedMove()) {
            result.getPlannedMoveBuilder().setImprovesSpread(true);
        }
        return Optional.of(recordChange(shard, result.build())).filter(ShardInfo::hasPlannedMove);
    }

    /** Without that room, the chunk moves would only put the same rows into the shards that stay badly spread. */
    private boolean haveRoomForAllSpreading(List<Integer> successors) {
        List<ShardInfo> shards = context.state().getTopology().getShardsList();
        workCount += (long) FORECAST_WORK_PER_SHARD * shards.size();
        long neededBytes = shards.stream()
                .filter(shard -> placement.mayLackSpread(Topologies.getPlannedReplicas(shard), candidates))
                .mapToLong(shard -> space.getReplicaBytes(shard.getId()))
                .sum();
        return successors.stream()
                        .mapToLong(server -> Math.min(neededBytes, space.getServerRoom(server, DiskSpace.SHED_LIMIT)))
                        .sum()
                >= neededBytes;
    }

    private Optional<ShardInfo> continueSpreading(ShardInfo shard) {
        int server = shard.getPlannedMove().getToNode();
        // The planned replica already counts on its server.
        if (space.getServerRoom(server, space.getTransferLimit(server, DiskSpace.HARD_LIMIT)) > 0) {
            return Optional.of(setTargets(shard, Topologies.getPlannedReplicas(shard))
                    .clearPlannedMove()
                    .setRebalancing(true)
                    .build());
        }
        if (!isFeasible(shard.getPlannedMove())) {
            return Optional.of(
                    recordChange(shard, shard.toBuilder().clearPlannedMove().build()));
        }
        lackedRoom = true;
        blockers.add(describeBlocker(shard, shard.getPlannedMove().getFromNode(), false));
        return Optional.empty();
    }

    /** A move is planned at a lower fullness than this allows, so noise in the forecast does not take it back. */
    private boolean isFeasible(PlannedReplicaMove move) {
        return getLatestFullness().applyAsDouble(move.getToNode()) <= MAX_KEPT_FULLNESS;
    }

    private void sortByFullness(List<Integer> successors, boolean usesFreshForecast) {
        if (usesFreshForecast) {
            remainingForecastCount--;
            latestFullness = null;
        }
        successors.sort(Comparator.comparingDouble(server -> getLatestFullness().applyAsDouble(server)));
    }

    /** Returns the cost of {@code server} in the place of {@code source} among {@code replicas}. */
    private int getSharingCost(List<Integer> replicas, int source, int server) {
        return placement.getSharingCost(
                replicas.stream().filter(replica -> replica != source).toList(), server);
    }

    private List<Integer> listSuccessors(List<Integer> replicas, int source, boolean keepsSpread) {
        List<Integer> successors = new ArrayList<>(candidates.servers());
        successors.removeAll(replicas);

        successors.removeIf(server -> keepsSpread
                && getSharingCost(replicas, source, server) > getSharingCost(replicas, source, source)
                && FailureDomain.findNewlyCritical(
                                this::getNode, replicas, Topologies.substituteReplica(replicas, source, server))
                        .isPresent());
        workCount += candidates.servers().size();
        return successors;
    }

    private Optional<ShardInfo> beginReplacement(ShardInfo shard, int source, List<Integer> successors) {
        List<Integer> replicas = shard.getTargetReplicasList();
        List<Integer> withRoom = successors.stream()
                .filter(server -> hasRoom(shard, server, DiskSpace.HARD_LIMIT))
                .toList();
        return placement
                .chooseReplacement(replicas, source, withRoom)
                .map(server -> setTargets(shard, Topologies.substituteReplica(replicas, source, server))
                        .setRebalancing(false)
                        .build());
    }

    /**
     * Tries the best servers of each degree of spread, and takes the first that will end below {@link #ACCEPTED_FULLNESS}, or
     * else the one that will be the least full.
     */
    private Optional<ShardInfo> planReplacement(ShardInfo shard, int source, List<Integer> successors) {
        List<Integer> replicas = shard.getTargetReplicasList();

        Map<Integer, List<Integer>> successorsByCost = successors.stream()
                .collect(Collectors.groupingBy(
                        server -> getSharingCost(replicas, source, server), TreeMap::new, Collectors.toList()));
        ShardInfo.Builder planned = shard.toBuilder();
        double minFullness = Double.MAX_VALUE;
        for (int server : successorsByCost.values().stream()
                .flatMap(equallySpread -> listTrials(replicas, source, equallySpread))
                .toList()) {
            forecast.setReplicas(shard.getId(), Topologies.substituteReplica(replicas, source, server));
            // The move must leave the earlier planned moves possible too.
            double fullness = Stream.concat(Stream.of(server), plannedServers.stream())
                    .mapToDouble(computeFullness()::applyAsDouble)
                    .max()
                    .orElseThrow();
            if (fullness
                    < Math.min(
                            minFullness - MIN_FULLNESS_GAIN,
                            space.getTransferLimit(server, DiskSpace.HARD_LIMIT) + FORECAST_EXCESS)) {
                minFullness = fullness;
                planned.getPlannedMoveBuilder().setFromNode(source).setToNode(server);
            }
            if (minFullness <= ACCEPTED_FULLNESS) {
                break;
            }
        }
        return Optional.of(planned.build()).filter(ShardInfo::hasPlannedMove);
    }

    /** In a small cluster the choice matters most, and a forecast costs least. */
    private Stream<Integer> listTrials(List<Integer> replicas, int source, List<Integer> equallySpread) {
        int trialCount = Math.max(
                1,
                TRIAL_WORK_COUNT
                        / (FORECAST_WORK_PER_SHARD
                                * context.state().getTopology().getShardsCount()));
        return Stream.concat(
                        placement.chooseReplacement(replicas, source, equallySpread).stream(), equallySpread.stream())
                .distinct()
                .limit(trialCount);
    }

    private String describeBlocker(ShardInfo shard, int source, boolean lacksSuccessor) {
        String replica = "the replica of shard " + shard.getId() + " on "
                + getNode(source).getName();
        if (shard.hasPlannedMove()) {
            return "chunk moves must make room on "
                    + getNode(shard.getPlannedMove().getToNode()).getName() + " for " + replica
                    + (context.state().holds.isHeld() ? "; they wait for " + WaitReasons.HOLDS : "");
        }
        if (!lacksSuccessor) {
            return "no live server has room for " + replica;
        }
        return shard.getTargetReplicasList().containsAll(candidates.servers())
                ? "no live server is free for " + replica
                : "no live server in another zone and on another host is free for " + replica;
    }

    private IntToDoubleFunction getLatestFullness() {
        if (latestFullness == null) {
            latestFullness = computeFullness();
        }
        return latestFullness;
    }

    private IntToDoubleFunction computeFullness() {
        workCount +=
                (long) FORECAST_WORK_PER_SHARD * context.state().getTopology().getShardsCount();
        return forecast.computeFullness();
    }

    private boolean hasRoom(ShardInfo shard, int server, double limit) {
        workCount++;
        boolean hasRoom = shard.getReplicasList().contains(server)
                || space.getServerRoom(server, space.getTransferLimit(server, limit))
                        > space.getReplicaBytes(shard.getId());
        lackedRoom |= !hasRoom;
        return hasRoom;
    }

    private ShardInfo recordChange(ShardInfo before, ShardInfo after) {
        if (before.getStatus() != ShardStatus.SHARD_STATUS_RETIRED) {
            placement.recountReplicas(Topologies.getPlannedReplicas(before), Topologies.getPlannedReplicas(after));
        }
        plannedServers.remove(Integer.valueOf(before.getPlannedMove().getToNode()));
        if (after.hasPlannedMove()) {
            plannedServers.add(after.getPlannedMove().getToNode());
        }
        return reserveRoom(before, after);
    }

    private ShardInfo reserveRoom(ShardInfo before, ShardInfo after) {
        long byteCount = space.getReplicaBytes(before.getId());
        listHosts(before).forEach(server -> space.reserveOnServer(server, -byteCount));
        listHosts(after).forEach(server -> space.reserveOnServer(server, byteCount));
        forecast.setReplicas(after.getId(), Topologies.getPlannedReplicas(after));
        return after;
    }

    private static Stream<Integer> listHosts(ShardInfo shard) {
        return Stream.concat(shard.getReplicasList().stream(), Topologies.getPlannedReplicas(shard).stream())
                .distinct();
    }

    private static ShardInfo.Builder setTargets(ShardInfo shard, List<Integer> targets) {
        return shard.toBuilder()
                .addAllReplicas(targets.stream()
                        .filter(node -> !shard.getReplicasList().contains(node))
                        .toList())
                .clearTargetReplicas()
                .addAllTargetReplicas(targets);
    }

    private NodeInfo getNode(int id) {
        return Objects.requireNonNull(nodes.get(id));
    }
}
