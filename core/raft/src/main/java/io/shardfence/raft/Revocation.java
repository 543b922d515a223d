package io.shardfence.raft;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftRevocation;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets two of three voters revoke the incarnation of the third, which both presume dead. It then counts again only after a
 * recovery that both have answered. Until then every quorum consists of those two, so each can recover from the other's
 * answer alone. A wrong presumption costs only that recovery.
 */
final class Revocation {
    private static final Logger LOG = LoggerFactory.getLogger(Revocation.class);
    private static final int VOTER_COUNT = 3;

    private final RaftGroup group;
    private final HostContext host;

    Revocation(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    /** The leader asks the other survivor to revoke, or repeats the proof in case that one lacks it. */
    void onAudit() {
        if (!canIssueProof()) {
            return;
        }
        List<Integer> peers =
                group.getVoters().stream().filter(node -> node != host.nodeId).toList();
        for (int index = 0; index < peers.size(); index++) {
            if (host.peers.isPresumedDead(peers.get(index))) {
                RaftRevocation request = hasProof()
                        ? group.state.revocation
                        : RaftRevocation.newBuilder().setNode(peers.get(index)).build();
                sendRequest(peers.get(1 - index), request);
            }
        }
    }

    void onRequest(int leader, RaftRevocation request) {
        int node = request.getNode();
        if (isInForce(request, group.log.memberships.getLatest())) {
            saveProof(request);
        } else if (host.peers.isPresumedDead(node)) {
            group.state.incarnations.revokeIncarnation(node);
            group.saveState();
            RaftRevocation.Builder reply =
                    RaftRevocation.newBuilder().setNode(node).setIncarnation(group.state.incarnations.get(node));
            group.send(
                    leader, Lane.CONTROL, group.createMessageWithIncarnations().setRevocationReply(reply));
        }
    }

    /** Issues the proof, unless {@code peer} lacks an entry that the revoked voter may have helped to commit. */
    void onReply(Leader leader, int peer, RaftRevocation reply) {
        RaftMembership membership = group.log.memberships.getLatest();
        RaftRevocation proof =
                reply.toBuilder().setMembershipIndex(membership.getIndex()).build();
        Replicator replicator = leader.getReplicator(peer);
        if (canIssueProof()
                && makesAnswerSufficient(proof, peer, membership)
                && replicator != null
                && replicator.getCountedIndex() >= group.state.commitIndex) {
            saveProof(proof);
            sendRequest(peer, proof);
        }
    }

    /** Returns whether {@code proof} makes {@code peer} a part of every quorum of {@code membership} with this replica. */
    boolean makesAnswerSufficient(RaftRevocation proof, int peer, RaftMembership membership) {
        return isInForce(proof, membership)
                && peer != proof.getNode()
                && membership.getVotersList().containsAll(List.of(host.nodeId, peer, proof.getNode()));
    }

    void saveProof(RaftRevocation proof) {
        if (!proof.equals(group.state.revocation)) {
            LOG.info(
                    "node {} no longer needs node {} for a recovery of group {}",
                    host.nodeId,
                    proof.getNode(),
                    group.id);
            group.state.revocation = proof;
            group.saveState();
        }
    }

    private boolean hasProof() {
        return isInForce(group.state.revocation, group.log.memberships.getLatest());
    }

    /** Under another membership the revoked voter could recover without the answer of a survivor. */
    private boolean isInForce(RaftRevocation proof, RaftMembership membership) {
        return proof.getIncarnation() != 0
                && proof.getIncarnation() == group.state.incarnations.get(proof.getNode())
                && proof.getMembershipIndex() == membership.getIndex();
    }

    private boolean canIssueProof() {
        return group.isLeader()
                && group.isMembershipCommitted()
                && group.getVoters().size() == VOTER_COUNT
                && group.getVoters().contains(host.nodeId);
    }

    private void sendRequest(int peer, RaftRevocation request) {
        group.send(peer, Lane.CONTROL, group.createMessageWithIncarnations().setRevocationRequest(request));
    }
}
