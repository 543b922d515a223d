package io.shardfence.raft.recovery;

import static io.shardfence.raft.recovery.RecoveryAnswers.getLatestMembership;
import static io.shardfence.raft.recovery.RecoveryAnswers.getPosition;

import io.shardfence.protocol.CoordinatorTokens;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.DiskStatus;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftRecoveryReply;
import io.shardfence.protocol.wire.RaftRecoveryRequest;
import io.shardfence.protocol.wire.RaftWitnessReply;
import io.shardfence.protocol.wire.RaftWitnessRequest;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.DiskTrust;
import io.shardfence.raft.Quorums;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.HardState;
import io.shardfence.raft.log.LogPosition;
import io.shardfence.raft.log.MembershipHistory;
import io.shardfence.raft.replication.Leader;
import io.shardfence.raft.replication.RecoveryProgress;
import io.shardfence.raft.replication.WitnessQuorum;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Protects a group from a replica that started with an old or empty disk, which no replica can rule out by itself.
 *
 * <p>The replica announces a new incarnation, and neither votes nor counts until enough peers have recorded it and
 * answered with their terms and log positions. The best of those positions is its floor. Until its own log reaches the
 * floor it does not campaign, and votes only for candidates that have reached it, as if it held that log.
 *
 * <p>Two proofs let it go on beside a dead voter: a {@code Revocation} in an answer, and its own {@link ShutdownTokens token}.
 * So do the {@link WitnessAnswers answers} of both commit witnesses.
 *
 * <p>This class has the phases and the retries. {@link FloorSelector} decides when the answers suffice, {@link RecoveryRequestHandler}
 * answers the peers' recoveries, and {@link RecoveryDiagnosis} explains a wait.
 */
public final class Recovery implements RecoveryProgress {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final long RETRY_MS = 100;
    private static final int MAX_RETRY_EXPONENT = 3;
    static final long MAX_RETRY_INTERVAL_MS = RETRY_MS << MAX_RETRY_EXPONENT;

    private final RecoveryGroup group;
    private final HostContext host;
    private final RecoveryAnswers answers;
    private final FloorSelector floorSelector;
    private final RecoveryRequestHandler requestHandler;
    private final RecoveryDiagnosis diagnosis;

    /** The token with which this replica started, or 0. */
    private final long storedToken;

    private long requestId;
    private long recoveredIndex;
    private Phase phase = Phase.ASKING;
    /** What is known about this disk. It applies only until the first recovery of this process is complete. */
    private DiskTrust diskTrust = DiskTrust.UNPROVED;

    private RaftRecoveryReply floor = RaftRecoveryReply.getDefaultInstance();

    /** Whether an operator has trusted this disk, but the replica must first replace its log with a peer's snapshot. */
    private boolean isTrustDeferred;

    private int unsyncedSaveCount;
    private int retryCount;
    private long nextRetryMs;

    public Recovery(RecoveryGroup group, HostContext host) {
        this.group = group;
        this.host = host;
        answers = new RecoveryAnswers(group, host);
        floorSelector = new FloorSelector(this, answers, group, host);
        requestHandler = new RecoveryRequestHandler(this, answers, group, host);
        diagnosis = new RecoveryDiagnosis(this, answers, group, host);

        storedToken = group.getHardState().shutdownToken;
    }

    public void start() {
        host.tokens.addStoredToken(storedToken);
        if (storedToken == 0 || !group.getHardState().initialized || diskTrust != DiskTrust.UNPROVED) {
            startNewIncarnation();
            return;
        }
        phase = Phase.RESUMING;
        requestId = host.environment.random().nextLong();
        askPeers();
        evaluateAnswers();
    }

    public void setDiskTrust(DiskTrust trust) {
        if (!isComplete() && group.getHardState().initialized) {
            diskTrust = trust;
        }
    }

    /** Draws an incarnation above all known ones of this replica. It runs again if a peer knows a higher one. */
    public void startNewIncarnation() {
        answers.replies.clear();

        retryCount = 0;
        group.closeBallots();
        if (group.getLeaderRole() != null) {
            group.forgetLeader();
        }
        createIncarnation();
        askPeers();
        evaluateAnswers();
    }

    private void createIncarnation() {
        phase = Phase.ASKING;
        answers.witnesses.clear();
        group.getHardState().shutdownToken = 0;
        group.getHardState()
                .incarnations
                .createIncarnation(host.nodeId, host.environment.random().nextInt());
        requestId = group.getHardState().incarnations.get(host.nodeId);
        group.saveState();
    }

