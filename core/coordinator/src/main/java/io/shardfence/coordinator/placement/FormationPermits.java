package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.FormationPermit;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.WaitingReplica;

/**
 * Lets the founders of a shard go on without a lost one, so that they can replace it. A forming shard has had no directive, so even an old disk has
 * acknowledged no data. See journal/bugs/operator-10.md.
 */
public final class FormationPermits {
    private final LeaderContext context;

    public FormationPermits(LeaderContext context) {
        this.context = context;
    }

    public void onHeartbeat(int node, ServerHeartbeat heartbeat) {
        for (WaitingReplica waiting : heartbeat.getWaitingReplicasList()) {
            if (waitsOnlyForLostFounders(waiting)) {
                // A deposed leader may not know that the shard has become active.
                context.replica().confirmRead(confirmed -> {
                    if (confirmed && isForming(waiting.getGroup())) {
                        sendPermit(node, waiting);
                    }
                });
            }
        }
    }

    private boolean waitsOnlyForLostFounders(WaitingReplica waiting) {
        if (!waiting.getTrustResumes() || waiting.getMissingNodesCount() == 0 || !isForming(waiting.getGroup())) {
            return false;
        }
        Topology topology = context.state().getTopology();
        int founderCount = topology.getShards(waiting.getGroup()).getReplicasCount();
        return founderCount - waiting.getMissingNodesCount() >= Groups.getQuorumSize(founderCount)
                && waiting.getMissingNodesList().stream().allMatch(node -> ServerStates.isLost(context, node));
    }

    private boolean isForming(int group) {
        Topology topology = context.state().getTopology();
        return !context.state().isRolledBack()
                && group >= 0
                && group < topology.getShardsCount()
                && topology.getShards(group).getStatus() == ShardStatus.SHARD_STATUS_FORMING;
    }

    private void sendPermit(int node, WaitingReplica waiting) {
        FormationPermit.Builder permit =
                FormationPermit.newBuilder().setShard(waiting.getGroup()).setRequestId(waiting.getRequestId());
        context.env()
                .network()
                .send(
                        node,
                        Lane.CONTROL,
                        Envelope.newBuilder().setFormationPermit(permit).build());
    }
}
