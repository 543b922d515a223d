package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.NodeSummary;
import io.shardfence.protocol.wire.ShardSummary;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides whether a new node may take the address of a leaving one, which then can never run again. */
final class AddressReuse {
    private static final long POLL_INTERVAL_MS = 250;

    private AddressReuse() {}

    /** Fails if {@code node} is up, or if one of its shards has no quorum. It waits up to {@code timeout} for their elections. */
    static void requireUnneededNode(AdminClient admin, NodeEntry node, String addedName, Duration timeout)
            throws InterruptedException {
        String refusal = addedName + " cannot take the address of " + node.name();
        String remedy = "give " + addedName + " another host or other ports";
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (true) {
            var reply = admin.getShards();
            List<NodeSummary> liveNodes =
                    reply.getNodesList().stream().filter(NodeSummary::getAlive).toList();
            if (node.isMemberOf(liveNodes)) {
                throw new IllegalArgumentException(refusal + ", which is up; " + remedy);
            }
            Set<String> liveNames = liveNodes.stream().map(NodeSummary::getName).collect(Collectors.toSet());
            boolean isLost = node.isMemberOf(
                    reply.getNodesList().stream().filter(NodeSummary::hasLost).toList());
            boolean haveQuorums = true;
            for (ShardSummary shard : reply.getShardsList()) {
                // Every quorum that excludes a member has at least two others, unless `recover --lost-nodes` has named
                // it.
                boolean canElect = shard.getReplicasList().stream()
                                .filter(liveNames::contains)
                                .count()
                        >= (isLost ? 1 : 2);
                // The spare count ignores the fence of a restore, but may be from a leader that has died since.
                boolean hasQuorum =
                        canElect && liveNames.contains(shard.getLeader()) && shard.getSpareReplicaCount() >= 0;
                if (hasQuorum || !shard.getReplicasList().contains(node.name())) {
                    continue;
                }
                if (!canElect || System.nanoTime() - deadlineNs >= 0) {
                    throw new IllegalArgumentException(refusal + ", without which shard " + shard.getShard()
                            + " has no quorum; start the servers of that shard, or " + remedy);
                }
                haveQuorums = false;
            }
            if (haveQuorums) {
                return;
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }
}