    /**
     * Stores {@code token} at a clean shutdown, and tells the peers of it. No token is stored while the replica is
     * recovering, unless this start has used up the previous token; beside a revoked voter, which would not learn of
     * the next start; or while the log is diverged or being replaced, because the token vouches for the log and the
     * votes.
     */
    public void saveShutdownToken(long token) {
        if ((isComplete() || (isResuming() && hasGrantedToken()))
                && !group.getSnapshotReceiver().isReplacingLog()
                && !group.getDivergence().isConfirmed()
                && group.getVoters().stream().noneMatch(group.getHardState().incarnations::isRevoked)) {
            group.getHardState().shutdownToken = token;
            group.saveState();
            if (CoordinatorTokens.isCoordinatorToken(token)) {
                // The peers must still revoke it: a shard may need their grant before it could cancel this token.
                return;
            }
            group.getVoters().stream()
                    .filter(node -> node != host.nodeId)
                    .forEach(node -> group.send(
                            node,
                            Lane.CONTROL,
                            group.createMessageWithIncarnations().setShutdownToken(token)));
        }
    }

    public long getRequestId() {
        return requestId;
    }

    public boolean isResuming() {
        return phase == Phase.RESUMING;
    }

    @Override
    public boolean isComplete() {
        return phase == Phase.COMPLETE;
    }

    @Override
    public boolean hasAppliedRecoveredLog() {
        return isComplete()
                && group.getApplier().getAppliedIndex()
                        >= Math.min(recoveredIndex, group.getLog().getLastIndex());
    }

    @Override
    public boolean hasEnoughAnswers() {
        return phase == Phase.CATCHING_UP || isComplete();
    }

    /** Returns whether the state at {@code applied} has every committed entry of the kept log. */
    boolean supersedesKeptLog(LogPosition applied) {
        return group.getKeptCommits().reachesOwnEnd(applied)
                || (hasEnoughAnswers() && applied.isAtLeast(getPosition(floor)));
    }

    public boolean mayVoteFor(LogPosition position) {
        return isComplete() || (hasEnoughAnswers() && reachesFloor(position));
    }

    public WaitingReplica describeWait() {
        return diagnosis.describeWait();
    }

    public List<Integer> getMissingNodes() {
        return diagnosis.getMissingNodes();
    }

    public boolean canTrustDisk() {
        return diagnosis.canTrustDisk();
    }

    /** As {@link #trustDisk}, on the word of an operator, who may be wrong. See {@code rollback_term} in raft.proto. */
    public void overrideWait() {
        if (group.getLeader() == 0) {
            group.getHardState().rollbackTerm = group.getTerm() + 1;
            group.saveState();
        }
        trustDisk();
    }

    /** Treats the answers of the live peers as enough. It requires {@link #canTrustDisk}. */
    public void trustDisk() {
        RaftRecoveryReply source = answers.replies.get(group.getConflicts().findRebuildSource(answers.replies));
        if (source != null) {
            if (isResuming()) {
                createIncarnation();
            }
            isTrustDeferred = true;
            group.getDivergence().confirm(source.getOwnCommit());
            return;
        }
        answers.replies.keySet().removeIf(node -> !host.peers.isAlive(node));
        RaftRecoveryReply best = answers.findBest();
        LOG.warn(
                "node {} trusts its disk for group {} without nodes {}",
                host.nodeId,
                group.getId(),
                diagnosis.getMissingNodes());
        group.getKeptCommits().recordOverride(diagnosis.getMissingNodes());
        group.getWitnessQuorum().waiveWitnesses(answers.witnesses.listMissingWitnesses(best.getMembershipsList()));
        answers.clearReportedCommit();
        if (isResuming()) {
            createIncarnation();
        }
        acceptFloor(best);
    }

    /** Ends the recovery without any answer, because an operator has made this log the group's. */
    public void acceptOwnLog() {
        if (isComplete()) {
            return;
        }
        answers.clearReportedCommit();
        if (isResuming()) {
            createIncarnation();
        }
        acceptFloor(answers.describeOwnLog());
    }

    /**
     * Returns whether this log cannot serve. The replica then goes on waiting, so that {@code status} names it and an
     * operator can trust it.
     */
    boolean isBlockedByLog() {
        List<Integer> divergedNodes =
                hasEnoughAnswers() ? List.of() : group.getConflicts().listDivergedNodes(answers.replies);
        return lacksSource()
                || (!divergedNodes.isEmpty()
                        && (group.getConflicts().findRebuildSource(answers.replies) != 0
                                || !answers.hasLiveQuorumWithout(divergedNodes)));
    }

