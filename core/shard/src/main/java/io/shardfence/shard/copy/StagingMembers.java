package io.shardfence.shard.copy;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.ServerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides which members a recipient's leader waits for. A member that misses a committed copy must be rebuilt, so copies
 * pause for an absent member during a grace period, and for a rebuilding one until it has its state.
 */
final class StagingMembers {
    private final ServerContext server;
    private final Replica replica;
    private Map<Integer, Long> absenceStartTimesMs = Map.of();

    /**
     * @param presentNodes the members that can fetch and report now, including the leader
     * @param awaitsMember another member is expected back, so nothing may be staged or confirmed
     */
    record Status(List<Integer> presentNodes, boolean awaitsMember) {}

    StagingMembers(ServerContext server, Replica replica) {
        this.server = server;
        this.replica = replica;
    }

    Status updateStatus() {
        long nowMs = server.getNowMs();
        List<Integer> presentNodes = new ArrayList<>();
        Map<Integer, Long> startTimesMs = new TreeMap<>();
        boolean awaitsMember = false;
        for (MemberHealth member : replica.describeMembers()) {
            int node = member.getNode();
            if (node != server.env().nodeId() && isAbsent(member)) {
                long startTimeMs = absenceStartTimesMs.getOrDefault(node, nowMs);
                startTimesMs.put(node, startTimeMs);
                awaitsMember |= nowMs - startTimeMs < server.rules().getAbsentMemberGraceMs();
            } else if (member.getState() == ReplicaState.REPLICA_STATE_RECEIVING_SNAPSHOT) {
                awaitsMember = true;
            } else {
                presentNodes.add(node);
            }
        }
        absenceStartTimesMs = startTimesMs;
        return new Status(presentNodes, awaitsMember);
    }

    private static boolean isAbsent(MemberHealth member) {
        return switch (member.getState()) {
            case REPLICA_STATE_USABLE, REPLICA_STATE_LAGGING -> false;
            case REPLICA_STATE_DISK_FULL -> !member.getVoter();
            case REPLICA_STATE_RECEIVING_SNAPSHOT -> !Groups.isRebuildAdvancing(member);
            default -> true;
        };
    }
}
