package io.shardfence.raft;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.RaftAppend;
import io.shardfence.protocol.wire.RaftAppendReply;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftProgress;

/** Accepts the leader's entries, and acknowledges them with at most one reply in each turn. */
final class Follower {
    private final RaftGroup group;
    private final HostContext host;
    /** The log equals that of the present term's leader up to this index. */
    private long receivedIndex;

    private long acknowledgedIndex;
    private long epoch;
    private long readSequence;
    private boolean replyDue;
    private boolean heardSinceAudit;

    Follower(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    void reset() {
        receivedIndex = 0;
        acknowledgedIndex = 0;
        epoch = 0;
        readSequence = 0;
        replyDue = false;
    }

    void onAppend(int peer, RaftMessage message) {
        long term = message.getTerm();
        RaftAppend append = message.getAppend();
        if (term < group.getTerm()) {
            sendReply(peer, RaftAppendReply.newBuilder().setRejected(true));
            return;
        }
        if (group.getLeaderRole() != null) {
            throw new IllegalStateException(
                    "nodes " + peer + " and " + host.nodeId + " both lead group " + group.id + " in term " + term);
        }
        group.setLeader(peer);
        heardSinceAudit = true;
        readSequence = Math.max(readSequence, append.getReadSequence());
        if (message.hasRetention()) {
            group.retention.setNeeds(message.getRetention());
        }
        if (append.hasWithheldRowByteCount()) {
            rebuildIfShrunk(append.getWithheldRowByteCount());
        }
        RaftLog log = group.log;
        if (group.snapshotReceiver.isReplacingLog()) {
            requestReply();
        } else if (append.getPreviousIndex() < log.getBaseIndex()
                || log.contains(append.getPreviousIndex(), append.getPreviousTerm())) {
            acceptAppend(append);
        } else {
            rejectAppend(peer, append);
        }
    }

    void onLogDurable() {
        if (getDurableIndex() > acknowledgedIndex) {
            requestReply();
        }
    }

    void requestReply() {
        replyDue = true;
        group.requestFlush();
    }

    void flush() {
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

    /** Process heartbeats cannot show that the leader resigned or that its last message was lost, so this asks. */
    void onAudit() {
        if (!heardSinceAudit && group.getLeader() != 0) {
            group.send(
                    group.getLeader(),
                    Lane.CONTROL,
                    group.createMessage()
                            .setFollowerCommitIndex(group.state.commitIndex)
                            .setProgress(describeProgress())
                            .setRetention(group.retention.getNeeds()));
        }
        heardSinceAudit = false;
    }

    private void acceptAppend(RaftAppend append) {
        RaftLog log = group.log;
        long index = append.getPreviousIndex();
        for (ByteString payload : append.getPayloadsList()) {
            index++;
            if (index >= log.getBaseIndex() && !log.contains(index, append.getEntryTerm())) {
                checkUncommitted(index);
                group.writeEntry(index, append.getEntryTerm(), payload);
            }
        }
        // Compacted entries are committed, so the leader has them too.
        receivedIndex = Math.max(receivedIndex, Math.max(index, log.getBaseIndex()));
        group.snapshotReceiver.onLogMatch();
        epoch = Math.max(epoch, append.getEpoch());
        group.commitThrough(Math.min(append.getCommitIndex(), receivedIndex), append.getMayDelayApply());
        if (append.getNeedsReply() || (append.getPayloadsCount() > 0 && index <= log.getDurableIndex())) {
            requestReply();
        }
    }

    private void rejectAppend(int peer, RaftAppend append) {
        host.hitProbe(RaftProbe.APPEND_REJECTED);
        checkUncommitted(append.getPreviousIndex());
        if (append.getStartsAtBase()) {
            group.snapshotReceiver.onLogGap(append.getPreviousIndex());
        }
        RaftLog log = group.log;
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

    /** The entries that made the group smaller lie behind some that do not fit, so only a snapshot can free the space. */
    private void rebuildIfShrunk(long leaderRowByteCount) {
        long rowByteCount = group.applier.getRowByteCount();
        long minGainBytes =
                Math.min(rowByteCount / 10, host.stateStore.getDiskUsage().getMarginBytes());
        if (host.checkOutOfSpace() && leaderRowByteCount < rowByteCount - minGainBytes) {
            group.requestRebuild();
        }
    }

    private void checkUncommitted(long index) {
        if (index <= group.state.commitIndex) {
            throw new IllegalStateException("the leader of group " + group.id + " in term " + group.getTerm()
                    + " contradicts committed entry " + index + " of node " + host.nodeId
                    + "; if the group went on through recover --trust-disks, empty this node's data directory");
        }
    }

    private long getDurableIndex() {
        return Math.min(receivedIndex, group.log.getDurableIndex());
    }

    private void sendReply(int peer, RaftAppendReply.Builder reply) {
        reply.setReadSequence(readSequence)
                .setRecovering(!group.recovery.hasEnoughAnswers())
                .setRecoveryComplete(group.recovery.isComplete());
        group.send(
                peer,
                group.getAppendLane(),
                group.createMessageWithIncarnations()
                        .setProgress(describeProgress())
                        .setAppendReply(reply));
    }

    private RaftProgress describeProgress() {
        boolean behind = group.applier.isBehind();
        RaftProgress.Builder progress = RaftProgress.newBuilder()
                .setAppliedIndex(group.applier.getAppliedIndex())
                .setFlushedIndex(group.retention.getCountedIndex())
                .setLacksState(!group.applier.hasState())
                .setBehind(behind || (group.recovery.isComplete() && !group.recovery.hasAppliedRecoveredLog()))
                .setOutOfSpace(host.checkOutOfSpace())
                .setLogFull(behind && group.log.getUnappliedBytes() > host.budget.backlogBytes());
        if (group.snapshotReceiver.needsSnapshot()) {
            progress.setRebuild(group.snapshotReceiver.describeRebuild());
        }
        return progress.build();
    }
}