    /**
     * Returns whether this replica awaits a snapshot that no peer can supply. Its log must then not become a floor or
     * win an election, because no replica could apply it.
     */
    boolean lacksSource() {
        return !hasEnoughAnswers() && group.getConflicts().lacksSource(answers.replies.values());
    }

    public void onRequest(int peer, RaftRecoveryRequest request) {
        group.getKeptCommits().onRequest(peer, request);
        answers.recordRequest(peer, request);
        boolean isPeerResuming =
                request.getRequestId() != group.getHardState().incarnations.get(peer);
        Leader leader = group.getLeaderRole();
        if (leader != null && isPeerResuming) {
            // A resuming peer has no new incarnation that would show the leader its restart.
            leader.discardProgress(peer);
        } else if (isResumingCoordinator() && !isPeerResuming) {
            // That peer forms no quorum for the token, and must not wait for a shard.
            startNewIncarnation();
        } else if (isResuming() && !isPeerResuming && !hasGrantedToken()) {
            // A copy of this disk could still resume, and would not know the peer's new incarnation.
            return;
        }
        if (!hasEnoughAnswers()
                && !answers.replies.containsKey(peer)
                && group.getHardState().initialized
                && retryCount > 1) {
            // The peer has just come up, so the next retry need not wait for the backoff.
            nextRetryMs = Math.min(nextRetryMs, host.getNowMs() + RETRY_MS);
        }
        requestHandler.sendReply(peer, request);
    }

    public void onReply(int peer, RaftRecoveryReply reply) {
        if (!isComplete() && reply.getRequestId() == requestId) {
            answers.addReply(peer, reply);
            evaluateAnswers();
        }
    }

    public void onWitnessReply(int witness, RaftWitnessReply reply) {
        if (!isComplete() && reply.getRequestId() == requestId) {
            answers.witnesses.add(witness, reply);
            evaluateAnswers();
        }
    }

    /** A {@code leader} that is no voter here shows a later membership, of which no known peer may be left to answer. */
    public void onIgnoredAppend(int leader) {
        if (isResumingCoordinator() && !group.getVoters().contains(leader)) {
            startNewIncarnation();
        }
    }

    /** Forgets the answer of {@code node}, which has restarted and may no longer know this replica's incarnation. */
    public void discardAnswer(int node) {
        answers.replies.remove(node);
    }

    /** The diverged log was emptied for the snapshot at {@code index}, which includes all that this replica acknowledged. */
    void onLogReplaced(long index) {
        recoveredIndex = Math.min(recoveredIndex, index);
    }

    public void onLogDurable() {
        if (phase != Phase.CATCHING_UP
                || unsyncedSaveCount > 0
                || !reachesFloor(group.getLog().getDurablePosition())) {
            return;
        }
        if (group.getHardState().initialized) {
            phase = Phase.COMPLETE;
            isTrustDeferred = false;
            diskTrust = DiskTrust.UNPROVED;
            recoveredIndex = group.getLog().getLastIndex();
            answers.replies.clear();
            answers.witnesses.clear();
            answers.clearReportedCommit();
            group.onRecovered();
            group.getFollower().requestReply();
        } else {
            group.getHardState().initialized = true;
            saveState();
        }
    }

    /** Returns whether another tick is needed. */
    public boolean onTick() {
        if (host.sealed) {
            return false;
        }
        if (isResuming()) {
            resumeIfProved();
        }
        if (isTrustDeferred
                && !group.getDivergence().isConfirmed()
                && !group.getSnapshotReceiver().isReplacingLog()) {
            isTrustDeferred = false;
            if (canTrustDisk()) {
                trustDisk();
            }
        }
        if (!isComplete() && host.getNowMs() >= nextRetryMs) {
            evaluateAnswers();
            askPeers();
        }
        return !isComplete();
    }

    /** Also asks those that have answered: a later answer is as valid, and may lower a floor that no log reaches. */
    private void askPeers() {
        Set<Integer> nodes = answers.getKnownVoters();
        nodes.addAll(group.getHardState().contacts);
        nodes.add(group.getLeader());
        nodes.removeAll(List.of(0, host.nodeId));
        RaftRecoveryRequest.Builder request = RaftRecoveryRequest.newBuilder()
                .setRequestId(requestId)
                .setEmptyDisk(!group.getHardState().initialized);
        group.getKeptCommits().addOwnCommit(request);
        group.getConflicts().addEntries(request);
        RaftMessage message = group.createMessageWithIncarnations()
                .setRecoveryRequest(request)
                .build();
        nodes.forEach(node -> host.relay.sendMessage(node, message, nodes));
        group.getWitnessQuorum()
                .sendRequest(
                        WitnessQuorum.listWitnesses(answers.findBest().getMembershipsList()),
                        RaftWitnessRequest.newBuilder().setRequestId(requestId));
        nextRetryMs = host.getNowMs() + (RETRY_MS << Math.min(retryCount++, MAX_RETRY_EXPONENT));
    }

