package io.shardfence.protocol;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Chooses servers for replicas. It spreads a shard over zones first and hosts second, and then evens out the replicas
 * per byte of disk and the preferred leaders per server. A placement is a list of node ids whose first is the preferred leader. Every
 * placement returned is counted, so successive calls build on each other.
 */
public final class ReplicaPlacement {
    /** Exceeds any count of replicas on one host, so that sharing a zone always costs more. */
    private static final int SHARED_ZONE_COST = 1 << 10;

    /**
     * A server's first replicas are not scattered. With so few, scattering would add at most one source to a repair, and
     * would triple the pairs of servers whose failure halts a shard. See journal/decisions/scattered-shards.md.
     */
    private static final int UNSCATTERED_REPLICA_COUNT = 3;

    /** With up to this many servers the limit on scattering already keeps the copysets few, so no choice counts them. */
    private static final int MAX_SMALL_CLUSTER_SERVER_COUNT = 20;

    /** New shards that give a server more replicas than this share their copysets. */
    private static final int TARGET_COPYSETS_PER_SERVER = 10;

    /** The last groups of new shards are smaller, which adds about this many copysets to a server. */
    private static final int SMALL_GROUPS_PER_SERVER = 2;

    /** Above this mean, a move accepts uneven replica counts to avoid a new copyset. */
    private static final int MAX_COPYSETS_PER_SERVER = 12;

    /** That unevenness, as a factor. It lets a group of four shards go to one server that has 30 replicas. */
    private static final double COPYSET_LOAD_TOLERANCE = 1.15;

    private final Int2ObjectLinkedOpenHashMap<Server> serversById = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2IntLinkedOpenHashMap leaderCounts = new Int2IntLinkedOpenHashMap();

    private final Long2IntLinkedOpenHashMap sharedShardCounts = new Long2IntLinkedOpenHashMap();
    private final Copysets copysets = new Copysets();

    /** A node with numbers for its zone and host, because each choice compares those of all servers. */
    private static final class Server {
        final int id;
        final int zone;
        final int host;
        final double diskWeight;
        int replicaCount;

        Server(int id, int zone, int host, double diskWeight) {
            this.id = id;
            this.zone = zone;
            this.host = host;
            this.diskWeight = diskWeight;
        }

        /** A server costs its replica count squared, over its disk's weight. Every move for evenness lowers the total. */
        double getAddedCost() {
            return (2 * replicaCount + 1) / diskWeight;
        }

        /** A move copies a whole replica, so it must gain at least half of the least gain between equal disks. */
        double getMoveCost() {
            return getAddedCost() + 1 / diskWeight;
        }

        double getRemovedCost() {
            return (2 * replicaCount - 1) / diskWeight;
        }

        int getSharingCost(Server[] others) {
            int cost = 0;
            for (Server other : others) {
                cost += (other.zone == zone ? SHARED_ZONE_COST : 0) + (other.host == host ? 1 : 0);
            }
            return cost;
        }
    }

    /** The servers that may receive replicas, with the totals that let most shards be ruled out in constant time. */
    public record Candidates(
            List<Integer> servers,
            long zoneCount,
            long hostCount,
            double minMoveCost,
            double replicasPerWeight,
            Map<Integer, Double> finalCountsByServer) {
        public boolean boundsCopysets() {
            return servers.size() > MAX_SMALL_CLUSTER_SERVER_COUNT;
        }
    }

    /** Which servers may give up a replica for evenness. */
    public enum Donors {
        /** Those that still have their final count afterwards. */
        ABOVE_ROUNDED_SHARE,
        ABOVE_SHARE,
        ALL
    }

    /** {@code nodes} must include every node that the shards' target replicas or later arguments name. */
    public ReplicaPlacement(List<NodeInfo> nodes, List<ShardInfo> shards) {
        this(Topology.newBuilder().addAllNodes(nodes).addAllShards(shards).build());
    }

