package io.shardfence.raft.recovery;

import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftRecoveryReply;
import io.shardfence.protocol.wire.RaftRecoveryRequest;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.BranchHistory;
import io.shardfence.raft.log.LeadershipIds;
import io.shardfence.raft.log.LogPosition;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Finds, from recovery answers, the logs with which this replica's cannot form a working group. They arise only from a rollback
 * of disks. See journal/bugs/volumes-3.md.
 */
public final class LogConflicts {
    private final RecoveryGroup group;
    private final HostContext host;
    private boolean hasServed;

    public LogConflicts(RecoveryGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    /** A restore of volumes restarts every process, so an entry that a serving leader commits now is of the history after it. */
    public void onCommit(long index) {
        hasServed = hasServed
                || (LeadershipIds.getTerm(group.getLog().getTerm(index)) == group.getTerm()
                        && index > group.getLog().branches.getLatestIndex());
    }

    public void onContradiction() {
        hasServed = false;
    }

    void addEntries(RaftRecoveryRequest.Builder request) {
        request.setOwnCommit(describeOwnCommit());
        if (!group.getApplier().hasState()) {
            LogPosition base = group.getLog().getBasePosition();
            request.getLogBaseBuilder().setIndex(base.index()).setTerm(base.term());
        }
    }

    void addComparison(RaftRecoveryRequest request, RaftRecoveryReply.Builder reply) {
        reply.setOwnCommit(describeOwnCommit()).setHasServed(hasServed);
        if (group.getHardState().initialized && lacksCommit(request.getOwnCommit())) {
            reply.setLackedCommit(request.getOwnCommit());
        }
        if (lacksEntry(request.getLogBase())) {
            reply.setLackedBase(request.getLogBase());
        }
    }

    /** Returns the live peers for which the later of their log and this one lacks an entry that the other has committed, or cannot show that it has it. */
    List<Integer> listDivergedNodes(Map<Integer, RaftRecoveryReply> answers) {
        return answers.entrySet().stream()
                .filter(answer -> host.peers.isAlive(answer.getKey()) && isDiverged(answer.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether this replica has no state, and none of {@code answers} shows a log that could produce one for it. */
    boolean lacksSource(Collection<RaftRecoveryReply> answers) {
        return !group.getApplier().hasState()
                && answers.stream().allMatch(answer -> answer.hasLackedBase() && isInOwnLog(answer.getLackedBase()));
    }

    /** Returns the peer for whose history an operator may give up this replica's, or 0. */
    int findRebuildSource(Map<Integer, RaftRecoveryReply> answers) {
        boolean isStateLost = lacksSource(answers.values())
                && group.getVoters().stream().allMatch(node -> node == host.nodeId || answers.containsKey(node));
        return answers.entrySet().stream()
                .filter(answer -> host.peers.isAlive(answer.getKey())
                        && answer.getValue().getOwnCommit().getIndex() > 0
                        && (isStateLost || hasWon(answer.getValue())))
                .max(Comparator.comparing(answer -> RecoveryAnswers.getPosition(answer.getValue())))
                .map(Map.Entry::getKey)
                .orElse(0);
    }

    private boolean hasWon(RaftRecoveryReply answer) {
        return answer.getHasServed()
                && isDiverged(answer)
                && group.getDivergence().mayBeSameHistory(answer.getBranchesList());
    }

    private boolean isDiverged(RaftRecoveryReply answer) {
        return RecoveryAnswers.getPosition(answer).isAtLeast(group.getLog().getLastPosition())
                ? (answer.hasLackedCommit() && isInOwnLog(answer.getLackedCommit()))
                        || group.getDivergence().isUndecidable(answer.getBranchesList())
                : lacksCommit(answer.getOwnCommit());
    }

    /** An answer may be about a log that a snapshot has replaced since. */
    private boolean isInOwnLog(RaftAppliedState entry) {
        return group.getLog().contains(entry.getIndex(), entry.getTerm());
    }

    private boolean lacksEntry(RaftAppliedState entry) {
        return entry.getIndex() >= group.getLog().getBaseIndex() && !isInOwnLog(entry);
    }

    private boolean lacksCommit(RaftAppliedState committed) {
        return lacksEntry(committed)
                || BranchHistory.contradicts(group.getLog().branches.getLatest(), committed);
    }

    private RaftAppliedState describeOwnCommit() {
        return group.getLog().describeEntry(group.getHardState().commitIndex).toBuilder()
                .clearMembership()
                .build();
    }
}