    private void evaluateAnswers() {
        RaftRecoveryReply selectedFloor = floorSelector.selectFloor();
        if (selectedFloor == null) {
            return;
        }
        if (isResuming()) {
            // These peers allow an ordinary recovery, which needs no coordinator.
            startNewIncarnation();
        } else {
            acceptFloor(selectedFloor);
        }
    }

    /**
     * Ends the recovery if the shutdown token proves that this disk is current, which it is unless another start has
     * counted since the token was written. A start that resumed has used the token. A start with a new incarnation is
     * known in every quorum of this membership, so an answer would have shown it.
     */
    private void resumeIfProved() {
        RaftMembership membership = group.getLog().memberships.getLatest();
        RaftRecoveryReply best = answers.findBest();
        boolean hasLatestMembership = MembershipHistory.haveSameMembers(getLatestMembership(best), membership);
        if (getDiskStatus() == DiskStatus.DISK_STATUS_TOKEN_USED || (isResumingCoordinator() && !hasLatestMembership)) {
            startNewIncarnation();
        } else if (isBlockedByLog()) {
            if (answers.replies.values().stream().anyMatch(RaftRecoveryReply::getHasServed)) {
                // A resuming replica ignores the leader, which must rebuild it.
                startNewIncarnation();
            }
        } else if (hasGrantedToken()
                && hasLatestMembership
                && answers.witnesses.revealLaterStarts(best.getMembershipsList(), answers.replies.keySet())
                && membership.getVotersList().contains(host.nodeId)
                && Quorums.hasQuorum(
                        membership.getVotersList(),
                        node -> node == host.nodeId
                                || answers.replies
                                        .getOrDefault(node, RaftRecoveryReply.getDefaultInstance())
                                        .getKnowsStarts())) {
            host.hitProbe(RaftProbe.RESUMED_BY_TOKEN);
            group.getHardState().shutdownToken = 0;
            answers.replies.clear();
            requestId = 0;
            answers.clearReportedCommit();
            acceptFloor(answers.describeOwnLog());
        }
    }

    private void acceptFloor(RaftRecoveryReply best) {
        if (phase == Phase.CATCHING_UP) {
            floor = getPosition(best).isAtLeast(getPosition(floor)) ? floor : best;
            onLogDurable();
            return;
        }
        phase = Phase.CATCHING_UP;
        floor = best;
        if (!group.getLog().getLastPosition().isAtLeast(getPosition(floor))) {
            host.hitProbe(RaftProbe.RECOVERY_BEHIND_PEERS);
        }
        // The answers have raised the term. An earlier incarnation may have voted in it.
        group.getHardState().votedFor = HardState.ABSTAINED;
        saveState();
        group.getFollower().requestReply();
    }

    /** Saves the hard state, and holds back the end of the recovery until that is durable. */
    private void saveState() {
        unsyncedSaveCount++;
        group.saveState(() -> unsyncedSaveCount--);
    }

    DiskStatus getDiskStatus() {
        return isComplete() ? DiskStatus.DISK_STATUS_RECOVERED : host.tokens.getStatus(storedToken);
    }

    /**
     * Returns whether this is a coordinator that resumes with a token. It must give up a token that cannot help,
     * because only a follower learns the addresses of new coordinators.
     */
    private boolean isResumingCoordinator() {
        return isResuming() && CoordinatorTokens.isCoordinatorToken(storedToken);
    }

    boolean hasGrantedToken() {
        return getDiskStatus() == DiskStatus.DISK_STATUS_TOKEN_GRANTED;
    }

    private boolean reachesFloor(LogPosition position) {
        return position.isAtLeast(getPosition(floor)) && answers.reachesReportedCommit(position);
    }

    RaftRecoveryReply getFloor() {
        return floor;
    }

    DiskTrust getDiskTrust() {
        return diskTrust;
    }

    boolean isTrustDeferred() {
        return isTrustDeferred;
    }

    boolean isBlockedByKeptLog() {
        return floorSelector.isBlockedByKeptLog();
    }

    private enum Phase {
        /** Asking, but with the incarnation that wrote the shutdown token. */
        RESUMING,
        /** Waiting for enough answers. The replica neither votes nor counts toward a quorum. */
        ASKING,
        /** The floor is known, and the durable log has not reached it. */
        CATCHING_UP,
        COMPLETE
    }
}