    public ReplicaPlacement(Topology topology) {
        IntToDoubleFunction diskWeights = Topologies.getDiskWeights(topology);
        Map<String, Integer> indexesByName = new LinkedHashMap<>();
        for (NodeInfo node : topology.getNodesList()) {
            serversById.put(
                    node.getId(),
                    new Server(
                            node.getId(),
                            indexesByName.computeIfAbsent(node.getZone(), name -> indexesByName.size()),
                            indexesByName.computeIfAbsent(node.getHost(), name -> indexesByName.size()),
                            diskWeights.applyAsDouble(node.getId())));
        }
        topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_RETIRED)
                .forEach(shard -> {
                    countPlacement(Topologies.getPlannedReplicas(shard), 1);
                    leaderCounts.addTo(Topologies.getPreferredLeader(shard), shard.getExtraLeaderWeight());
                });
    }

    /**
     * Places {@code shardCount} further shards on {@code replicaCount} of the {@code candidates} each. The coordinators apply
     * this from their log, so any change of its results needs a new flag in the log entry, like {@code sharesCopysets}.
     */
    public List<List<Integer>> placeAddedShards(
            int shardCount, int replicaCount, Collection<Integer> candidates, boolean sharesCopysets) {
        return placeGroups(shardCount, replicaCount, candidates, UNSCATTERED_REPLICA_COUNT, sharesCopysets);
    }

    /** Places groups of shards with one copyset each. The groups shrink toward the end, so that the replica counts end even. */
    private List<List<Integer>> placeGroups(
            int shardCount,
            int replicaCount,
            Collection<Integer> candidates,
            int unscatteredCount,
            boolean sharesCopysets) {
        if (replicaCount > candidates.size()) {
            throw new IllegalArgumentException(
                    replicaCount + " replicas need as many servers, but there are " + candidates.size());
        }
        Server[] servers = getServers(candidates);
        double shareOfServers = (double) replicaCount / servers.length;
        int maxGroupSize = sharesCopysets
                        && servers.length > MAX_SMALL_CLUSTER_SERVER_COUNT
                        && shardCount * shareOfServers > TARGET_COPYSETS_PER_SERVER
                ? (int) Math.ceil(shardCount * shareOfServers / (TARGET_COPYSETS_PER_SERVER - SMALL_GROUPS_PER_SERVER))
                : 1;
        // Consecutive shard ids get different copysets, because the first shards may hold all chunks at first.
        Map<Integer, List<List<Integer>>> placementsByIndexInGroup = new TreeMap<>();
        int remainingCount = shardCount;
        while (remainingCount > 0) {
            int groupSize = Math.min(maxGroupSize, (int) Math.ceil(remainingCount * shareOfServers / 2));
            List<Integer> copyset = chooseCopyset(
                    replicaCount,
                    servers,
                    server -> maxGroupSize > 1 || isScattered(server, servers.length, unscatteredCount));
            for (int index = 0; index < groupSize; index++) {
                copyset.sort(Comparator.comparingInt(id -> leaderCounts.get((int) id)));
                countPlacement(copyset, 1);
                placementsByIndexInGroup
                        .computeIfAbsent(index, added -> new ArrayList<>())
                        .add(List.copyOf(copyset));
            }
            remainingCount -= groupSize;
        }
        return placementsByIndexInGroup.values().stream().flatMap(List::stream).toList();
    }

    /** Of equally loaded servers that pass {@code isScattered}, it prefers those that share few shards. */
    private List<Integer> chooseCopyset(int replicaCount, Server[] servers, Predicate<Server> isScattered) {
        List<Integer> replicas = new ArrayList<>();
        while (replicas.size() < replicaCount) {
            replicas.add(chooseServer(
                            replicas,
                            servers,
                            server -> isScattered.test(server) ? countSharedShards(replicas, server.id) : 0)
                    .orElseThrow());
        }
        return replicas;
    }

    /** Places the shards of a new cluster, whose leaders then need no rebalancing. */
    public List<List<Integer>> placeShards(int shardCount, int replicaCount, Collection<Integer> candidates) {
        // The last shards are the scattered ones, because the first may hold all chunks at first.
        int unscatteredCount = Math.max(
                UNSCATTERED_REPLICA_COUNT,
                shardCount * replicaCount / Math.max(1, candidates.size()) - candidates.size() / 2);
        List<List<Integer>> placements = placeGroups(shardCount, replicaCount, candidates, unscatteredCount, true);
        List<List<Integer>> previous = List.of();
        while (!placements.equals(previous)) {
            previous = placements;
            placements = previous.stream()
                    .map(replicas -> rebalanceLeader(replicas, 0).orElse(replicas))
                    .toList();
        }
        return placements;
    }

    /** {@code replicaCount} is that of one shard. */
    public Candidates selectCandidates(Collection<Integer> ids, int replicaCount) {
        List<Server> servers = List.of(getServers(ids));
        long zoneCount = servers.stream().map(server -> server.zone).distinct().count();
        // While every shard needs each zone, the replicas of a zone stay in it.
        Function<Server, Integer> getPool = server -> zoneCount <= replicaCount ? server.zone : 0;
        Map<Integer, Integer> countsByPool = new TreeMap<>();
        serversById
                .values()
                .forEach(server -> countsByPool.merge(getPool.apply(server), server.replicaCount, Integer::sum));
        Map<Integer, Double> weightsByPool = new TreeMap<>();
        servers.forEach(server -> weightsByPool.merge(getPool.apply(server), server.diskWeight, Double::sum));
        Map<Integer, Double> finalCounts = new LinkedHashMap<>();
        servers.forEach(server -> finalCounts.put(
                server.id,
                server.diskWeight
                        * countsByPool.getOrDefault(getPool.apply(server), 0)
                        / weightsByPool.getOrDefault(getPool.apply(server), 1.0)));
        return new Candidates(
                List.copyOf(ids),
                zoneCount,
                servers.stream().map(server -> server.host).distinct().count(),
                servers.stream().mapToDouble(Server::getMoveCost).min().orElse(0),
                servers.stream().mapToInt(server -> server.replicaCount).sum()
                        / servers.stream()
                                .mapToDouble(server -> server.diskWeight)
                                .sum(),
                finalCounts);
    }

    /**
     * Moves one replica to a server that passes {@code hasRoom}, if that spreads the shard better over zones or hosts, or
     * evens out the replicas without spreading it worse.
     */
    public Optional<List<Integer>> rebalanceReplicas(
            List<Integer> replicas, Candidates candidates, IntPredicate hasRoom, Donors donors) {
        List<Integer> busiestFirst = new ArrayList<>(replicas);
        busiestFirst.sort(Comparator.comparingDouble(node -> -getServer(node).getRemovedCost()));
        if (mayLackSpread(replicas, candidates)) {
            for (int node : busiestFirst) {
                Optional<List<Integer>> spread =
                        moveReplica(replicas, node, candidates.servers(), candidates, hasRoom, 1);
                if (spread.isPresent()) {
                    return spread;
                }
            }
        }
        busiestFirst.removeIf(
                node -> candidates.minMoveCost() >= getServer(node).getRemovedCost()
                        || !isDonor(getServer(node), candidates, donors));
        // A shard follows the others of its copyset, even if one of its other servers is busier.
        for (int node : busiestFirst) {
            Optional<List<Integer>> joined =
                    evenOutReplica(replicas, node, listJoinable(replicas, node, candidates), candidates, hasRoom, 1);
            if (joined.isPresent()) {
                return joined;
            }
        }
        double minGainFactor =
                hasTooManyCopysets(candidates) && copysets.getShardCount(replicas) > 1 ? COPYSET_LOAD_TOLERANCE : 1;
        for (int node : busiestFirst) {
            Optional<List<Integer>> evened =
                    evenOutReplica(replicas, node, candidates.servers(), candidates, hasRoom, minGainFactor);
            if (evened.isPresent()) {
                return evened;
            }
        }
        return Optional.empty();
    }

    private static boolean isDonor(Server server, Candidates candidates, Donors donors) {
        double share = candidates.boundsCopysets()
                ? candidates.finalCountsByServer().getOrDefault(server.id, 0.0)
                : candidates.replicasPerWeight() * server.diskWeight;
        return switch (donors) {
            case ABOVE_ROUNDED_SHARE -> server.replicaCount - 1 >= share;
            case ABOVE_SHARE -> server.replicaCount > share;
            case ALL -> true;
        };
    }

    private Optional<List<Integer>> evenOutReplica(
            List<Integer> replicas,
            int node,
            List<Integer> servers,
            Candidates candidates,
            IntPredicate hasRoom,
            double minGainFactor) {
        double maxCost = getServer(node).getRemovedCost() / minGainFactor;
        return moveReplica(
                replicas,
                node,
                servers,
                candidates,
                server -> getServer(server).getMoveCost() < maxCost && hasRoom.test(server),
                0);
    }

    /** Returns the candidates that can take the replica on {@code node} without a new copyset, and stay within their final count. */
    private List<Integer> listJoinable(List<Integer> replicas, int node, Candidates candidates) {
        if (!candidates.boundsCopysets()) {
            return List.of();
        }
        double tolerance = hasTooManyCopysets(candidates) ? COPYSET_LOAD_TOLERANCE : 1;
        return copysets.listCompletions(removeReplica(replicas, node)).stream()
                .filter(server -> server != node
                        && getServer(server).replicaCount + 1
                                <= tolerance * candidates.finalCountsByServer().getOrDefault(server, 0.0))
                .toList();
    }

    private boolean hasTooManyCopysets(Candidates candidates) {
        return candidates.boundsCopysets()
                && copysets.getMembershipCount()
                        > MAX_COPYSETS_PER_SERVER * candidates.servers().size();
    }

    /** Returns whether some candidate, however full, would spread the shard better over zones or hosts. */
    public boolean canSpread(List<Integer> replicas, Candidates candidates) {
        return mayLackSpread(replicas, candidates)
                && replicas.stream()
                        .anyMatch(node -> findSuccessor(
                                        replicas, node, candidates.servers(), candidates, server -> true, 1)
                                .isPresent());
    }

    /** Prefers another replica as leader if that evens out the leader counts, in which the shard counts {@code extraWeight} further times. */
    public Optional<List<Integer>> rebalanceLeader(List<Integer> replicas, int extraWeight) {
        int leaderCount = leaderCounts.get((int) replicas.get(0));
        // A busy shard needs a gain in proportion to its weight, because its handover delays many operations.
        int requiredDifference = 1 + extraWeight + extraWeight / 4;
        return replaceLeader(
                replicas, extraWeight, server -> leaderCounts.get(server) + requiredDifference < leaderCount);
    }

    /** Prefers as leader the replica that leads the fewest shards, among those that pass {@code canLead}. */
    public Optional<List<Integer>> replaceLeader(List<Integer> replicas, int extraWeight, IntPredicate canLead) {
        return replicas.stream()
                .filter(canLead::test)
                .min(Comparator.comparingInt(id -> leaderCounts.get((int) id)))
                .map(successor -> {
                    List<Integer> reordered = new ArrayList<>(replicas);
                    Collections.swap(reordered, 0, reordered.indexOf(successor));
                    leaderCounts.addTo(replicas.get(0), -extraWeight);
                    leaderCounts.addTo(successor, extraWeight);
                    return recountReplicas(replicas, reordered);
                });
    }

    private Optional<List<Integer>> moveReplica(
            List<Integer> replicas,
            int node,
            List<Integer> servers,
            Candidates candidates,
            IntPredicate filter,
            int minSpreadGain) {
        return findSuccessor(replicas, node, servers, candidates, filter, minSpreadGain)
                .map(server -> recountReplicas(replicas, Topologies.substituteReplica(replicas, node, server)));
    }

    private Optional<Integer> findSuccessor(
            List<Integer> replicas,
            int node,
            List<Integer> servers,
            Candidates candidates,
            IntPredicate filter,
            int minSpreadGain) {
        List<Integer> others = removeReplica(replicas, node);
        int maxCost = getSharingCost(others, node) - minSpreadGain;
        if (maxCost < 0) {
            return Optional.empty();
        }
        return chooseSuccessor(
                        replicas, node, servers.stream().filter(filter::test).toList(), candidates)
                .filter(chosen -> getSharingCost(others, chosen) <= maxCost);
    }

    /** Like {@link #chooseReplacement}, but among equally spread {@code servers} it prefers one that adds no copyset. */
    public Optional<Integer> chooseSuccessor(
            List<Integer> replicas, int node, List<Integer> servers, Candidates candidates) {
        List<Integer> others = removeReplica(replicas, node);
        List<Integer> joinable = listJoinable(replicas, node, candidates).stream()
                .filter(servers::contains)
                .toList();
        return chooseReplacement(replicas, node, servers)
                .map(best -> chooseReplacement(replicas, node, joinable)
                        .filter(server -> getSharingCost(others, server) <= getSharingCost(others, best))
                        .orElse(best));
    }

    /**
     * Returns the best of the {@code candidates} for the replica on {@code node}, and counts nothing. Ties go to the first.
     * The coordinators apply this from their log, so its results must not change.
     */
    public Optional<Integer> chooseReplacement(List<Integer> replicas, int node, Collection<Integer> candidates) {
        return chooseServer(removeReplica(replicas, node), getServers(removeReplica(candidates, node)), server -> 0);
    }

    /** Minimizes the sharing cost, then the added cost, and then {@code getTieBreaker}, which must not be negative. */
    private Optional<Integer> chooseServer(
            List<Integer> replicas, Server[] candidates, ToIntFunction<Server> getTieBreaker) {
        Server[] others = getServers(replicas);
        Server best = null;
        int minSharingCost = Integer.MAX_VALUE;
        double minAddedCost = 0;
        int minTieBreaker = 0;
        for (Server server : candidates) {
            int sharingCost = server.getSharingCost(others);
            int order = sharingCost == minSharingCost
                    ? Double.compare(server.getAddedCost(), minAddedCost)
                    : Integer.compare(sharingCost, minSharingCost);
            if ((order < 0 || (order == 0 && minTieBreaker > 0 && getTieBreaker.applyAsInt(server) < minTieBreaker))
                    && !replicas.contains(server.id)) {
                best = server;
                minSharingCost = sharingCost;
                minAddedCost = server.getAddedCost();
                minTieBreaker = getTieBreaker.applyAsInt(server);
            }
        }
        return Optional.ofNullable(best).map(server -> server.id);
    }

    /**
     * Each scattered replica brings two new peers, until all servers are peers. Further replicas share the first ones' peers
     * again, because an event loop sends one message to each busy peer in each turn.
     */
    private static boolean isScattered(Server server, int serverCount, int unscatteredCount) {
        int scatteredCount = server.replicaCount - unscatteredCount;
        return scatteredCount >= 0 && scatteredCount < serverCount / 2;
    }

    private int countSharedShards(List<Integer> replicas, int server) {
        return replicas.stream()
                .mapToInt(replica -> sharedShardCounts.get(getPairKey(replica, server)))
                .sum();
    }

    private static long getPairKey(int server, int otherServer) {
        return ((long) server << Integer.SIZE) | otherServer;
    }

    /** Returns whether a zone or host has at least two more of the {@code replicas} than another of the candidates'. */
    public boolean mayLackSpread(List<Integer> replicas, Candidates candidates) {
        return isUneven(replicas, server -> server.zone, candidates.zoneCount())
                || isUneven(replicas, server -> server.host, candidates.hostCount());
    }

    /** Returns whether one zone or host has at least two replicas more than another of the {@code domainCount}. */
    private boolean isUneven(List<Integer> replicas, Function<Server, Integer> getDomain, long domainCount) {
        List<Integer> domains =
                replicas.stream().map(this::getServer).map(getDomain).toList();
        IntSummaryStatistics counts = domains.stream()
                .distinct()
                .mapToInt(domain -> Collections.frequency(domains, domain))
                .summaryStatistics();
        return counts.getMax() - (counts.getCount() < domainCount ? 0 : counts.getMin()) >= 2;
    }

    /** Returns a cost that grows with the {@code replicas} that share a zone or a host with {@code server}. */
    public int getSharingCost(List<Integer> replicas, int server) {
        return getServer(server).getSharingCost(getServers(replicas));
    }

    private Server[] getServers(Collection<Integer> ids) {
        Server[] servers = new Server[ids.size()];
        int index = 0;
        for (int id : ids) {
            servers[index++] = getServer(id);
        }
        return servers;
    }

    private Server getServer(int id) {
        Server server = serversById.get(id);
        if (server == null) {
            throw new IllegalArgumentException("node id " + id + " is unknown");
        }
        return server;
    }

    /** Counts {@code next} instead of {@code previous}, and returns it. */
    public List<Integer> recountReplicas(List<Integer> previous, List<Integer> next) {
        countPlacement(previous, -1);
        countPlacement(next, 1);
        return List.copyOf(next);
    }

    private void countPlacement(List<Integer> replicas, int increment) {
        for (int node : replicas) {
            // A planned move can name a server that has left since.
            Server server = serversById.get(node);
            if (server != null) {
                server.replicaCount += increment;
            }
            replicas.forEach(peer -> sharedShardCounts.addTo(getPairKey(node, peer), increment));
        }
        leaderCounts.addTo(replicas.get(0), increment);
        copysets.countShards(replicas, increment);
    }

    private static List<Integer> removeReplica(Collection<Integer> replicas, int node) {
        return replicas.stream().filter(replica -> replica != node).toList();
    }
}
