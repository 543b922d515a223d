package io.shardfence.raft.replication;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftRevocation;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.MembershipHistory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets two of three voters revoke the incarnation of the third, which both presume dead. It then counts again only after a
 * recovery that both have answered. Until then every quorum consists of those two, so each can recover from the other's
 * answer alone. A wrong presumption costs only that recovery.
 *
 * <p>The proof lasts while learners and a fourth voter are added, because a recovery among four also needs every peer.
 *
 * <p>A voter that left a shutdown token is not revoked, so that it can still replace a survivor that dies. Its proof names the
 * token instead, and a survivor that needs the proof first has the coordinator cancel that token.
 */
public final class Revocation {
    private static final Logger LOG = LoggerFactory.getLogger(Revocation.class);
    static final int VOTER_COUNT = 3;

    private final ReplicationGroup group;
    private final HostContext host;
    private final Map<Integer, Shutdown> shutdownsByNode = new TreeMap<>();
    /** The peer has acknowledged no entry of this replica after {@code lastIndex}, not even in a delayed message. */
    private record Shutdown(RaftRevocation request, long lastIndex) {}

    public Revocation(ReplicationGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    /** Restores the peer's shutdown from the stored proof, as if the announcement of its token had arrived again. */
    public void start() {
        RaftRevocation proof = group.getHardState().revocation;
        if (proof.getShutdownToken() != 0) {
            shutdownsByNode.put(
                    proof.getNode(),
                    new Shutdown(
                            proof.toBuilder().clearMembershipIndex().build(),
                            group.getLog().getLastIndex()));
        }
    }

    /** The leader asks the other survivor to revoke, or repeats the proof in case that one lacks it. */
    public void onAudit() {
        // Only the coordinator learns of every start that uses a token.
        shutdownsByNode
                .entrySet()
                .removeIf(entry -> !group.getVoters().contains(entry.getKey())
                        || findCurrentShutdown(entry.getKey()) == null
                        || host.tokens.checkTokenUsed(entry.getValue().request().getShutdownToken()));
        if (!canIssueProof()) {
            return;
        }
        List<Integer> peers =
                group.getVoters().stream().filter(node -> node != host.nodeId).toList();
        for (int index = 0; index < peers.size(); index++) {
            RaftRevocation request = createRequest(peers.get(index));
            if (request != null) {
                sendRequest(peers.get(1 - index), hasProof(request) ? group.getHardState().revocation : request);
            }
        }
    }

    public void onShutdown(int peer, long token) {
        RaftRevocation request = RaftRevocation.newBuilder()
                .setNode(peer)
                .setIncarnation(group.getHardState().incarnations.get(peer))
                .setShutdownToken(token)
                .build();
        shutdownsByNode.put(peer, new Shutdown(request, group.getLog().getLastIndex()));
    }

    /** Returns null unless {@code node} has left a token for this group. A replica that had not recovered leaves none. */
    private @Nullable Shutdown findCurrentShutdown(int node) {
        Shutdown shutdown = shutdownsByNode.get(node);
        return shutdown != null
                        && shutdown.request().getIncarnation()
                                == group.getHardState().incarnations.get(node)
                ? shutdown
                : null;
    }

    private @Nullable RaftRevocation createRequest(int node) {
        Shutdown shutdown = findCurrentShutdown(node);
        if (shutdown != null) {
            return host.peers.isAlive(node) ? null : shutdown.request();
        }
        return host.peers.isPresumedDead(node)
                ? RaftRevocation.newBuilder().setNode(node).build()
                : null;
    }

    public void onRequest(int leader, RaftRevocation request) {
        int node = request.getNode();
        Shutdown shutdown = findCurrentShutdown(node);
        if (isInForce(request, group.getLog().memberships.getLatest())) {
            saveProof(request);
        } else if (request.getShutdownToken() != 0) {
            // The reply shows that this replica has entered no later term with the vote of that node.
            sendReply(leader, request);
        } else if (shutdown != null) {
            // The leader has missed that shutdown.
            sendReply(leader, shutdown.request());
        } else if (host.peers.isPresumedDead(node)) {
            group.getHardState().incarnations.revokeIncarnation(node);
            group.saveState();
            sendReply(
                    leader,
                    RaftRevocation.newBuilder()
                            .setNode(node)
                            .setIncarnation(group.getHardState().incarnations.get(node))
                            .build());
        }
    }

    /** Issues the proof, unless {@code peer} lacks an entry that the revoked voter may have helped to commit. */
    public void onReply(Leader leader, int peer, RaftRevocation reply) {
        RaftMembership membership = group.getLog().memberships.getLatest();
        RaftRevocation proof = reply.toBuilder()
                .setMembershipIndex(MembershipHistory.getOriginIndex(membership))
                .build();
        Replicator replicator = leader.getReplicator(peer);
        if (reply.getShutdownToken() != 0 && findCurrentShutdown(reply.getNode()) == null) {
            // This equals a late delivery of the announcement.
            shutdownsByNode.put(
                    reply.getNode(), new Shutdown(reply, group.getLog().getLastIndex()));
        }
        Shutdown shutdown = shutdownsByNode.get(proof.getNode());
        long requiredIndex = group.getHardState().commitIndex;
        if (proof.getShutdownToken() != 0) {
            if (shutdown == null || !shutdown.request().equals(reply)) {
                return;
            }
            requiredIndex = Math.max(
                    requiredIndex, Math.min(shutdown.lastIndex(), group.getLog().getLastIndex()));
        }
        if (canIssueProof()
                && replacesAnswer(proof, membership)
                && peer != proof.getNode()
                && membership.getVotersList().contains(peer)
                && replicator != null
                && replicator.getCountedIndex() >= requiredIndex) {
            saveProof(proof);
            sendRequest(peer, proof);
        }
    }

    /** Returns whether {@code answeredNodes} suffice for the active {@code memberships}, given {@code proof}. */
    public boolean makesAnswersSufficient(
            RaftRevocation proof, List<RaftMembership> memberships, Set<Integer> answeredNodes) {
        // The proof shows that its origin has committed, and has superseded every earlier membership.
        List<RaftMembership> required = memberships.stream()
                .filter(membership -> membership.getIndex() >= proof.getMembershipIndex())
                .toList();
        for (RaftMembership membership : required) {
            Set<Integer> nodes = new TreeSet<>(answeredNodes);
            if (replacesAnswer(proof, membership)) {
                nodes.add(proof.getNode());
            }
            if (!host.options.recoveryRules().hasEnoughAnswers(host.nodeId, List.of(membership), nodes)) {
                return false;
            }
        }
        return required.stream().anyMatch(membership -> replacesAnswer(proof, membership));
    }

    private boolean replacesAnswer(RaftRevocation proof, RaftMembership membership) {
        return isInForce(proof, membership)
                && membership.getVotersList().containsAll(List.of(host.nodeId, proof.getNode()));
    }

    public void saveProof(RaftRevocation proof) {
        if (!proof.equals(group.getHardState().revocation)) {
            LOG.info(
                    "node {} no longer needs node {} for a recovery of group {}",
                    host.nodeId,
                    proof.getNode(),
                    group.getId());
            group.getHardState().revocation = proof;
            group.saveState();
        }
    }

    private boolean hasProof(RaftRevocation request) {
        return group.getHardState().revocation.getShutdownToken() == request.getShutdownToken()
                && isInForce(
                        group.getHardState().revocation,
                        group.getLog().memberships.getLatest());
    }

    /** After a removal, or among five voters, the revoked voter could recover without the answer of a survivor. */
    private boolean isInForce(RaftRevocation proof, RaftMembership membership) {
        return proof.getIncarnation() != 0
                && proof.getIncarnation() == group.getHardState().incarnations.get(proof.getNode())
                && proof.getMembershipIndex() == MembershipHistory.getOriginIndex(membership)
                && membership.getVotersCount() <= VOTER_COUNT + 1;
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

    private void sendReply(int leader, RaftRevocation reply) {
        group.send(leader, Lane.CONTROL, group.createMessageWithIncarnations().setRevocationReply(reply));
    }
}
