package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.coordinator.state.FailureDomain;
import io.shardfence.protocol.Copysets;
import io.shardfence.protocol.ReplicaPlacement;
import io.shardfence.protocol.ReplicaPlacement.Donors;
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
 * move but fits nowhere gets a planned move, for which chunk moves then make room. See journal/decisions/cluster-wide-repair.md.
 */
final class ReplicaPlanner {
    /** The prefix of each blocker that a hold prolongs. */
    static final String NEEDS_CHUNK_MOVES = "chunk moves must make room on ";

    /** The forecasts that one replica may spend on the servers of one degree of spread, times the shard count. */
    private static final int TRIAL_BUDGET = 256;

    /** New shares leave room for further moves, which change the shares again. */
    private static final int MAX_DRAFT_ROUND_COUNT = 4;

    private static final double ACCEPTED_FULLNESS = 0.8;

    /** The shares fit all servers at once, so shedding can bring one server about this far below its forecast. */
    private static final double FORECAST_EXCESS = 0.05;

    /** The balancer ends near the shares, not at them, so a move counts on this much less room than the forecast has. */
    private static final double FORECAST_MARGIN = 0.03;

    /** A later trial, which may spread the shard worse, must end this much less full than an earlier one. */
    private static final double MIN_FULLNESS_GAIN = 0.02;

    /** The garbage of the chunk moves themselves raises the forecast for a while. */
    private static final double MAX_KEPT_FULLNESS = 1.2;

    private final PlacementSnapshot snapshot;
    private final ServerStates servers;
    private final ReplicaPlacement placement;
    private ReplicaPlacement.Candidates candidates;
    private final DiskSpace space;
    private final FullnessForecast forecast;
    private final Map<Integer, NodeInfo> nodes = new LinkedHashMap<>();
    /** The servers that a repair is replacing. One that has returned seems empty, but will get its replicas back. */
    private final Set<Integer> replacedServers = new LinkedHashSet<>();

    private final Map<Integer, Integer> incomingCountsByServer = new LinkedHashMap<>();
    private final List<Integer> plannedServers = new ArrayList<>();
    private final Set<String> blockers = new LinkedHashSet<>();
    private @Nullable IntToDoubleFunction latestFullness;
    private int remainingForecastCount;

    private boolean lackedSpace;

