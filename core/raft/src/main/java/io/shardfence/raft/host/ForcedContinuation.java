package io.shardfence.raft.host;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.ContinuationOrder;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.SurvivingReplica;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.HardState;
import io.shardfence.raft.log.LeadershipIds;
import io.shardfence.raft.log.Payloads;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's part in {@code recover --lost-nodes}. See journal/decisions/lost-nodes.md. */
record ForcedContinuation(RaftGroup group, HostContext host) {
    private static final Logger LOG = LoggerFactory.getLogger(ForcedContinuation.class);

    SurvivingReplica describeReplica() {
        return SurvivingReplica.newBuilder()
                .setGroup(group.id)
                .setTerm(group.getTerm())
                .setLastIndex(group.log.getLastIndex())
                .setLastTerm(group.log.getLastPosition().term())
                .setMembership(group.log.memberships.getLatest())
                .setHasState(group.state.initialized
                        && group.applier.hasUsableState()
                        && !group.snapshotReceiver.needsSnapshot())
                .setHasGap(group.applier.getCompleteIndex() < group.applier.getAppliedIndex())
                .setIsRecovered(group.recovery.isComplete())
                .setIsServing(group.isLeader())
                .setCanTrustDisk(group.recovery.canTrustDisk() || group.election.lacksWitness())
                .setRecoveryId(group.recovery.getRequestId())
                .build();
    }

    /** Returns false, and does nothing, if the replica has changed since it was surveyed, or has a leader. */
    boolean executeOrder(ContinuationOrder order) {
        SurvivingReplica replica = describeReplica();
        if (replica.getLastIndex() != order.getReplica().getLastIndex()
                || replica.getLastTerm() != order.getReplica().getLastTerm()
                || replica.getRecoveryId() != order.getReplica().getRecoveryId()
                || group.getLeader() != 0) {
            return false;
        }
        if (order.getVotersCount() == 0) {
            if (group.recovery.canTrustDisk()) {
                group.recovery.overrideWait();
            }
            group.election.waiveMissingWitnesses();
        } else if (replica.getHasState() && order.getTerm() > group.getTerm()) {
            replaceVoters(order.getVotersList(), order.getTerm(), order.getCommand());
        }
        return true;
    }

    /**
     * The model's ContinueGroup. It appends a branch, {@code command} and the membership without an election, and commits the whole log without a
     * quorum. The branch makes a replica with later entries diverge. The new voters then elect a leader by the ordinary rules.
     */
    private void replaceVoters(List<Integer> voters, long term, ByteString command) {
        LOG.warn(
                "node {} continues group {} from entry {} with voters {} instead of {}",
                host.nodeId,
                group.id,
                group.log.getLastIndex(),
                voters,
                group.getVoters());
        group.enterTerm(term);
        group.state.votedFor = HardState.ABSTAINED;
        long leadershipId =
                LeadershipIds.createId(term, host.environment.random().nextInt());
        group.writeEntry(group.log.getLastIndex() + 1, leadershipId, Payloads.BRANCH_START);
        if (!command.isEmpty()) {
            group.writeEntry(group.log.getLastIndex() + 1, leadershipId, Payloads.encodeCommand(command));
        }
        long index = group.log.getLastIndex() + 1;
        RaftMembership membership = RaftMembership.newBuilder()
                .setIndex(index)
                .addAllVoters(voters)
                .setChanged(true)
                .setTargetVersion(group.log.memberships.getLatest().getTargetVersion())
                .setReduced(group.id != Groups.COORDINATOR)
                .build();
        group.writeEntry(index, leadershipId, Payloads.encodeMembership(membership));
        group.saveState(() -> {
            if (group.log.contains(index, leadershipId)) {
                group.commitThrough(index, false);
                group.recovery.acceptOwnLog();
            }
        });
    }
}
