package io.shardfence.shard.node;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HealthProbe;
import io.shardfence.protocol.wire.HealthProbeReply;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.context.ServerContext;

/** Probes the members of the shards that one {@link HealthProbe} names, and replies with their results in batches. */
final class HealthResponder {
    /** Healthy shards finish within this time of each other. A shard with a silent member takes a second, and delays no other. */
    private static final long BATCH_DELAY_MS = 20;

    private final ServerContext server;
    private final int coordinator;
    private final HealthProbeReply.Builder reply = HealthProbeReply.newBuilder();

    private HealthResponder(ServerContext server, int coordinator) {
        this.server = server;
        this.coordinator = coordinator;
    }

    static void answerProbe(ServerContext server, RaftHost raftHost, int coordinator, HealthProbe probe) {
        HealthResponder responder = new HealthResponder(server, coordinator);
        responder.reply.setRoundId(probe.getRoundId());
        probe.getShardsList()
                .forEach(shard -> raftHost.probeMembers(shard, health -> {
                    if (responder.reply.addGroups(health).getGroupsCount() == 1) {
                        server.env().scheduler().schedule(BATCH_DELAY_MS, responder::sendReply);
                    }
                }));
    }

    private void sendReply() {
        server.send(coordinator, Lane.CONTROL, Envelope.newBuilder().setHealthProbeReply(reply));
        reply.clearGroups();
    }
}
