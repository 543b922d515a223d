package io.shardfence.simulator.invariant;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.cluster.Violation;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;

/** Checks that a shard's newest leader proposes only members that the topology obliges to host a replica. */
public final class MembershipInvariant implements FakeNetwork.MessageFilter {
    /** The first byte of a log entry that holds a membership. */
    private static final byte MEMBERSHIP_ENTRY_TYPE = 3;

    private final SimulatedCluster cluster;
    private final Long2LongOpenHashMap newestTerms = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap newestIndexes = new Long2LongOpenHashMap();

    /** Shows that the check recognizes membership entries. */
    public enum Probe {
        MEMBERSHIP_CHECKED
    }

    public MembershipInvariant(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public boolean accept(int sender, int receiver, Lane lane, Envelope envelope) {
        for (RaftMessage message : envelope.getRaft().getMessagesList()) {
            int shard = message.getGroup();
            if (message.hasAppend() && shard != Groups.COORDINATOR && message.getTerm() >= newestTerms.get(shard)) {
                newestTerms.put(shard, message.getTerm());
                checkAppend(sender, shard, message);
            }
        }
        return true;
    }

    private void checkAppend(int leader, int shard, RaftMessage message) {
        for (ByteString payload : message.getAppend().getPayloadsList()) {
            if (payload.byteAt(0) == MEMBERSHIP_ENTRY_TYPE
                    && message.getAppend().getEntryTerm() == message.getAppend().getLeadershipId()) {
                checkMembership(leader, shard, Protos.parse(RaftMembership.parser(), payload.substring(1)));
            }
        }
    }

    private void checkMembership(int leader, int shard, RaftMembership membership) {
        if (membership.getIndex() <= newestIndexes.get(shard)) {
            return;
        }
        newestIndexes.put(shard, membership.getIndex());
        Topology topology = cluster.getTopology();
        if (membership.getTargetVersion() > topology.getVersion() && cluster.allowsRollback()) {
            // The coordinators have lost the topology of this target, and the servers take no earlier one.
            topology = cluster.getNode(leader).getTopology();
        }
        cluster.hitProbe(Probe.MEMBERSHIP_CHECKED);
        List<Integer> hosts = topology.getShards(shard).getReplicasList();
        if (!hosts.containsAll(membership.getVotersList()) || !hosts.containsAll(membership.getLearnersList())) {
            throw new Violation(
                    "MembersAreHosted",
                    "node " + leader + " proposed " + Timeline.formatMessage(membership) + " for shard " + shard
                            + ", whose hosts are " + hosts);
        }
    }
}