    /** A forecast costs many passes over the shards, so at most {@code maxForecastCount} replicas get fresh ones. */
    ReplicaPlanner(PlacementSnapshot snapshot, int maxForecastCount) {
        this.snapshot = snapshot;
        remainingForecastCount = maxForecastCount;
        space = snapshot.space();
        servers = snapshot.servers();
        Topology topology = snapshot.topology();
        placement = new ReplicaPlacement(topology);
        candidates = placement.selectCandidates(
                servers.available(), topology.getShards(0).getTargetReplicasCount());
        forecast = new FullnessForecast(snapshot);
        snapshot.receivingServers().forEach(server -> incomingCountsByServer.merge(server, 1, Integer::sum));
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
     * server keeps the shard's majority out of any one zone or host, unless its removal is forced.
     *
     * @param unreachableServer has a replica that counts as lost for this shard only, or is 0
     */
    Optional<ShardInfo> replaceReplica(ShardInfo shard, int unreachableServer) {
        Predicate<Integer> isLost =
                server -> server == unreachableServer || servers.lost().contains(server);
        List<Integer> replicas = shard.getTargetReplicasList();
        int source = replicas.stream()
                .filter(isLost.or(servers::needsReplacement))
                .min(Comparator.comparing(server -> !isLost.test(server)))
                .orElse(0);
        if (source == 0) {
            return Optional.empty();
        }
        int namedSuccessor = snapshot.successorsByServer().getOrDefault(source, 0);
        if (!isLost.test(source) && !replicas.contains(namedSuccessor) && isAwaited(namedSuccessor)) {
            blockers.add(getNode(namedSuccessor).getName() + " does not run, and replaces "
                    + getNode(source).getName() + "; start it, or remove it");
            return Optional.empty();
        }
        boolean keepsSpread = !isLost.test(source) && !snapshot.forcedServers().contains(source);
        // The forecast includes the present plan, so it is read before that is taken back.
        boolean canKeepPlan = shard.getPlannedMove().getFromNode() == source && isFeasible(shard.getPlannedMove());
        ShardInfo unplanned =
                recordChange(shard, shard.toBuilder().clearPlannedMove().build());
        List<Integer> successors = listSuccessors(replicas, source, keepsSpread);
        if (source == unreachableServer && !shard.getReplicasList().containsAll(successors)) {
            // The servers that this change has given up may be cut off still, so each other one is tried first.
            successors.removeAll(shard.getReplicasList());
        }
        if (canKeepPlan) {
            // The chunk moves also make room on servers that would spread the shard worse than the planned one.
            int maxCost =
                    getSharingCost(replicas, source, shard.getPlannedMove().getToNode());
            successors.removeIf(server -> getSharingCost(replicas, source, server) > maxCost);
        }
        boolean usesForecast = !canKeepPlan && !successors.isEmpty() && remainingForecastCount > 0;
        sortByFullness(successors, usesForecast);
        // The balancer would otherwise move a replica from the server that gets this one to the named successor.
        int minCost = successors.stream()
                .mapToInt(server -> getSharingCost(replicas, source, server))
                .min()
                .orElse(0);
        List<Integer> namedSuccessors = successors.stream()
                .filter(server -> server == namedSuccessor && getSharingCost(replicas, source, server) == minCost)
                .toList();
        ShardInfo result = beginReplacement(unplanned, source, namedSuccessors)
                .or(() -> beginReplacement(unplanned, source, successors))
                .or(() -> canKeepPlan ? Optional.of(shard) : Optional.empty())
                .or(() -> usesForecast ? planReplacement(unplanned, source, successors) : Optional.empty())
                .orElse(unplanned);
        if (result.getTargetReplicasList().contains(source)) {
            blockers.add(describeBlocker(result, source, successors.isEmpty()));
        }
        result.getReplicasList().stream()
                .skip(shard.getReplicasCount())
                .forEach(server -> incomingCountsByServer.merge(server, 1, Integer::sum));
        recordChange(unplanned, result);
        return Optional.of(result).filter(changed -> !changed.equals(shard));
    }

    /** A server that has never run has no recorded disk. It has not failed, so no repair timeout ends the wait for it. */
    private boolean isAwaited(int server) {
        NodeInfo node = nodes.get(server);
        return node != null
                && !node.getLeaving()
                && !servers.available().contains(server)
                && !servers.inMaintenance().contains(server)
                && (!servers.lost().contains(server)
                        || snapshot.topology().getDiskSizesList().stream().noneMatch(size -> size.getNode() == server));
    }

    boolean canRebalance(ShardInfo shard) {
        return shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING
                && shard.getStatus() != ShardStatus.SHARD_STATUS_RETIRED
                && servers.available().containsAll(shard.getTargetReplicasList());
    }

    /**
     * Returns those of {@code shards} that should move for spread or evenness, with their final targets, so that no replica is
     * copied to a server that passes it on. A target may have room only once the shards have their new shares, unless it is one
     * of the backlog's full servers. The drafts begin from its targets, because chunks have already moved for those.
     */
    List<ShardInfo> draftMoves(List<ShardInfo> shards, ReplicaPlan.Backlog backlog) {
        Set<Integer> fullServers = backlog.fullServers();
        List<ShardInfo> drafts = new ArrayList<>();
        shards.forEach(
                shard -> drafts.add(resumeDraft(shard, backlog.targetsByShard().get(shard.getId()))));
        boolean hasImproved = true;
        for (int round = 0; round < MAX_DRAFT_ROUND_COUNT && hasImproved; round++) {
            forecast.fitShares();
            hasImproved = false;
            // Servers above their share give first, so that none needs a replica back.
            while ((candidates.boundsCopysets()
                            && improveDrafts(shards, drafts, fullServers, Donors.ABOVE_ROUNDED_SHARE))
                    || improveDrafts(shards, drafts, fullServers, Donors.ABOVE_SHARE)
                    || improveDrafts(shards, drafts, fullServers, Donors.ALL)) {
                hasImproved = true;
            }
        }
        swapReplicas(shards, drafts, backlog);
        List<ShardInfo> changed = new ArrayList<>();
        for (int index = 0; index < shards.size(); index++) {
            ShardInfo shard = shards.get(index);
            ShardInfo draft = drafts.get(index);
            reserveSpace(draft, shard);
            if (draft.getReplicasCount() > shard.getReplicasCount()
                    || draft.hasPlannedMove() != shard.hasPlannedMove()) {
                changed.add(draft);
            } else if (!draft.hasPlannedMove() && placement.canSpread(draft.getTargetReplicasList(), candidates)) {
                blockers.add("shard " + shard.getId()
                        + " has replicas in one zone or on one host, and no server elsewhere has room");
            }
        }
        return changed;
    }

    /**
     * Moves one replica of a retired shard, if that spreads it better over zones or hosts. Stops and backups need its quorum. It has
     * no rows, so it needs no room, and counts for no server's share.
     */
    Optional<ShardInfo> spreadRetiredShard(ShardInfo shard) {
        List<Integer> replicas = shard.getTargetReplicasList();
        if (shard.getStatus() != ShardStatus.SHARD_STATUS_RETIRED
                || Topologies.isChangingReplicas(shard)
                || !servers.available().containsAll(replicas)
                || !placement.mayLackSpread(replicas, candidates)) {
            return Optional.empty();
        }
        return replicas.stream()
                .flatMap(source -> placement
                        .chooseSuccessor(replicas, source, candidates.servers(), candidates)
                        .map(server -> setTargets(shard, Topologies.substituteReplica(replicas, source, server))
                                .setRebalancing(true)
                                .build())
                        .stream())
                .filter(draft -> improvesSpread(shard, draft))
                .findFirst();
    }

    boolean improvesSpread(ShardInfo shard, ShardInfo draft) {
        return sumSharingCosts(draft.getTargetReplicasList()) < sumSharingCosts(shard.getTargetReplicasList());
    }

    FullnessForecast getForecast() {
        return forecast;
    }

    private void swapReplicas(List<ShardInfo> shards, List<ShardInfo> drafts, ReplicaPlan.Backlog backlog) {
        ReplicaSwaps swaps = new ReplicaSwaps(
                forecast,
                candidates.servers(),
                backlog.examinedServers(),
                snapshot.topology().getShardsCount(),
                (draft, source, destination) -> {
                    ShardInfo shard = snapshot.topology().getShards(draft.getId());
                    List<Integer> replicas = draft.getTargetReplicasList();
                    return !shard.hasPlannedMove()
                            && !draft.hasPlannedMove()
                            && !backlog.fullServers().contains(destination)
                            && getSharingCost(replicas, source, destination) <= getSharingCost(replicas, source, source)
                            && hasFreeSpace(shard, destination, DiskSpace.BALANCE_LIMIT);
                });
        for (Optional<ReplicaSwaps.Swap> swap = plannedServers.isEmpty() ? swaps.findSwap(drafts) : Optional.empty();
                swap.isPresent();
                swap = swaps.findSwap(drafts)) {
            for (ReplicaSwaps.Swap move :
                    List.of(swap.orElseThrow(), swap.orElseThrow().getReverse())) {
                int index = drafts.indexOf(move.shard());
                drafts.set(index, recordDraft(shards.get(index), move.shard(), move.getTargets(), true));
            }
        }
    }

    private int sumSharingCosts(List<Integer> replicas) {
        return replicas.stream()
                .mapToInt(server -> getSharingCost(replicas, server, server))
                .sum();
    }

    private ShardInfo resumeDraft(ShardInfo shard, @Nullable List<Integer> targets) {
        return targets == null || shard.hasPlannedMove() || !servers.available().containsAll(targets)
                ? shard
                : recordDraft(shard, shard, targets, true);
    }

    private ShardInfo recordDraft(ShardInfo shard, ShardInfo previous, List<Integer> targets, boolean recounts) {
        ShardInfo draft = setTargets(shard, targets)
                .clearPlannedMove()
                .setRebalancing(true)
                .build();
        return recounts ? recordChange(previous, draft) : recordBytes(previous, draft);
    }

    private boolean improveDrafts(
            List<ShardInfo> shards, List<ShardInfo> drafts, Set<Integer> fullServers, Donors donors) {
        boolean hasImproved = false;
        if (candidates.boundsCopysets()) {
            // The lowest cost of a move rises as new servers fill, and then rules out most shards without a search.
            candidates = placement.selectCandidates(
                    servers.available(), snapshot.topology().getShards(0).getTargetReplicasCount());
        }
        for (int index : listIndexesByCopyset(drafts)) {
            Optional<ShardInfo> improved = rebalanceReplicas(shards.get(index), drafts.get(index), fullServers, donors);
            drafts.set(index, improved.orElse(drafts.get(index)));
            hasImproved |= improved.isPresent();
        }
        return hasImproved;
    }

    /** Shards of one copyset are consecutive, so that they move together before their servers have given enough. */
    private List<Integer> listIndexesByCopyset(List<ShardInfo> drafts) {
        Map<List<Integer>, List<Integer>> indexesByCopyset = new LinkedHashMap<>();
        for (int index = 0; index < drafts.size(); index++) {
            List<Integer> copyset = candidates.boundsCopysets()
                    ? Copysets.toCopyset(drafts.get(index).getTargetReplicasList())
                    : List.of();
            indexesByCopyset
                    .computeIfAbsent(copyset, added -> new ArrayList<>())
                    .add(index);
        }
        return indexesByCopyset.values().stream().flatMap(List::stream).toList();
    }

    /** Improves {@code draft}, which is {@code shard} or this plan's earlier result for it, by one further move. */
    private Optional<ShardInfo> rebalanceReplicas(
            ShardInfo shard, ShardInfo draft, Set<Integer> fullServers, Donors donors) {
        if (draft.hasPlannedMove() || shard.hasPlannedMove()) {
            return draft.equals(shard) ? continueSpreading(shard) : Optional.empty();
        }
        List<Integer> replicas = draft.getTargetReplicasList();
        Optional<List<Integer>> targets = placement.rebalanceReplicas(
                replicas,
                candidates,
                server -> !replacedServers.contains(server)
                        && (hasFreeSpace(shard, server, DiskSpace.BALANCE_LIMIT)
                                || (!fullServers.contains(server)
                                        && forecast.getFullnessWith(server, shard.getId())
                                                < space.getTransferLimit(server, DiskSpace.BALANCE_LIMIT)
                                                        - FORECAST_MARGIN)),
                donors);
        if (targets.isEmpty()
                && donors == Donors.ALL
                && draft.equals(shard)
                && remainingForecastCount > 0
                && lackedSpace
                && placement.canSpread(replicas, candidates)) {
            return planSpreading(shard);
        }
        return targets.map(chosen -> recordDraft(shard, draft, chosen, false));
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

    boolean hasLackedSpace() {
        return lackedSpace;
    }

    private Optional<ShardInfo> planSpreading(ShardInfo shard) {
        List<Integer> replicas = shard.getTargetReplicasList();
        int source =
                Collections.max(replicas, Comparator.comparingInt(server -> getSharingCost(replicas, server, server)));
        List<Integer> successors = listSuccessors(replicas, source, false);
        successors.removeIf(
                server -> getSharingCost(replicas, source, server) >= getSharingCost(replicas, source, source));
        if (!haveSpaceForAllSpreading(successors)) {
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
    private boolean haveSpaceForAllSpreading(List<Integer> successors) {
        List<ShardInfo> shards = snapshot.topology().getShardsList();

        long neededBytes = shards.stream()
                .filter(shard -> placement.mayLackSpread(Topologies.getPlannedReplicas(shard), candidates))
                .mapToLong(shard -> space.getReplicaBytes(shard.getId()))
                .sum();
        return successors.stream()
                        .mapToLong(
                                server -> Math.min(neededBytes, space.getServerFreeBytes(server, DiskSpace.SHED_LIMIT)))
                        .sum()
                >= neededBytes;
    }

    private Optional<ShardInfo> continueSpreading(ShardInfo shard) {
        int server = shard.getPlannedMove().getToNode();
        // The planned replica already counts on its server.
        if (space.getServerFreeBytes(server, space.getTransferLimit(server, DiskSpace.HARD_LIMIT)) > 0) {
            return Optional.of(setTargets(shard, Topologies.getPlannedReplicas(shard))
                    .clearPlannedMove()
                    .setRebalancing(true)
                    .build());
        }
        if (!isFeasible(shard.getPlannedMove())) {
            return Optional.of(
                    recordChange(shard, shard.toBuilder().clearPlannedMove().build()));
        }
        lackedSpace = true;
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

        return successors;
    }

    private Optional<ShardInfo> beginReplacement(ShardInfo shard, int source, List<Integer> successors) {
        List<Integer> replicas = shard.getTargetReplicasList();
        List<Integer> serversWithSpace = successors.stream()
                .filter(server -> hasFreeSpace(shard, server, DiskSpace.HARD_LIMIT))
                // A server receives large replicas one at a time, so ties go to one that receives none yet.
                .sorted(Comparator.comparingInt(
                        server -> candidates.boundsCopysets() ? incomingCountsByServer.getOrDefault(server, 0) : 0))
                .toList();
        return placement
                .chooseSuccessor(replicas, source, serversWithSpace, candidates)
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
                    .mapToDouble(forecast.computeFullness()::applyAsDouble)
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
        int trialCount = Math.max(1, TRIAL_BUDGET / snapshot.topology().getShardsCount());
        return Stream.concat(
                        placement.chooseReplacement(replicas, source, equallySpread).stream(), equallySpread.stream())
                .distinct()
                .limit(trialCount);
    }

    private String describeBlocker(ShardInfo shard, int source, boolean lacksSuccessor) {
        String replica = "the replica of shard " + shard.getId() + " on "
                + getNode(source).getName();
        if (shard.hasPlannedMove()) {
            return NEEDS_CHUNK_MOVES
                    + getNode(shard.getPlannedMove().getToNode()).getName() + " for " + replica;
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
            latestFullness = forecast.computeFullness();
        }
        return latestFullness;
    }

    boolean hasFreeSpace(ShardInfo shard, int server, double limit) {

        boolean hasFreeSpace = shard.getReplicasList().contains(server)
                || space.getServerFreeBytes(server, space.getTransferLimit(server, limit))
                        > space.getReplicaBytes(shard.getId());
        lackedSpace |= !hasFreeSpace;
        return hasFreeSpace;
    }

    private ShardInfo recordChange(ShardInfo before, ShardInfo after) {
        if (before.getStatus() != ShardStatus.SHARD_STATUS_RETIRED) {
            placement.recountReplicas(Topologies.getPlannedReplicas(before), Topologies.getPlannedReplicas(after));
        }
        plannedServers.remove(Integer.valueOf(before.getPlannedMove().getToNode()));
        if (after.hasPlannedMove()) {
            plannedServers.add(after.getPlannedMove().getToNode());
        }
        return recordBytes(before, after);
    }

    private ShardInfo recordBytes(ShardInfo before, ShardInfo after) {
        reserveSpace(before, after);
        forecast.setReplicas(after.getId(), Topologies.getPlannedReplicas(after));
        return after;
    }

    void reserveSpace(ShardInfo before, ShardInfo after) {
        long byteCount = space.getReplicaBytes(before.getId());
        listHosts(before).forEach(server -> space.reserveOnServer(server, -byteCount));
        listHosts(after).forEach(server -> space.reserveOnServer(server, byteCount));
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
