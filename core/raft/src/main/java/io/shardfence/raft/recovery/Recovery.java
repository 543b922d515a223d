package io.shardfence.raft.recovery;

import io.shardfence.protocol.Branches;
import io.shardfence.protocol.CoordinatorTokens;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.DiskStatus;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftRecoveryReply;
import io.shardfence.protocol.wire.RaftRecoveryRequest;
import io.shardfence.protocol.wire.RaftRevocation;
import io.shardfence.protocol.wire.RaftWitnessReply;
import io.shardfence.protocol.wire.RaftWitnessRequest;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.DiskTrust;
import io.shardfence.raft.Quorums;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.HardState;
import io.shardfence.raft.log.LeadershipIds;
import io.shardfence.raft.log.LogPosition;
import io.shardfence.raft.log.MembershipHistory;
import io.shardfence.raft.replication.Leader;
import io.shardfence.raft.replication.RecoveryProgress;
import io.shardfence.raft.replication.WitnessQuorum;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
 */
public final class Recovery implements RecoveryProgress {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final long RETRY_MS = 100;
    private static final int MAX_RETRY_EXPONENT = 3;

    /** A recovering peer repeats its request more often than this. */
    private static final long MAX_REQUEST_AGE_MS = 3 * (RETRY_MS << MAX_RETRY_EXPONENT);

    private final RecoveryGroup group;
    private final HostContext host;
    private final Map<Integer, RaftRecoveryReply> answers = new TreeMap<>();
    private final WitnessAnswers witnessAnswers;
    /** The peers whose answers wait for the disk, so that a hung disk queues one for each. */
    private final Set<Integer> unansweredPeers = new TreeSet<>();

    /** When each peer last asked from an empty disk. Such a peer knows no members, so it sends no heartbeats. */
    private final Map<Integer, Long> emptyDiskRequestTimesMs = new TreeMap<>();

    /** The token with which this replica started, or 0. */
    private final long storedToken;

    private long requestId;
    private long recoveredIndex;
    private Phase phase = Phase.ASKING;
    /** It applies only until the first recovery of this process is complete. */
    private DiskTrust diskTrust = DiskTrust.UNPROVED;

    private RaftRecoveryReply floor = RaftRecoveryReply.getDefaultInstance();
    /**
     * The last entry that any answer called committed. Removed voters keep or lose their disks without ever catching up,
     * so a majority of a former membership may agree on an outdated log. This refutes them.
     */
    private RaftAppliedState reportedCommit = RaftAppliedState.getDefaultInstance();

    /** An operator has trusted this disk, which first gives up its log for a peer's snapshot. */
    private boolean isTrustDeferred;

    /** The answers would suffice for an empty disk, but one may be from an old disk that lacks entries of the kept log. */
    private boolean isBlockedByKeptLog;

    private int unsyncedSaveCount;
    private int retryCount;
    private long nextRetryMs;

    public Recovery(RecoveryGroup group, HostContext host) {
        this.group = group;
        this.host = host;
        witnessAnswers = new WitnessAnswers(host);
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
        answers.clear();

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
        witnessAnswers.clear();
        group.getHardState().shutdownToken = 0;
        group.getHardState()
                .incarnations
                .createIncarnation(host.nodeId, host.environment.random().nextInt());
        requestId = group.getHardState().incarnations.get(host.nodeId);
        group.saveState();
    }

    /**
     * A resuming replica replaces its token only if this start has used that up. Beside a revoked voter there is none,
     * because that voter would not learn of the next start. The token vouches for the log and the votes, so a rebuild
     * prevents it only while the log is being replaced.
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

    /** Returns the voters and witnesses that have not answered, or else the peers that hold the entries that this replica lacks. */
    public List<Integer> getMissingNodes() {
        if (hasEnoughAnswers()) {
            LogPosition ownPosition = group.getLog().getLastPosition();
            return answers.entrySet().stream()
                    .filter(answer -> !ownPosition.isAtLeast(getPosition(answer.getValue())))
                    .map(Map.Entry::getKey)
                    .toList();
        }
        Set<Integer> nodes = getPresumedVoters();
        nodes.remove(host.nodeId);
        nodes.removeAll(answers.keySet());
        nodes.addAll(listMissingWitnesses());
        return List.copyOf(nodes);
    }

    private List<Integer> listMissingWitnesses() {
        return hasEnoughAnswers()
                ? List.of()
                : host.soleVoter.listMissingWitnesses(getLatestMembership(findBest(answers.values())));
    }

