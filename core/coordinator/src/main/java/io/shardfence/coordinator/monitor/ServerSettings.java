package io.shardfence.coordinator.monitor;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Settings;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The part of the cluster's settings that servers enforce. */
public final class ServerSettings {
    private final ClusterState state;
    /** By the name of a leaving server: the replicas of its shards that are changing, as of {@link #indexedVersion}. */
    private final Map<String, Set<Integer>> affectedServers = new TreeMap<>();

    private long indexedVersion;

    public ServerSettings(ClusterState state) {
        this.state = state;
    }

    /** Returns the cluster's settings, with the budget of the oldest running removal whose replicas {@code server} moves. */
    public Settings getSettings(int server) {
        for (ActiveJob job : state.jobs.getAllActive()) {
            if (job.isNodeRemoval()
                    && job.findLatencyBudgetUs().isPresent()
                    && state.canOpenMoves(job.getId())
                    && job.listRemovedServers().stream()
                            .anyMatch(name -> getAffectedServers(name).contains(server))) {
                return state.getSettings().toBuilder()
                        .setLatencyBudgetUs(job.findLatencyBudgetUs().orElseThrow())
                        .build();
            }
        }
        return state.getSettings();
    }

    /** Every heartbeat asks, so the shards are scanned only once for each topology. */
    private Set<Integer> getAffectedServers(String leavingName) {
        if (indexedVersion != state.getTopology().getVersion()) {
            indexedVersion = state.getTopology().getVersion();
            affectedServers.clear();
        }
        return affectedServers.computeIfAbsent(leavingName, this::findAffectedServers);
    }

    private Set<Integer> findAffectedServers(String leavingName) {
        NodeInfo leaving = state.membership.findNode(leavingName);
        return state.getTopology().getShardsList().stream()
                .filter(shard -> leaving != null
                        && shard.getReplicasList().contains(leaving.getId())
                        && Topologies.isChangingReplicas(shard))
                .flatMap(shard -> shard.getReplicasList().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns a heartbeat that carries {@code settings}, which only the leader sends. */
    public static CoordinatorHeartbeat.Builder createHeartbeat(@Nullable Settings settings) {
        CoordinatorHeartbeat.Builder heartbeat = CoordinatorHeartbeat.newBuilder();
        return settings == null
                ? heartbeat
                : heartbeat
                        .setServerBytesPerSecond(settings.getServerBytesPerSecond())
                        .setLatencyBudgetUs(settings.getLatencyBudgetUs());
    }
}
