package io.shardfence.raft.replication;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.RaftAppend;
import io.shardfence.protocol.wire.RaftAppendReply;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftProgress;
import io.shardfence.protocol.wire.RaftRetention;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.context.Stopwatch;
import io.shardfence.raft.log.Payloads;
import io.shardfence.raft.log.RaftLog;
import java.util.ArrayDeque;

/** The leader's view of one follower, and the pipelined stream of entries to it. */
final class Replicator {
    private static final int MAX_APPEND_BYTES = 128 << 10;
    private static final long RETRY_MS = 25;
    private static final int MAX_RETRY_EXPONENT = 5;
    /** Probes are answered without the disk, so only a replica that is absent or recovering is silent for this long. */
    private static final long UNRESPONSIVE_TIMEOUT_MS = 3_000;

    private static final long MAX_CAUGHT_UP_LAG_MS = 500;

    private final int node;
    private final Leader leader;
    private final ReplicationGroup group;
    private final HostContext host;
    private final RaftLog log;
    private final EntryReader reader;
    private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();
    private final Stopwatch stall = new Stopwatch();
    private final Stopwatch silence = new Stopwatch();
    private final Stopwatch lag = new Stopwatch();
    private long inFlightBytes;
    private long epoch;
    private long nextIndex;
    private long matchIndex;
    private RaftProgress progress;
    private long sentCommitIndex;
    private RaftRetention sentRetention = RaftRetention.getDefaultInstance();
    private long sentReadSequence;
    private long acknowledgedReadSequence;
    private int retryCount;
    /** Whether the follower's log position is unknown, in which case one append at a time is in flight. */
    private boolean probing = true;

    private boolean probeDue = true;
    private boolean commitDue;
    private boolean sentSinceTick;
    /** Whether the follower has enough recovery answers to count toward a quorum. */
    private boolean counts;
    /**
     * Whether the follower's recovery is complete. Until then its next start is like one with an empty disk, and a
     * group tolerates only one such voter.
     */
    private boolean recoveryComplete;

    private boolean unresponsive;
    /** Whether the follower reached {@code lagTargetIndex}, the leader's last index a moment ago, in time. */
    private boolean keepsPace;

    private long lagTargetIndex;
    /**
     * Whether the follower has committed entries that this log lacks. It then takes no entry until it has discarded its
     * state.
     */
    private boolean diverged;
    /** An entry that was appended after the follower had diverged, or 0. Its commit proves that this history has won. */
    private long rebuildIndex;

    Replicator(int node, Leader leader, ReplicationGroup group, HostContext host) {
        this.node = node;
        this.leader = leader;
        this.group = group;
        this.host = host;
        log = group.getLog();
        reader = new EntryReader(group, host, group::requestFlush);
        // Until it reports, the follower is assumed to need the whole log, and counts as a replica without state.
        progress = RaftProgress.newBuilder()
                .setFlushedIndex(log.getBaseIndex())
                .setLacksState(true)
                .build();
        epoch = leader.createEpoch();
        nextIndex = log.getLastIndex() + 1;
        lagTargetIndex = log.getLastIndex();
    }

    /** Returns the acknowledged index as far as it counts toward a quorum. */
    long getCountedIndex() {
        return counts ? matchIndex : 0;
    }

    RaftProgress getProgress() {
        return progress;
    }

    long getCountedReadSequence() {
        return counts ? acknowledgedReadSequence : 0;
    }

    boolean isResponsive() {
        return !unresponsive && host.peers.isAlive(node);
    }

    boolean isRecoveryComplete() {
        return recoveryComplete;
    }

    boolean isCaughtUp() {
        return hasCurrentLog() && !progress.getBehind() && !progress.hasRebuild();
    }

    boolean hasCurrentLog() {
        return recoveryComplete && isResponsive() && (keepsPace || matchIndex >= group.getHardState().commitIndex);
    }

    boolean isReadHung() {
        return reader.isHung();
    }

    boolean acceptsEntries() {
        return hasLogSpace() && !progress.getOutOfSpace();
    }

    boolean hasLogSpace() {
        return isResponsive() && !progress.getLogFull();
    }

