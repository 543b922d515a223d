package io.shardfence.coordinator.monitor;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Settings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of the cluster's settings that servers enforce. */
public final class ServerSettings {
    private ServerSettings() {}

    /** Returns the cluster's settings, with the budget of the oldest running removal whose replicas {@code server} moves. */
    public static Settings getSettings(ClusterState state, int server) {
        for (ActiveJob job : state.jobs.getAllActive()) {
            if (job.isNodeRemoval()
                    && job.findLatencyBudgetUs().isPresent()
                    && state.canOpenMoves(job.getId())
                    && sharesChangingShard(state, server, job.getDescription().getNode())) {
                return state.getSettings().toBuilder()
                        .setLatencyBudgetUs(job.findLatencyBudgetUs().orElseThrow())
                        .build();
            }
        }
        return state.getSettings();
    }

    private static boolean sharesChangingShard(ClusterState state, int server, String leavingName) {
        NodeInfo leaving = state.membership.findNode(leavingName);
        return leaving != null
                && state.getTopology().getShardsList().stream()
                        .anyMatch(shard -> shard.getReplicasList().containsAll(List.of(leaving.getId(), server))
                                && Topologies.isChangingReplicas(shard));
    }

    /** Returns a heartbeat that carries {@code settings}, which are null until the coordinator has applied an entry. */
    public static CoordinatorHeartbeat.Builder createHeartbeat(@Nullable Settings settings) {
        CoordinatorHeartbeat.Builder heartbeat = CoordinatorHeartbeat.newBuilder();
        return settings == null
                ? heartbeat
                : heartbeat
                        .setServerBytesPerSecond(settings.getServerBytesPerSecond())
                        .setLatencyBudgetUs(settings.getLatencyBudgetUs());
    }
}
