package io.shardfence.raft.host;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.RaftIncarnations;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftSignal;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.Incarnations;
import io.shardfence.raft.replication.Leader;

/** Applies the incarnation and term rules to a group's incoming messages, and passes them to their handlers. */
final class MessageDispatcher {
    private final RaftGroup group;
    private final HostContext host;

    MessageDispatcher(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    /** Returns the answer to {@code audit}, whose sender follows this process in a term in which it does not lead. */
    static RaftMessage createResignation(RaftMessage audit) {
        return audit.toBuilder().setSignal(RaftSignal.RAFT_SIGNAL_RESIGNATION).build();
    }

    void dispatch(int peer, RaftMessage message) {
        if (message.hasWitnessReply()) {
            onWitnessReply(peer, message);
            return;
        }
        if (message.hasIncarnations() && !mergeIncarnations(peer, message)) {
            return;
        }
        // Peers would count the votes and acknowledgements of a resuming replica, because they know its incarnation.
        if (group.recovery.isResuming() && !message.hasRecoveryRequest() && !message.hasRecoveryReply()) {
            if (message.hasAppend()) {
                group.recovery.onIgnoredAppend(peer);
            }
            return;
        }
        if (message.getTerm() > group.getTerm() && imposesTerm(message)) {
            group.enterTerm(message.getTerm());
        }
        long term = message.getTerm();
        if (term <= group.getTerm() && !message.hasSignal()) {
            // A resignation repeats the receiver's term.
            group.divergence.recordTerm(peer, term);
        }
        Leader leader = term == group.getTerm() ? group.getLeaderRole() : null;
        switch (message.getBodyCase()) {
            case APPEND -> group.follower.onAppend(peer, message);
            case APPEND_REPLY -> {
                if (leader != null) {
                    leader.onAppendReply(peer, message.getAppendReply(), message.getProgress());
                }
            }
            case VOTE_REQUEST -> group.election.onVoteRequest(peer, term, message.getVoteRequest());
            case VOTE_REPLY -> group.election.onVoteReply(peer, message.getVoteReply());
            case SIGNAL -> onSignal(peer, term, message.getSignal());
            case FOLLOWER_COMMIT_INDEX -> {
                if (leader == null || !leader.onAudit(peer, message)) {
                    host.outbox.add(peer, Lane.CONTROL, createResignation(message));
                }
            }
            case RECOVERY_REQUEST -> group.recovery.onRequest(peer, message.getRecoveryRequest());
            case RECOVERY_REPLY -> group.recovery.onReply(peer, message.getRecoveryReply());
            case REVOCATION_REQUEST -> {
                if (term == group.getTerm() && peer == group.getLeader()) {
                    group.revocation.onRequest(peer, message.getRevocationRequest());
                }
            }
            case REVOCATION_REPLY -> {
                if (leader != null) {
                    group.revocation.onReply(leader, peer, message.getRevocationReply());
                }
            }
            case SHUTDOWN_TOKEN -> group.revocation.onShutdown(peer, message.getShutdownToken());
            case SNAPSHOT_REQUEST -> group.snapshotSender.onRequest(peer, message.getSnapshotRequest());
            case SNAPSHOT_REPLY -> group.snapshotReceiver.onReply(peer, message.getSnapshotReply());
            case WITNESS_REQUEST, WITNESS_REPLY, BODY_NOT_SET -> {}
        }
    }

    /** A witness has no incarnation of its own, even if its node has or had a replica. */
    private void onWitnessReply(int witness, RaftMessage message) {
        recordIncarnations(witness, message);
        if (message.getTerm() > group.getTerm()) {
            group.enterTerm(message.getTerm());
        }
        group.witnessQuorum.onReply(witness, message.getTerm(), message.getWitnessReply());
    }

    /**
     * Returns whether {@code message} makes its receiver adopt a higher term. The excepted requests may come from a
     * node that is not a member, which must not depose a leader.
     */
    private static boolean imposesTerm(RaftMessage message) {
        return !message.getVoteRequest().getPreVote() && !message.hasRecoveryRequest();
    }

    private void onSignal(int peer, long term, RaftSignal signal) {
        if (term != group.getTerm() || peer != group.getLeader()) {
            return;
        }
        if (signal == RaftSignal.RAFT_SIGNAL_TIMEOUT_NOW) {
            group.election.onTimeoutNow();
        } else if (signal == RaftSignal.RAFT_SIGNAL_TIMEOUT_NOW_SUSPENDING_PREFERENCE) {
            group.preferenceSuspendedTerm = term + 1;
            group.election.onTimeoutNow();
        } else if (signal == RaftSignal.RAFT_SIGNAL_RESIGNATION) {
            group.forgetLeader();
        }
    }

    private void recordIncarnations(int peer, RaftMessage message) {
        RaftIncarnations received = message.getIncarnations();
        for (int position = 0; position < received.getNodesCount(); position++) {
            int node = received.getNodes(position);
            if (group.state.incarnations.recordIncarnation(node, received.getValues(position))) {
                onNewIncarnation(node, node == peer && message.hasRecoveryRequest());
            }
        }
    }

    /** Returns false if {@code message} comes from an obsolete incarnation of {@code peer}. */
    private boolean mergeIncarnations(int peer, RaftMessage message) {
        recordIncarnations(peer, message);
        if (Incarnations.find(message.getIncarnations(), peer) >= group.state.incarnations.get(peer)) {
            return true;
        }
        host.hitProbe(RaftProbe.STALE_INCARNATION_DISCARDED);
        if (!message.hasSignal()) {
            // The sender may be a live replica that drew too low a number from an old disk.
            group.send(
                    peer,
                    Lane.CONTROL,
                    group.createMessageWithIncarnations().setSignal(RaftSignal.RAFT_SIGNAL_STALE_INCARNATION));
        }
        return false;
    }

    private void onNewIncarnation(int node, boolean recovering) {
        if (node == host.nodeId) {
            host.hitProbe(RaftProbe.INCARNATION_RAISED);
            group.recovery.startNewIncarnation();
            return;
        }
        group.election.discardVote(node);
        group.recovery.discardAnswer(node);
        Leader leader = group.getLeaderRole();
        if (leader != null) {
            leader.discardProgress(node);
        } else if (recovering && node == group.getLeader()) {
            group.forgetLeader();
        }
    }
}
