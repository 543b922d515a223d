package io.shardfence.protocol;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The shutdown tokens of coordinators. No group can grant its own, so each names the shard whose log records its use. They are
 * even, and those of servers are odd. See journal/bugs/stalls-7.md.
 */
public final class CoordinatorTokens {
    private static final int MIN_GRANTING_VOTER_COUNT = 3;

    private static final int SHARD_MASK = 0xffff;

    private CoordinatorTokens() {}

    /** Returns whether a group of {@code voterCount} remembers its grants in spite of one old or empty disk. */
    public static boolean canGrantTokens(int voterCount) {
        return voterCount >= MIN_GRANTING_VOTER_COUNT;
    }

    /** Prefers a shard without replicas on the coordinators' hosts, which loses no replica with a coordinator's machine. */
    public static Optional<Integer> selectGrantingShard(Topology topology) {
        Set<String> hosts = topology.getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_COORDINATOR)
                .map(NodeInfo::getHost)
                .collect(Collectors.toCollection(TreeSet::new));
        Set<Integer> colocatedNodes = topology.getNodesList().stream()
                .filter(node -> hosts.contains(node.getHost()))
                .map(NodeInfo::getId)
                .collect(Collectors.toCollection(TreeSet::new));
        return topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING
                        && canGrantTokens(shard.getTargetReplicasCount()))
                .min(Comparator.comparingLong(shard -> shard.getReplicasList().stream()
                        .filter(colocatedNodes::contains)
                        .count()))
                .map(ShardInfo::getId);
    }

    /** The result is never 0. */
    public static long createToken(int grantingShard, long randomBits) {
        return Long.MIN_VALUE | (randomBits & ~SHARD_MASK) | (2L * grantingShard);
    }

    public static boolean isCoordinatorToken(long token) {
        return token != 0 && (token & 1) == 0;
    }

    public static int getGrantingShard(long token) {
        return (int) (token & SHARD_MASK) / 2;
    }
}
