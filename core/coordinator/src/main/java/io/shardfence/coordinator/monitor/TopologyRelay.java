package io.shardfence.coordinator.monitor;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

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

    public void onHeartbeat(int node, ServerHeartbeat heartbeat, Topology applied, @Nullable Settings settings) {
        if (heartbeat.getTopologyVersion() >= applied.getVersion()) {
            outdatedHeartbeatCounts.remove(node);
        } else if (outdatedHeartbeatCounts.addTo(node, 1) + 1 >= HEARTBEATS_PER_RELAY) {
            outdatedHeartbeatCounts.remove(node);
            sendTopology(node, applied, settings);
        }
    }

    private void sendTopology(int node, Topology applied, @Nullable Settings settings) {
        if (!Topologies.listCoordinators(applied).contains(node)) {
            network.send(
                    node,
                    Lane.CONTROL,
                    Envelope.newBuilder()
                            .setCoordinatorHeartbeat(
                                    ServerSettings.createHeartbeat(settings).setTopology(applied))
                            .build());
        }
    }
}