    /** Collects the evidence from which an operator is told why this replica waits. */
    public WaitingReplica describeWait() {
        WaitingReplica.Builder waiting = WaitingReplica.newBuilder()
                .setGroup(group.getId())
                .setRequestId(requestId)
                .setOutdatedDisk(diskTrust == DiskTrust.OUTDATED && !hasEnoughAnswers())
                .addAllMissingNodes(getMissingNodes())
                .setCatchingUp(isTrustDeferred || (hasEnoughAnswers() && group.getLeader() != 0));
        Map<Integer, RaftRecoveryReply> disks = new TreeMap<>(answers);
        disks.put(
                host.nodeId,
                describeOwnLog().toBuilder().setDiskStatus(getDiskStatus()).build());
        disks.keySet().removeIf(this::hasEmptyDisk);
        disks.forEach((node, disk) -> waiting.addDisksBuilder()
                .setNode(node)
                .setLastIndex(disk.getLastIndex())
                .setLastTerm(LeadershipIds.getTerm(disk.getLastTerm()))
                .setStatus(disk.getDiskStatus()));
        List<Integer> voters = List.copyOf(getPresumedVoters());
        for (int node : voters) {
            if (hasEmptyDisk(node)) {
                waiting.addEmptyNodes(node);
            } else if (!host.peers.isAlive(node)) {
                waiting.addSilentNodes(node);
            }
        }
        waiting.addAllSilentNodes(listMissingWitnesses());
        if (group.getLeader() == 0 && waiting.getMissingNodesCount() == 0) {
            // The replica cannot use these answers.
            answers.entrySet().stream()
                    .filter(answer -> group.getDivergence()
                            .isUndecidable(answer.getValue().getBranchesList()))
                    .forEach(answer -> waiting.addMissingNodes(answer.getKey()));
        }
        waiting.addAllDivergedNodes(group.getConflicts().listDivergedNodes(answers))
                .setLacksSource(lacksSource() && !answers.isEmpty())
                .setBlockedByKeptLog(isBlockedByKeptLog && !hasEnoughAnswers())
                .setRebuildSource(group.getConflicts().findRebuildSource(answers));
        describeKeptStores(waiting);
        if (!hasEnoughAnswers()) {
            RaftRecoveryReply best = findBest(answers.values());
            waiting.addAllMissingCommitWitnesses(witnessAnswers.listMissingWitnesses(best.getMembershipsList()));
            LogPosition witnessed = witnessAnswers.getHighestPosition();
            waiting.setUnreachedWitnessIndex(getPosition(best).isAtLeast(witnessed) ? 0 : witnessed.index());
        }
        return waiting.setTrustResumes(group.getLeader() == 0 && canTrustDisk()).build();
    }

    /**
     * Returns whether the live voters that can follow one log are a quorum, and that log has every entry that damaged stores
     * call committed.
     */
    public boolean canTrustDisk() {
        boolean yields = group.getConflicts().findRebuildSource(answers) != 0;
        return !isComplete()
                && (yields
                        || !(lacksSource()
                                || group.getDivergence()
                                        .isUndecidable(findBestLiveAnswer().getBranchesList())))
                && findBestLiveAnswer().getMembershipsCount() > 0
                && hasLiveQuorumWithout(
                        yields ? List.of() : group.getConflicts().listDivergedNodes(answers))
                && describeKeptStores(WaitingReplica.newBuilder()).getUnreachedCommitIndex() == 0;
    }

    /** Treats the answers of the live peers as enough. It requires {@link #canTrustDisk}. */
    public void trustDisk() {
        RaftRecoveryReply source = answers.get(group.getConflicts().findRebuildSource(answers));
        if (source != null) {
            if (isResuming()) {
                createIncarnation();
            }
            isTrustDeferred = true;
            group.getDivergence().confirm(source.getOwnCommit());
            return;
        }
        answers.keySet().removeIf(node -> !host.peers.isAlive(node));
        RaftRecoveryReply best = findBest(answers.values());
        LOG.warn(
                "node {} trusts its disk for group {} without nodes {}", host.nodeId, group.getId(), getMissingNodes());
        group.getKeptCommits().recordOverride(getMissingNodes());
        group.getWitnessQuorum().waiveWitnesses(witnessAnswers.listMissingWitnesses(best.getMembershipsList()));
        reportedCommit = RaftAppliedState.getDefaultInstance();
        if (isResuming()) {
            createIncarnation();
        }
        acceptFloor(best);
    }

