package io.shardfence.coordinator.monitor;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.raft.Replica;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;

/**
 * A follower's answer to a server that stays behind. The leader may have joined after the server's topology version, and
 * then gets no heartbeat to which it could reply.
 */
public final class TopologyRelay {
    /** Leaves the leader time to deliver the topology first, so that a server normally receives it once. */
    private static final int HEARTBEATS_PER_RELAY = 4;

    private final Network network;
    private final Int2IntLinkedOpenHashMap outdatedHeartbeatCounts = new Int2IntLinkedOpenHashMap();

    public TopologyRelay(Network network) {
        this.network = network;
    }

    /** A new server must know its limits before it creates its first replica, so the topology carries {@code settings}. */
    public static Envelope createMessage(ClusterState state, Settings settings, ServerHeartbeat heartbeat) {
        return Envelope.newBuilder()
                .setCoordinatorHeartbeat(ServerSettings.createHeartbeat(settings)
                        .setTopology(state.getTopology())
                        .addAllDecisions(state.decisions.listDecisions(heartbeat.getPlacementDecision())))
                .build();
    }

    /** A {@code state} that no leader shares may be of a history that a rollback has lost. */
    public void onHeartbeat(int node, ServerHeartbeat heartbeat, ClusterState state, Replica replica) {
        if (heartbeat.getTopologyVersion() >= state.getTopology().getVersion()) {
            outdatedHeartbeatCounts.remove(node);
        } else if (outdatedHeartbeatCounts.addTo(node, 1) + 1 >= HEARTBEATS_PER_RELAY
                && replica.matchesLeader()
                && !Topologies.listCoordinators(state.getTopology()).contains(node)) {
            outdatedHeartbeatCounts.remove(node);
            network.send(node, Lane.CONTROL, createMessage(state, ServerSettings.getSettings(state, node), heartbeat));
        }
    }
}
