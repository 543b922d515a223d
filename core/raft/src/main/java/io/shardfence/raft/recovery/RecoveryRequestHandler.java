package io.shardfence.raft.recovery;

import io.shardfence.protocol.wire.RaftRecoveryReply;
import io.shardfence.protocol.wire.RaftRecoveryRequest;
import io.shardfence.raft.DiskTrust;
import io.shardfence.raft.context.HostContext;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Answers a peer's {@link Recovery} with this replica's log position, after the peer's new incarnation is durable here. */
final class RecoveryRequestHandler {
    private final Recovery recovery;
    private final RecoveryAnswers answers;
    private final RecoveryGroup group;
    private final HostContext host;

    /** The peers whose answers wait for the disk, so that a hung disk queues one for each. */
    private final Set<Integer> unansweredPeers = new TreeSet<>();

    RecoveryRequestHandler(Recovery recovery, RecoveryAnswers answers, RecoveryGroup group, HostContext host) {
        this.recovery = recovery;
        this.answers = answers;
        this.group = group;
        this.host = host;
    }

    void sendReply(int peer, RaftRecoveryRequest request) {
        // An empty or outdated disk must not report its own log. It replies with its floor, once its recovery has one.
        boolean knowsOwnLog = group.getHardState().initialized && recovery.getDiskTrust() != DiskTrust.OUTDATED;
        if ((!knowsOwnLog && !recovery.hasEnoughAnswers() && !isOutdatedAndAnswered())
                || recovery.lacksSource()
                || !unansweredPeers.add(peer)) {
            return;
        }
        RaftRecoveryReply.Builder reply = (knowsOwnLog
                        ? answers.describeOwnLog()
                        : answers.findBest(
                                recovery.hasEnoughAnswers() ? List.of(recovery.getFloor()) : answers.replies.values()))
                .toBuilder()
                        .setCommitted(answers.getKnownCommit())
                        .setRequestId(request.getRequestId())
                        .setRevocation(group.getHardState().revocation)
                        .setOverrodeReceiver(group.getKeptCommits().isOverridden(peer))
                        .setKnowsStarts(recovery.hasEnoughAnswers() || recovery.hasGrantedToken())
                        .setDiskStatus(recovery.getDiskStatus());
        group.getConflicts().addComparison(request, reply);
        group.saveState(() -> {
            unansweredPeers.remove(peer);
            host.relay.sendMessage(
                    peer,
                    group.createMessageWithIncarnations()
                            .setRecoveryReply(reply)
                            .build(),
                    answers.getPresumedVoters());
        });
    }

    /** An outdated log that has diverged completes no recovery before a leader rebuilds it, and the election may need its answer. */
    private boolean isOutdatedAndAnswered() {
        return recovery.getDiskTrust() == DiskTrust.OUTDATED
                && !answers.replies.isEmpty()
                && host.options
                        .recoveryRules()
                        .hasEnoughAnswers(
                                host.nodeId, answers.findBest().getMembershipsList(), answers.replies.keySet());
    }
}