    private boolean hasLiveQuorumWithout(List<Integer> excludedNodes) {
        // A node that only may have become a voter is no part of the quorum that the logs require.
        Set<Integer> voters = getLoggedVoters();
        return Quorums.hasQuorum(
                voters.isEmpty() ? group.getHardState().contacts : List.copyOf(voters),
                node -> (hasEmptyDisk(node) || host.peers.isAlive(node)) && !excludedNodes.contains(node));
    }

    /** A replica whose log cannot serve goes on waiting, so that {@code status} names it and an operator can trust it. */
    private boolean isBlockedByLog() {
        List<Integer> divergedNodes =
                hasEnoughAnswers() ? List.of() : group.getConflicts().listDivergedNodes(answers);
        return lacksSource()
                || (!divergedNodes.isEmpty()
                        && (group.getConflicts().findRebuildSource(answers) != 0
                                || !hasLiveQuorumWithout(divergedNodes)));
    }

    /** Such a log must not become a floor or win an election: no replica could apply it. */
    private boolean lacksSource() {
        return !hasEnoughAnswers() && group.getConflicts().lacksSource(answers.values());
    }

    private WaitingReplica.Builder describeKeptStores(WaitingReplica.Builder waiting) {
        group.getKeptCommits().describeStores(waiting, getPosition(findBestLiveAnswer()), this::hasEmptyDisk);
        return waiting;
    }

    private RaftRecoveryReply findBestLiveAnswer() {
        return findBest(answers.entrySet().stream()
                .filter(answer -> host.peers.isAlive(answer.getKey()))
                .map(Map.Entry::getValue)
                .toList());
    }

    public void onRequest(int peer, RaftRecoveryRequest request) {
        group.getKeptCommits().onRequest(peer, request);
        if (request.getEmptyDisk()) {
            emptyDiskRequestTimesMs.put(peer, host.getNowMs());
        } else {
            emptyDiskRequestTimesMs.remove(peer);
        }
        boolean isPeerResuming =
                request.getRequestId() != group.getHardState().incarnations.get(peer);
        Leader leader = group.getLeaderRole();
        if (leader != null && isPeerResuming) {
            // It has no new incarnation that would show its restart.
            leader.discardProgress(peer);
        } else if (isResumingCoordinator() && !isPeerResuming) {
            // That peer forms no quorum for the token, and must not wait for a shard.
            startNewIncarnation();
        } else if (isResuming() && !isPeerResuming && !hasGrantedToken()) {
            // A copy of this disk could still resume, and would not know the peer's new incarnation.
            return;
        }
        if (!hasEnoughAnswers() && !answers.containsKey(peer) && group.getHardState().initialized && retryCount > 1) {
            // The peer has just come up, so the next retry need not wait for the backoff.
            nextRetryMs = Math.min(nextRetryMs, host.getNowMs() + RETRY_MS);
        }
        // An empty or outdated disk knows nothing, until its own recovery has found the log that it stands in for.
        boolean knowsOwnLog = group.getHardState().initialized && diskTrust != DiskTrust.OUTDATED;
        if ((!knowsOwnLog && !hasEnoughAnswers() && !isOutdatedAndAnswered())
                || lacksSource()
                || !unansweredPeers.add(peer)) {
            return;
        }
        RaftRecoveryReply.Builder reply = (knowsOwnLog
                        ? describeOwnLog()
                        : findBest(hasEnoughAnswers() ? List.of(floor) : answers.values()))
                .toBuilder()
                        .setCommitted(getKnownCommit())
                        .setRequestId(request.getRequestId())
                        .setRevocation(group.getHardState().revocation)
                        .setOverrodeReceiver(group.getKeptCommits().isOverridden(peer))
                        .setKnowsStarts(hasEnoughAnswers() || hasGrantedToken())
                        .setDiskStatus(getDiskStatus());
        group.getConflicts().addComparison(request, reply);
        group.saveState(() -> {
            unansweredPeers.remove(peer);
            group.send(peer, Lane.CONTROL, group.createMessageWithIncarnations().setRecoveryReply(reply));
        });
    }

    /** An outdated log that has diverged completes no recovery before a leader rebuilds it, and the election may need its answer. */
    private boolean isOutdatedAndAnswered() {
        return diskTrust == DiskTrust.OUTDATED
                && !answers.isEmpty()
                && host.options
                        .recoveryRules()
                        .hasEnoughAnswers(
                                host.nodeId, findBest(answers.values()).getMembershipsList(), answers.keySet());
    }

