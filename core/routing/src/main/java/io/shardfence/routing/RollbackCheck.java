package io.shardfence.routing;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyQuery;

/**
 * Finds out whether the cluster was restored from volumes, after which its versions repeat. A restore closes every connection,
 * so a linearizable query follows each disconnect. A node that starts late can still tell a lost topology, so one also follows each
 * older reply. See journal/bugs/volumes-2.md.
 */
final class RollbackCheck {
    private static final long MIN_INTERVAL_MS = 2_000;
    private static final long TIMEOUT_MS = 2_000;

    private final Environment env;
    private final AdminRequests admin;
    private final TopologyCache topology;
    private final RouteTable routes;
    private final Runnable onRollback;
    private boolean required;
    private long nextQueryMs = Long.MIN_VALUE;

    RollbackCheck(
            Environment env, AdminRequests admin, TopologyCache topology, RouteTable routes, Runnable onRollback) {
        this.env = env;
        this.admin = admin;
        this.topology = topology;
        this.routes = routes;
        this.onRollback = onRollback;
        topology.setOlderReplyListener(() -> required = true);
    }

    /** The client of a node needs no check here, because a restore restarts it. */
    void onDisconnect() {
        required |= env.nodeId() == 0;
    }

    /** Runs on each message, so that an idle client does not poll a cluster that is down. */
    void sendQueryIfDue() {
        if (!required || env.scheduler().getNowMs() < nextQueryMs) {
            return;
        }
        required = false;
        nextQueryMs = env.scheduler().getNowMs() + MIN_INTERVAL_MS;
        Topology knownTopology = topology.getTopology();
        long knownMapVersion = routes.getMapVersion();
        int knownChunkCount = routes.getChunkCount();
        AdminRequest request = AdminRequest.newBuilder()
                .setTopology(TopologyQuery.newBuilder().setLinearizable(true))
                .build();
        admin.sendRequest(request, TIMEOUT_MS, reply -> {
            Topology current = reply.getTopology();
            if (!reply.hasTopology()) {
                required = true;
            } else if (current.getVersion() < knownTopology.getVersion()
                    || (current.getVersion() == knownTopology.getVersion() && !current.equals(knownTopology))
                    || (knownTopology.getVersion() > 0 && current.getChunkCount() < knownChunkCount)
                    || reply.getMapVersion() < knownMapVersion) {
                topology.resetTopology(current);
                routes.resetRoutes(reply.getMapVersion());
                onRollback.run();
            } else {
                topology.setTopology(current);
            }
        });
    }
}
