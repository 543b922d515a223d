package io.shardfence.raft.replication;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.RaftAppend;
import io.shardfence.protocol.wire.RaftAppendReply;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftLeadership;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftProgress;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.BranchHistory;
import io.shardfence.raft.log.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the leader's entries, and acknowledges them with at most one reply in each turn. */
public final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    private final ReplicationGroup group;
    private final HostContext host;
    /** The log equals that of the present term's leader up to this index. */
    private long receivedIndex;

    private long acknowledgedIndex;
    private long epoch;
    private long readSequence;
    private boolean replyDue;
    private boolean heardSinceAudit;
    /** The leadership id of the present term's leader, or 0 if it is unknown. */
    private long leadershipId;

    private @Nullable RaftLeadership leadership;
    /** Whether the present term's leader lacks an entry that is committed here, or cannot show that it has them all. */
    private boolean diverged;

    /** The last entry that was written for a leader of any term, and the monotonic time of that write. */
    private long lastWriteIndex;

    private long lastWriteTerm;
    private long lastWriteMs;

    public Follower(ReplicationGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    public void reset() {
        receivedIndex = 0;
        acknowledgedIndex = 0;
        epoch = 0;
        readSequence = 0;
        replyDue = false;
        leadershipId = 0;
        leadership = null;
        diverged = false;
    }

    /** Returns whether the present term's leader is known to lack the {@code committed} entry. */
    public boolean contradictsLeader(RaftAppliedState committed) {
        return leadership != null && BranchHistory.contradicts(leadership, leadershipId, committed);
    }

    /** Returns whether the log equals that of the present term's leader up to {@code index}. */
    public boolean hasReceived(long index) {
        return receivedIndex >= index && !isDiverged();
    }

    /** See {@link io.shardfence.raft.Replica#getReceiptTimeMs}. A log that has the last written entry has the same earlier entries. */
    public long getReceiptTimeMs(long index) {
        return index <= lastWriteIndex && group.getLog().contains(lastWriteIndex, lastWriteTerm)
                ? lastWriteMs
                : host.getNowMs();
    }

    public void onAppend(int peer, RaftMessage message) {
        long term = message.getTerm();
        RaftAppend append = message.getAppend();
        if (term == group.getTerm()
                && (group.getLeaderRole() != null || (leadershipId != 0 && leadershipId != append.getLeadershipId()))) {
            // One of the two leaders was elected by voters that had forgotten the other, through recover
            // --trust-disks.
            LOG.warn("node {} ends term {} of group {}, which has two leaders", host.nodeId, term, group.getId());
            group.enterTerm(term + 1);
        }
        if (term < group.getTerm()) {
            sendReply(peer, RaftAppendReply.newBuilder().setRejected(true));
            return;
        }
        group.setLeader(peer);
        heardSinceAudit = true;
        leadershipId = append.getLeadershipId();
        if (append.hasLeadership()) {
            leadership = append.getLeadership();
        }
        if (isDiverged() || contradictsCommitted(append)) {
            reportDivergence(append);
            return;
        }
        if (leadership == null) {
            sendRejection(peer, append);
            return;
        }
        // Neither its entries nor its branches have shown that this leader has what is committed here.
        boolean isUndecidable = !hasReceived(group.getHardState().commitIndex)
                && group.getDivergence().isUndecidable(leadership.getBranchesList());
        if (!isUndecidable) {
            readSequence = Math.max(readSequence, append.getReadSequence());
        }
        if (message.hasRetention()) {
            group.getRetention().setNeeds(message.getRetention());
        }
        if (append.hasWithheldRowByteCount()) {
            rebuildIfShrunk(append.getWithheldRowByteCount());
        }
        RaftLog log = group.getLog();
        if (group.getSnapshotReceiver().isReplacingLog()) {
            requestReply();
        } else if (append.getPreviousIndex() < log.getBaseIndex()
                || log.contains(append.getPreviousIndex(), append.getPreviousTerm())) {
            acceptAppend(append);
        } else if (isUndecidable && append.getStartsAtBase()) {
            reportDivergence(append);
        } else {
            rejectAppend(peer, append);
        }
    }

    public void onLogDurable() {
        if (getDurableIndex() > acknowledgedIndex) {
            requestReply();
        }
    }

    public void requestReply() {
        replyDue = true;
        group.requestFlush();
    }

    public void flush() {
        if (replyDue && group.getLeader() != 0) {
            acknowledgedIndex = getDurableIndex();
            sendReply(
                    group.getLeader(),
                    RaftAppendReply.newBuilder()
                            .setEpoch(epoch)
                            .setReceivedIndex(receivedIndex)
                            .setDurableIndex(acknowledgedIndex));
        }
        replyDue = false;
    }

    /**
     * Sends the term and commit index to the leader of an idle group. The heartbeats between processes cannot show that
     * the leader has resigned, or that its last message was lost.
     */
    public void onAudit() {
        if (!heardSinceAudit && group.getLeader() != 0) {
            group.send(
                    group.getLeader(),
                    Lane.CONTROL,
                    group.createMessage()
                            .setFollowerCommitIndex(group.getHardState().commitIndex)
                            .setProgress(describeProgress())
                            .setRetention(group.getRetention().getNeeds()));
        }
        heardSinceAudit = false;
    }

    private void acceptAppend(RaftAppend append) {
        RaftLog log = group.getLog();
        long index = append.getPreviousIndex();
        long nowMs = host.getNowMs();
        for (ByteString payload : append.getPayloadsList()) {
            index++;
            if (index >= log.getBaseIndex() && !log.contains(index, append.getEntryTerm())) {
                group.writeEntry(index, append.getEntryTerm(), payload);
                lastWriteIndex = index;
                lastWriteTerm = append.getEntryTerm();
                lastWriteMs = nowMs;
            }
        }
        // Compacted entries are committed, so the leader has them too.
        receivedIndex = Math.max(receivedIndex, Math.max(index, log.getBaseIndex()));
        group.getSnapshotReceiver().onLogMatch();
        epoch = Math.max(epoch, append.getEpoch());
        group.commitThrough(Math.min(append.getCommitIndex(), receivedIndex), append.getMayDelayApply());
        if (append.getNeedsReply() || (append.getPayloadsCount() > 0 && index <= log.getDurableIndex())) {
            requestReply();
        }
    }

    private void rejectAppend(int peer, RaftAppend append) {
        host.hitProbe(RaftProbe.APPEND_REJECTED);
        if (append.getStartsAtBase()) {
            group.getSnapshotReceiver().onLogGap(append.getPreviousIndex());
        }
        sendRejection(peer, append);
    }

    private void sendRejection(int peer, RaftAppend append) {
        RaftLog log = group.getLog();
        long hintIndex =
                Math.max(log.getBaseIndex(), log.findLastIndex(append.getPreviousIndex(), append.getPreviousTerm()));
        sendReply(
                peer,
                RaftAppendReply.newBuilder()
                        .setRejected(true)
                        .setEpoch(append.getEpoch())
                        .setHintIndex(hintIndex)
                        .setHintTerm(log.getTerm(hintIndex)));
    }

    /**
     * Requests a rebuild if this disk is out of space and the leader's state is much smaller. The entries that delete
     * the rows follow entries that no longer fit, so only a snapshot can free the space.
     *
     * <p>The state is intact, so it stays until a quorum has flushed a later one. That quorum excludes this replica, and
     * its members cannot fall behind the log or give up their own states meanwhile, because this one stops applying.
     */
    private void rebuildIfShrunk(long leaderRowByteCount) {
        long rowByteCount = group.getApplier().getRowByteCount();
        long minGainBytes =
                Math.min(rowByteCount / 10, host.stateStore.getDiskUsage().getMarginBytes());
        if (host.checkOutOfSpace()
                && leaderRowByteCount < rowByteCount - minGainBytes
                && group.getRetention().getNeeds().getQuorumIndex()
                        > group.getApplier().getAppliedIndex()) {
            group.requestRebuild();
        }
    }

    /**
     * Replies to {@code append} without acknowledging an entry or a read. If it is the leader's log that is obsolete,
     * the leader thereby loses its quorum.
     */
    private void reportDivergence(RaftAppend append) {
        diverged = true;
        group.onLogContradiction();
        receivedIndex = 0;
        readSequence = 0;
        if (append.hasRebuildFloor()) {
            group.getDivergence().confirm(append.getRebuildFloor());
        }
        requestReply();
    }

    private boolean isDiverged() {
        return diverged || group.getDivergence().isConfirmed();
    }

    /** Returns whether {@code append} shows another entry than this log has at an index that is committed here. */
    private boolean contradictsCommitted(RaftAppend append) {
        long previousIndex = append.getPreviousIndex();
        long lastIndex = Math.min(previousIndex + append.getPayloadsCount(), group.getHardState().commitIndex);
        return differsAt(previousIndex, append.getPreviousTerm())
                || (lastIndex > previousIndex && differsAt(lastIndex, append.getEntryTerm()))
                || (append.hasLeadership()
                        && contradictsLeader(group.getLog().describeEntry(group.getHardState().commitIndex)));
    }

    private boolean differsAt(long index, long leadershipId) {
        return index >= group.getLog().getBaseIndex()
                && index <= group.getHardState().commitIndex
                && group.getLog().getTerm(index) != leadershipId;
    }

    private long getDurableIndex() {
        return Math.min(receivedIndex, group.getLog().getDurableIndex());
    }

    private void sendReply(int peer, RaftAppendReply.Builder reply) {
        reply.setReadSequence(readSequence)
                .setDiverged(isDiverged())
                .setRecovering(!group.getRecovery().hasEnoughAnswers()
                        || (diverged && !group.getDivergence().isConfirmed()))
                .setRecoveryComplete(group.getRecovery().isComplete() && !isDiverged());
        group.send(
                peer,
                group.getAppendLane(),
                group.createMessageWithIncarnations()
                        .setProgress(describeProgress())
                        .setAppendReply(reply));
    }

    private RaftProgress describeProgress() {
        boolean behind = group.getApplier().isBehind();
        RaftProgress.Builder progress = RaftProgress.newBuilder()
                .setAppliedIndex(group.getApplier().getAppliedIndex())
                .setFlushedIndex(group.getRetention().getCountedIndex())
                .setLacksState(!group.getApplier().hasState())
                .setCopiedFromNode(group.getApplier().getCopiedFromNode())
                .setBehind(behind
                        || (group.getRecovery().isComplete()
                                && !group.getRecovery().hasAppliedRecoveredLog()))
                .setOutOfSpace(host.checkOutOfSpace())
                .setLogFull(behind && group.getLog().getUnappliedBytes() > host.budget.backlogBytes());
        if (group.getApplier().getCompleteIndex() < group.getApplier().getAppliedIndex()) {
            progress.setCompleteIndex(group.getApplier().getCompleteIndex());
        }
        if (isDiverged()) {
            // A diverged replica's indexes do not refer to the leader's log.
            progress.clearAppliedIndex().clearFlushedIndex().setLacksState(true).setBehind(true);
        }
        if (group.getSnapshotReceiver().needsSnapshot()) {
            progress.setRebuild(group.getSnapshotReceiver().describeRebuild());
        }
        return progress.build();
    }
}