    public void onReply(int peer, RaftRecoveryReply reply) {
        if (!isComplete() && reply.getRequestId() == requestId) {
            answers.put(peer, reply);
            group.getKeptCommits().onReply(reply);
            discardForeignCommit();
            if (isBindingCommit(reply.getCommitted())
                    && !getPosition(reportedCommit).isAtLeast(getPosition(reply.getCommitted()))) {
                reportedCommit = reply.getCommitted();
            }
            evaluateAnswers();
        }
    }

    public void onWitnessReply(int witness, RaftWitnessReply reply) {
        if (!isComplete() && reply.getRequestId() == requestId) {
            witnessAnswers.add(witness, reply);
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
        answers.remove(node);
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
            answers.clear();
            witnessAnswers.clear();
            reportedCommit = RaftAppliedState.getDefaultInstance();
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
        Set<Integer> nodes = getKnownVoters();
        nodes.addAll(group.getHardState().contacts);
        nodes.add(group.getLeader());
        nodes.removeAll(List.of(0, host.nodeId));
        RaftRecoveryRequest.Builder request = RaftRecoveryRequest.newBuilder()
                .setRequestId(requestId)
                .setEmptyDisk(!group.getHardState().initialized);
        group.getKeptCommits().addOwnCommit(request);
        group.getConflicts().addEntries(request);
        for (int node : nodes) {
            group.send(node, Lane.CONTROL, group.createMessageWithIncarnations().setRecoveryRequest(request));
        }
        group.getWitnessQuorum()
                .sendRequest(
                        WitnessQuorum.listWitnesses(findBest(answers.values()).getMembershipsList()),
                        RaftWitnessRequest.newBuilder().setRequestId(requestId));
        nextRetryMs = host.getNowMs() + (RETRY_MS << Math.min(retryCount++, MAX_RETRY_EXPONENT));
    }

    /** Any sufficient set of answers is safe, so this takes the one with the lowest floor. */
    private void evaluateAnswers() {
        discardForeignCommit();
        isBlockedByKeptLog = false;
        if (isBlockedByLog()) {
            return;
        }
        List<Map.Entry<Integer, RaftRecoveryReply>> sorted = new ArrayList<>(answers.entrySet());
        sorted.sort(Comparator.comparing(answer -> getPosition(answer.getValue())));
        Map<Integer, RaftRecoveryReply> subset = new TreeMap<>();
        for (int count = 0; count <= sorted.size(); count++) {
            if (count > 0) {
                subset.put(sorted.get(count - 1).getKey(), sorted.get(count - 1).getValue());
            }
            RaftRecoveryReply best = findBest(subset.values());
            if (reachesReportedCommit(getPosition(best))
                    && group.getKeptCommits().reachesOwnCommit(getPosition(best))
                    && !isAmbiguous(best)
                    && (diskTrust == DiskTrust.RESTORED
                            || host.soleVoter.allowsRecovery(
                                    getLatestMembership(best), best.getLastIndex() <= 1, subset.keySet()))
                    && areSufficient(subset, best)
                    && isAllowedByWitnesses(subset, best)) {
                isBlockedByKeptLog = !coversKeptLog(subset, best);
                if (isBlockedByKeptLog) {
                    continue;
                }
                if (isResuming()) {
                    // These peers allow an ordinary recovery, which needs no coordinator.
                    startNewIncarnation();
                } else {
                    acceptFloor(best);
                }
                return;
            }
        }
    }

    /** The witnesses reveal a second wrong disk. None is possible if the peers that have recovered suffice. */
    private boolean isAllowedByWitnesses(Map<Integer, RaftRecoveryReply> subset, RaftRecoveryReply best) {
        Set<Integer> recoveredPeers = new TreeSet<>();
        subset.forEach((node, answer) -> {
            if (answer.getDiskStatus() == DiskStatus.DISK_STATUS_RECOVERED) {
                recoveredPeers.add(node);
            }
        });
        return diskTrust == DiskTrust.RESTORED
                || host.options.recoveryRules().hasEnoughAnswers(host.nodeId, best.getMembershipsList(), recoveredPeers)
                || witnessAnswers.allowsFloor(getPosition(best), best.getMembershipsList());
    }

    /** Returns whether {@code best} has every committed entry of the kept log, even if a peer's disk is old. */
    private boolean coversKeptLog(Map<Integer, RaftRecoveryReply> subset, RaftRecoveryReply best) {
        if (group.getHardState().initialized || group.getKeptCommits().reachesOwnEnd(getPosition(best))) {
            return true;
        }
        Map<Integer, RaftRecoveryReply> currentAnswers = new TreeMap<>(subset);
        currentAnswers
                .values()
                .removeIf(answer -> answer.getDiskStatus() != DiskStatus.DISK_STATUS_RECOVERED
                        && answer.getDiskStatus() != DiskStatus.DISK_STATUS_TOKEN_GRANTED);
        return areSufficient(currentAnswers, best);
    }

    /** The replica may have committed a branch since it was told of that entry. */
    private void discardForeignCommit() {
        if (!isBindingCommit(reportedCommit)) {
            reportedCommit = RaftAppliedState.getDefaultInstance();
        }
    }

    /** An entry of an undecidable history binds only if it shows another membership. Otherwise sufficient answers cover it. */
    private boolean isBindingCommit(RaftAppliedState committed) {
        return group.getDivergence().isUndecidable(committed.getBranchesList())
                ? !committed.getMembership().equals(group.getLog().memberships.getAt(group.getHardState().commitIndex))
                : group.getDivergence().isSameHistory(committed.getBranchesList());
    }

    /**
     * The replica waits until a leader has decided. An empty disk cannot tell which of two histories it has supported, and no
     * disk can tell whether it has supported an undecidable one.
     */
    private boolean isAmbiguous(RaftRecoveryReply best) {
        return group.getDivergence().isUndecidable(best.getBranchesList())
                || (!group.getHardState().initialized
                        && answers.values().stream()
                                .map(answer -> answer.getCommitted().getBranchesList())
                                .filter(group.getDivergence()::mayBeSameHistory)
                                .anyMatch(committed -> !Branches.containsAll(best.getBranchesList(), committed)));
    }

    /** Also adopts a proof that it relies on, because the peer may need it for its own recovery. */
    private boolean areSufficient(Map<Integer, RaftRecoveryReply> subset, RaftRecoveryReply best) {
        if (diskTrust == DiskTrust.OUTDATED && subset.isEmpty()) {
            return false;
        }
        if (diskTrust == DiskTrust.RESTORED
                && best.getMembershipsList().stream()
                        .allMatch(membership -> Quorums.hasQuorum(
                                membership.getVotersList(), node -> node == host.nodeId || subset.containsKey(node)))) {
            return true;
        }
        if (host.options.recoveryRules().hasEnoughAnswers(host.nodeId, best.getMembershipsList(), subset.keySet())
                || witnessAnswers.makeAnswersSufficient(best.getMembershipsList(), subset.keySet(), answers.keySet())) {
            return true;
        }
        if (!witnessAnswers.revealLaterStarts(best.getMembershipsList(), subset.keySet())) {
            return false;
        }
        for (RaftRecoveryReply answer : subset.values()) {
            RaftRevocation proof = answer.getRevocation();
            if (group.getRevocation().makesAnswersSufficient(proof, best.getMembershipsList(), subset.keySet())
                    && activateProof(proof)) {
                host.hitProbe(RaftProbe.RECOVERED_BESIDE_REVOKED_VOTER);
                group.getRevocation().saveProof(proof);
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code proof} holds. A peer's token is cancelled only if this replica has no other way to recover. */
    private boolean activateProof(RaftRevocation proof) {
        return proof.getShutdownToken() == 0
                || (!isResuming()
                        && !host.peers.isAlive(proof.getNode())
                        && host.tokens.cancelToken(proof.getShutdownToken()));
    }

    /**
     * The disk is current unless another start has counted since the token was written. One that resumed has used the
     * token. One with a new incarnation is known in every quorum of this membership, and an answer would have shown it.
     */
    private void resumeIfProved() {
        RaftMembership membership = group.getLog().memberships.getLatest();
        RaftRecoveryReply best = findBest(answers.values());
        boolean hasLatestMembership = MembershipHistory.haveSameMembers(getLatestMembership(best), membership);
        if (getDiskStatus() == DiskStatus.DISK_STATUS_TOKEN_USED || (isResumingCoordinator() && !hasLatestMembership)) {
            startNewIncarnation();
        } else if (isBlockedByLog()) {
            if (answers.values().stream().anyMatch(RaftRecoveryReply::getHasServed)) {
                // A resuming replica ignores the leader, which must rebuild it.
                startNewIncarnation();
            }
        } else if (hasGrantedToken()
                && hasLatestMembership
                && witnessAnswers.revealLaterStarts(best.getMembershipsList(), answers.keySet())
                && membership.getVotersList().contains(host.nodeId)
                && Quorums.hasQuorum(
                        membership.getVotersList(),
                        node -> node == host.nodeId
                                || answers.getOrDefault(node, RaftRecoveryReply.getDefaultInstance())
                                        .getKnowsStarts())) {
            host.hitProbe(RaftProbe.RESUMED_BY_TOKEN);
            group.getHardState().shutdownToken = 0;
            answers.clear();
            requestId = 0;
            reportedCommit = RaftAppliedState.getDefaultInstance();
            acceptFloor(describeOwnLog());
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

    /** Returns the most up-to-date log among {@code replies} and this replica's own. One that lacks a committed branch holds no later committed entry. */
    private RaftRecoveryReply findBest(Collection<RaftRecoveryReply> replies) {
        RaftRecoveryReply best = describeOwnLog();
        for (RaftRecoveryReply reply : replies) {
            if (!group.getDivergence().mayBeSameHistory(reply.getBranchesList())) {
                continue;
            }
            int order = getPosition(reply).compareTo(getPosition(best));
            // Of two equal logs, the one with fewer memberships knows that the newest is committed.
            if (order > 0 || (order == 0 && reply.getMembershipsCount() < best.getMembershipsCount())) {
                best = reply;
            }
        }
        return best;
    }

    private RaftRecoveryReply describeOwnLog() {
        LogPosition position = group.getLog().getLastPosition();
        return RaftRecoveryReply.newBuilder()
                .setLastIndex(position.index())
                .setLastTerm(position.term())
                .addAllBranches(group.getLog().branches.getLatest())
                .addAllMemberships(group.getLog().memberships.getActive(group.getHardState().commitIndex))
                .build();
    }

    private DiskStatus getDiskStatus() {
        return isComplete() ? DiskStatus.DISK_STATUS_RECOVERED : host.tokens.getStatus(storedToken);
    }

    /** It gives up a token that cannot help, because only a follower learns the addresses of new coordinators. */
    private boolean isResumingCoordinator() {
        return isResuming() && CoordinatorTokens.isCoordinatorToken(storedToken);
    }

    private boolean hasGrantedToken() {
        return getDiskStatus() == DiskStatus.DISK_STATUS_TOKEN_GRANTED;
    }

    private static RaftMembership getLatestMembership(RaftRecoveryReply reply) {
        int count = reply.getMembershipsCount();
        return count == 0 ? RaftMembership.getDefaultInstance() : reply.getMemberships(count - 1);
    }

    private boolean reachesFloor(LogPosition position) {
        return position.isAtLeast(getPosition(floor)) && reachesReportedCommit(position);
    }

    private boolean reachesReportedCommit(LogPosition position) {
        return position.isAtLeast(getPosition(reportedCommit));
    }

    private RaftAppliedState getKnownCommit() {
        RaftAppliedState ownCommit = group.getLog().describeEntry(group.getHardState().commitIndex);
        return reachesReportedCommit(getPosition(ownCommit)) ? ownCommit : reportedCommit;
    }

    private boolean hasEmptyDisk(int node) {
        Long requestTimeMs = emptyDiskRequestTimesMs.get(node);
        return node == host.nodeId
                ? !group.getHardState().initialized
                : requestTimeMs != null && host.getNowMs() - requestTimeMs <= MAX_REQUEST_AGE_MS;
    }

    private Set<Integer> getPresumedVoters() {
        Set<Integer> voters = getKnownVoters();
        return voters.isEmpty() ? new TreeSet<>(group.getHardState().contacts) : voters;
    }

    private Set<Integer> getKnownVoters() {
        Set<Integer> voters = getLoggedVoters();
        voters.addAll(host.soleVoter.listPossibleVoters(getLatestMembership(findBest(answers.values()))));
        return voters;
    }

    private Set<Integer> getLoggedVoters() {
        Set<Integer> voters = new TreeSet<>(getKnownCommit().getMembership().getVotersList());
        findBest(answers.values())
                .getMembershipsList()
                .forEach(membership -> voters.addAll(membership.getVotersList()));
        return voters;
    }

    static LogPosition getPosition(RaftRecoveryReply reply) {
        return new LogPosition(reply.getLastTerm(), reply.getLastIndex());
    }

    private static LogPosition getPosition(RaftAppliedState entry) {
        return new LogPosition(entry.getTerm(), entry.getIndex());
    }

    private enum Phase {
        /** Asking, but with the incarnation that wrote the shutdown token. */
        RESUMING,
        ASKING,
        CATCHING_UP,
        COMPLETE
    }
}