    /** Returns the index up to which the follower needs no entry. An absent one that is behind the log needs none. */
    long getUnneededIndex() {
        long index = progress.getFlushedIndex();
        return !isResponsive() && Math.max(index, matchIndex) < log.getBaseIndex() ? Long.MAX_VALUE : index;
    }

    long getUnneededIndexIfLive() {
        return acceptsEntries() ? progress.getFlushedIndex() : Long.MAX_VALUE;
    }

    long getDurableStateIndex() {
        return progress.getLacksState() ? 0 : progress.getFlushedIndex();
    }

    void requestCommitIndex() {
        commitDue = true;
        group.requestFlush();
    }

    void requestProbe() {
        probeDue = true;
        group.requestFlush();
    }

    void onReply(RaftAppendReply reply, RaftProgress reportedProgress) {
        retryCount = 0;
        progress = reportedProgress;
        diverged = reply.getDiverged();
        recoveryComplete |= reply.getRecoveryComplete();
        if (!reply.getRecovering()) {
            counts = true;
            unresponsive = false;
            silence.reset();
        }
        if (reply.getReadSequence() > acknowledgedReadSequence) {
            acknowledgedReadSequence = reply.getReadSequence();
            if (matchIndex == log.getLastIndex()) {
                stall.reset();
            }
        }
        if (reply.getDiverged()) {
            onDivergence();
        } else if (!reply.getRejected()) {
            onAcknowledgement(reply);
        } else if (reply.getEpoch() == epoch) {
            rewindToIndex(log.findLastIndex(reply.getHintIndex(), reply.getHintTerm()) + 1);
        }
    }

    void flush() {
        if (!host.peers.isAlive(node)) {
            return;
        }
        while (canSendEntries() && reader.findPayload(nextIndex) != null) {
            sendEntries();
        }
        if (needsReply() || (isCommitUrgent() && !probing && hasUnsentIndexes())) {
            sendAppend(createAppend(Math.max(nextIndex - 1, log.getBaseIndex())));
        }
    }

    /** Returns whether another tick is needed. */
    boolean onTick() {
        if (!host.peers.isAlive(node)) {
            keepsPace = false;
            silence.reset();
            return false;
        }
        long nowMs = host.getNowMs();
        long roundTripMs = host.peers.getRoundTripMs(node);
        measureLag(nowMs, roundTripMs);
        boolean commitUnsent = hasUnsentIndexes();
        if (commitUnsent && !sentSinceTick) {
            requestCommitIndex();
        }
        sentSinceTick = false;
        if (recoveryComplete
                && !probing
                && !progress.getBehind()
                && matchIndex == log.getLastIndex()
                && acknowledgedReadSequence >= sentReadSequence) {
            stall.reset();
            silence.reset();
            return commitUnsent;
        }
        unresponsive |= silence.measureMs(nowMs) >= UNRESPONSIVE_TIMEOUT_MS + 4 * roundTripMs;
        if (stall.measureMs(nowMs) >= (RETRY_MS << Math.min(retryCount, MAX_RETRY_EXPONENT)) + 2 * roundTripMs) {
            // An empty append is rejected if entries were lost, and costs nothing if only the follower's disk is slow.
            stall.reset();
            retryCount++;
            requestProbe();
        }
        return true;
    }

    private void measureLag(long nowMs, long roundTripMs) {
        boolean inTime = lag.measureMs(nowMs) <= MAX_CAUGHT_UP_LAG_MS + 2 * roundTripMs;
        if (matchIndex >= lagTargetIndex) {
            keepsPace = inTime || matchIndex == log.getLastIndex();
            lagTargetIndex = log.getLastIndex();
            lag.reset();
        } else if (!inTime) {
            keepsPace = false;
        }
    }

    private void onDivergence() {
        rewindToIndex(log.getLastIndex() + 1);
        keepsPace = false;
        if (rebuildIndex == 0 && !leader.awaitsBranchCommit() && !group.isTransferring()) {
            leader.append(Payloads.NO_OP, null);
            rebuildIndex = log.getLastIndex();
        }
    }

    private void onAcknowledgement(RaftAppendReply reply) {
        if (reply.getReceivedIndex() > log.getLastIndex()) {
            // The reply is meant for a leader of the same term, whose entries were lost in a rollback of disks.
            return;
        }
        probing &= reply.getEpoch() != epoch;
        nextIndex = Math.max(nextIndex, reply.getReceivedIndex() + 1);
        if (reply.getDurableIndex() > matchIndex) {
            matchIndex = reply.getDurableIndex();
            stall.reset();
        }
        while (!inFlight.isEmpty() && inFlight.element().lastIndex() <= matchIndex) {
            inFlightBytes -= inFlight.remove().byteCount();
        }
    }

