package io.shardfence.coordinator.leader;

import io.shardfence.protocol.ReplicaPlacement;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One plan's choices of servers, within the room on their disks. Each choice counts for the later ones. */
final class ReplicaPlanner {
    private final LeaderContext context;
    private final ReplicaPlacement placement;
    private final ReplicaPlacement.Candidates candidates;
    private final DiskSpace space;
    private final List<String> blockers = new ArrayList<>();
    private boolean lackedRoom;

    ReplicaPlanner(LeaderContext context, Topology topology, DiskSpace space, Set<Integer> liveServers) {
        this.context = context;
        this.space = space;
        placement = new ReplicaPlacement(topology);
        candidates = placement.selectCandidates(liveServers);
    }

    Optional<List<Integer>> replaceLostReplica(ShardInfo shard, Set<Integer> lostServers) {
        List<Integer> replicas = shard.getTargetReplicasList();
        Optional<Integer> lost = replicas.stream().filter(lostServers::contains).findFirst();
        if (lost.isEmpty()) {
            return Optional.empty();
        }
        List<Integer> servers = candidates.servers().stream()
                .filter(server -> hasRoom(shard, server, DiskSpace.HARD_LIMIT))
                .toList();
        Optional<List<Integer>> targets = placement.replaceReplica(replicas, lost.orElseThrow(), servers);
        if (targets.isEmpty()) {
            blockers.add(
                    "no live server " + (replicas.containsAll(candidates.servers()) ? "is free for" : "has room for")
                            + " the replica of shard " + shard.getId() + " on "
                            + context.liveness().getNodeName(lost.orElseThrow()));
        }
        return targets.map(chosen -> reserveRoom(shard, chosen));
    }

    Optional<List<Integer>> rebalanceReplicas(ShardInfo shard) {
        List<Integer> replicas = shard.getTargetReplicasList();
        Optional<List<Integer>> targets = placement.rebalanceReplicas(
                replicas, candidates, server -> hasRoom(shard, server, DiskSpace.BALANCE_LIMIT));
        if (targets.isEmpty() && lackedRoom && placement.canSpread(replicas, candidates)) {
            blockers.add("shard " + shard.getId()
                    + " has replicas in one zone or on one host, and no server elsewhere has room");
        }
        return targets.map(chosen -> reserveRoom(shard, chosen));
    }

    Optional<List<Integer>> rebalanceLeader(ShardInfo shard) {
        return placement.rebalanceLeader(shard.getTargetReplicasList());
    }

    /** Describes the repairs that are needed but impossible. */
    List<String> getBlockers() {
        return blockers;
    }

    boolean hasLackedRoom() {
        return lackedRoom;
    }

    private boolean hasRoom(ShardInfo shard, int server, double limit) {
        boolean hasRoom =
                shard.getReplicasList().contains(server) || space.getServerRoom(server, limit) > getByteCount(shard);
        lackedRoom |= !hasRoom;
        return hasRoom;
    }

    private List<Integer> reserveRoom(ShardInfo shard, List<Integer> targets) {
        targets.stream()
                .filter(server -> !shard.getReplicasList().contains(server))
                .forEach(server -> space.reserveOnServer(server, getByteCount(shard)));
        return targets;
    }

    private long getByteCount(ShardInfo shard) {
        return space.getShardBytes(shard.getId());
    }
}
