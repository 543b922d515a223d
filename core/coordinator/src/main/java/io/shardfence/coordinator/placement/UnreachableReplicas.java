package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.DriverRecord;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.RebuildWait;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Selects for repair the replicas that their shard's leader or other follower has not reached for the repair timeout, although their server works.
 * It also selects the new replicas whose server has had no space for them for that long. See journal/bugs/partition-1.md and replicas-5.md.
 */
final class UnreachableReplicas {
    /** A partition between servers cuts off a replica of most shards, and may heal long before they all are copied. */
    private static final int MAX_CONCURRENT_REPAIR_COUNT = 8;

    /** A server that reaches no peer at all reports that sooner, and is then repaired as a whole. */
    private static final long MIN_TIMEOUT_MS = 10_000;

    private static final long SCAN_INTERVAL_MS = 1_000;

    /** With a shard that was selected, until its change of replicas has ended. The record's number is the shard. */
    private static final String RECORD_PREFIX = "unreachable-replica-";

    /** With a shard and a server, while the new replica there waits for disk space. */
    private static final String SPACE_RECORD_PREFIX = "replica-without-space-";

    private final LeaderContext context;

    private Map<Integer, Integer> serversByShard = Map.of();
    private long nextScanMs = Long.MIN_VALUE;

    UnreachableReplicas(LeaderContext context) {
        this.context = context;
    }

    /** Returns the server of at most one replica for each shard. */
    Map<Integer, Integer> selectServersByShard(ServerStates servers) {
        if (context.getNowMs() >= nextScanMs) {
            nextScanMs = context.getNowMs() + SCAN_INTERVAL_MS;
            Topology topology = context.state().getTopology();
            context.timers()
                    .removeRecords(record -> record.getId().startsWith(RECORD_PREFIX)
                            && (record.getNumber() >= topology.getShardsCount()
                                    || !Topologies.isChangingReplicas(topology.getShards((int) record.getNumber()))));
            Set<Integer> repairingShards = context.timers().listRecords().stream()
                    .filter(record -> record.getId().startsWith(RECORD_PREFIX))
                    .map(record -> (int) record.getNumber())
                    .collect(Collectors.toCollection(TreeSet::new));
            serversByShard = new TreeMap<>();
            for (ShardInfo shard : context.liveness().listDegradedShards(topology)) {
                if (repairingShards.size() < MAX_CONCURRENT_REPAIR_COUNT || repairingShards.contains(shard.getId())) {
                    findUnreachableServer(shard, servers).ifPresent(server -> {
                        serversByShard.put(shard.getId(), server);
                        repairingShards.add(shard.getId());
                        context.timers()
                                .putRecord(DriverRecord.newBuilder()
                                        .setId(RECORD_PREFIX + shard.getId())
                                        .setNumber(shard.getId()));
                    });
                }
            }
            selectSuccessorsWithoutSpace();
        }
        return serversByShard;
    }

    /** Their changes have begun already, so they count toward no limit. A paused change waits for its hold, and not for space. */
    private void selectSuccessorsWithoutSpace() {
        Set<String> recordIds = new TreeSet<>();
        for (ShardInfo shard : context.state().membership.getTransitionalShards()) {
            // A new leader keeps the timers until it has the shard's health.
            boolean isHealthKnown = context.liveness().findGroupHealth(shard.getId()) != null;
            for (int server : shard.getTargetReplicasList()) {
                String id = SPACE_RECORD_PREFIX + shard.getId() + "-" + server;
                if (!isHealthKnown) {
                    recordIds.add(id);
                } else if (Topologies.isChangingReplicas(shard)
                        && !shard.getChangePaused()
                        && isLearnerWithoutSpace(shard, server)) {
                    recordIds.add(id);
                    if (context.timers().getElapsedMs(id) >= getTimeoutMs()) {
                        serversByShard.putIfAbsent(shard.getId(), server);
                    }
                }
            }
        }
        context.timers()
                .removeRecords(record ->
                        record.getId().startsWith(SPACE_RECORD_PREFIX) && !recordIds.contains(record.getId()));
    }

    private boolean isLearnerWithoutSpace(ShardInfo shard, int server) {
        MemberHealth member = context.liveness().getMemberHealth(shard.getId(), server);
        return !member.getVoter()
                && (member.getState() == ReplicaState.REPLICA_STATE_DISK_FULL
                        || member.getRebuild().getWait() == RebuildWait.REBUILD_WAIT_DISK_SPACE);
    }

    private long getTimeoutMs() {
        return Math.max(MIN_TIMEOUT_MS, context.state().getSettings().getRepairTimeoutMs());
    }

    /** A server that has only just returned may not have reached the leader yet. */
    private Optional<Integer> findUnreachableServer(ShardInfo shard, ServerStates servers) {
        long timeoutMs = getTimeoutMs();
        List<MemberHealth> members = shard.getTargetReplicasList().stream()
                .filter(server -> servers.available().contains(server)
                        && context.liveness().isSteady(server))
                .map(server -> context.liveness().getMemberHealth(shard.getId(), server))
                .toList();
        return members.stream()
                .filter(member -> 1000L * member.getUnlinkedS() >= timeoutMs)
                .findFirst()
                .flatMap(member -> selectFaultyServer(shard, member.getNode(), servers))
                .or(() -> members.stream()
                        .filter(member ->
                                1000L * member.getCutOffS() >= timeoutMs && !Topologies.isChangingReplicas(shard))
                        .map(MemberHealth::getNode)
                        .findFirst());
    }

    /**
     * The leader is at fault if a follower hears {@code server}, and this change has already given up another working server. Such
     * a leader hands over, and nothing is replaced meanwhile.
     */
    private Optional<Integer> selectFaultyServer(ShardInfo shard, int server, ServerStates servers) {
        int leader = context.reports().getLeaderNode(shard.getId());
        List<Integer> targets = shard.getTargetReplicasList();
        boolean isHeardByFollower = targets.stream()
                .filter(node -> node != leader)
                .map(node -> context.liveness().getMemberHealth(shard.getId(), node))
                .anyMatch(member -> member.getVoter()
                        && member.getState() == ReplicaState.REPLICA_STATE_USABLE
                        && !member.getSuspectedMembersList().contains(server));
        if (!isHeardByFollower) {
            return Optional.of(server);
        } else if (!targets.contains(leader)) {
            return Optional.empty();
        }
        boolean hasEarlierFailure = shard.getReplicasList().stream()
                .anyMatch(node ->
                        !targets.contains(node) && servers.available().contains(node) && !isLinked(shard, node));
        return Optional.of(hasEarlierFailure ? leader : server);
    }

    /** A successor that was given up is no member any more, and has no health. */
    private boolean isLinked(ShardInfo shard, int server) {
        MemberHealth member = context.liveness().getMemberHealth(shard.getId(), server);
        return member.getNode() == server && member.getUnlinkedS() == 0;
    }
}