    private void rewindToIndex(long index) {
        epoch = leader.createEpoch();
        probing = true;
        nextIndex = index;
        matchIndex = Math.max(0, Math.min(matchIndex, index - 1));
        inFlight.clear();
        inFlightBytes = 0;
    }

    private boolean canSendEntries() {
        if (diverged || nextIndex > log.getLastIndex() || nextIndex <= log.getBaseIndex()) {
            return false;
        }
        if ((progress.getLogFull() && !leader.needsFullLog()) || isWithheld()) {
            return false;
        }
        if (inFlightBytes >= host.options.limits().windowBytes()) {
            host.hitProbe(RaftProbe.WINDOW_FULL);
            return false;
        }
        return !probing || inFlight.isEmpty();
    }

    private boolean isWithheld() {
        return progress.getOutOfSpace() && !leader.needsFullDisk();
    }

    private void sendEntries() {
        long term = log.getTerm(nextIndex);
        long lastIndex = log.findLastIndex(Long.MAX_VALUE, term);
        long maxBytes = Math.min(MAX_APPEND_BYTES, host.options.limits().windowBytes() - inFlightBytes);
        probeDue |= probing;
        RaftAppend.Builder append = createAppend(nextIndex - 1).setEntryTerm(term);
        int byteCount = 0;
        for (; nextIndex <= lastIndex && byteCount < maxBytes; nextIndex++) {
            ByteString payload = reader.findPayload(nextIndex);
            if (payload == null) {
                break;
            }
            append.addPayloads(payload);
            byteCount += Payloads.getCostBytes(payload);
        }
        reader.releaseThrough(nextIndex - 1);
        inFlight.add(new InFlight(nextIndex - 1, byteCount));
        inFlightBytes += byteCount;
        sendAppend(append);
    }

    /** Coordinator followers apply at once. On shards the next append carries the commit index, or else a tick. */
    private boolean isCommitUrgent() {
        return commitDue || group.getId() == Groups.COORDINATOR;
    }

    private boolean hasUnsentIndexes() {
        return sentCommitIndex < group.getHardState().commitIndex
                || !sentRetention.equals(group.getRetention().getNeeds());
    }

    private boolean needsReply() {
        return probeDue || sentReadSequence < leader.reads.getSequence();
    }

    private RaftAppend.Builder createAppend(long previousIndex) {
        return RaftAppend.newBuilder()
                .setPreviousIndex(previousIndex)
                .setPreviousTerm(log.getTerm(previousIndex))
                .setCommitIndex(group.getHardState().commitIndex)
                .setStartsAtBase(previousIndex == log.getBaseIndex())
                .setLeadershipId(leader.leadershipId)
                .setEpoch(epoch)
                .setReadSequence(leader.reads.getSequence())
                .setMayDelayApply(!isCommitUrgent())
                .setNeedsReply(needsReply());
    }

    private void sendAppend(RaftAppend.Builder append) {
        if (isWithheld() && group.isLeader() && nextIndex <= group.getApplier().getAppliedIndex()) {
            append.setWithheldRowByteCount(group.getApplier().getRowByteCount());
        }
        if (probing) {
            append.setLeadership(leader.describeLeadership());
        }
        if (diverged && rebuildIndex > 0 && group.getHardState().commitIndex >= rebuildIndex) {
            append.setRebuildFloor(log.describeEntry(group.getHardState().commitIndex));
        }
        RaftMessage.Builder message = group.createMessage().setAppend(append);
        if (probeDue || !sentRetention.equals(group.getRetention().getNeeds())) {
            sentRetention = group.getRetention().getNeeds();
            message.setRetention(sentRetention);
        }
        sentCommitIndex = append.getCommitIndex();
        sentReadSequence = append.getReadSequence();
        sentSinceTick = true;
        probeDue = false;
        commitDue = false;
        group.send(node, group.getAppendLane(), message);
    }

    private record InFlight(long lastIndex, int byteCount) {}
}
