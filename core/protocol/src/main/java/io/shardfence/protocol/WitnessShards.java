package io.shardfence.protocol;

import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;

/** Chooses the shards that keep a second record of the coordinators' decisions. See journal/decisions/witness-shards.md. */
public final class WitnessShards {
    public static final int MAX_COUNT = 9;

    private WitnessShards() {}

    /**
     * Returns the ascending ids of the witness shards for a {@code topology} that has none. Coordinators that have lost the
     * choice must repeat it, so a cluster of an earlier release takes its lowest ids, which no replica move changes.
     */
    public static List<Integer> chooseShards(Topology topology) {
        if (!Topologies.hasFormedShard(topology)) {
            return chooseSpreadShards(topology);
        }
        return topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING)
                .map(ShardInfo::getId)
                .limit(MAX_COUNT)
                .toList();
    }

    /** Repeatedly takes the shard whose servers have the fewest replicas of those that it has taken. */
    private static List<Integer> chooseSpreadShards(Topology topology) {
        List<ShardInfo> candidates = new ArrayList<>(topology.getShardsList());
        List<Integer> usedServers = new ArrayList<>();
        List<Integer> chosen = new ArrayList<>();
        while (chosen.size() < MAX_COUNT && !candidates.isEmpty()) {
            ShardInfo best = candidates.remove(findLeastSharingIndex(candidates, usedServers));
            usedServers.addAll(best.getReplicasList());
            chosen.add(best.getId());
        }
        return chosen.stream().sorted().toList();
    }

    /** It ends at the first shard that shares no server, because nine scans of 10,000 shards would outlast the leader's failure timeout. */
    private static int findLeastSharingIndex(List<ShardInfo> candidates, List<Integer> usedServers) {
        int bestIndex = 0;
        int minSharedCount = Integer.MAX_VALUE;
        for (int index = 0; index < candidates.size() && minSharedCount > 0; index++) {
            int sharedCount = 0;
            for (int server : usedServers) {
                sharedCount += candidates.get(index).getReplicasList().contains(server) ? 1 : 0;
            }
            if (sharedCount < minSharedCount) {
                bestIndex = index;
                minSharedCount = sharedCount;
            }
        }
        return bestIndex;
    }
}
