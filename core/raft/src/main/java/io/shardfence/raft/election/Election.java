package io.shardfence.raft.election;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.RaftVoteReply;
import io.shardfence.protocol.wire.RaftVoteRequest;
import io.shardfence.protocol.wire.RaftWitnessReply;
import io.shardfence.protocol.wire.RaftWitnessRequest;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.Quorums;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.HardState;
import io.shardfence.raft.log.LeadershipIds;
import io.shardfence.raft.log.LogPosition;
import io.shardfence.raft.replication.Leader;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Pre-votes and votes. Its timer runs only while the group has no known leader. */
public final class Election {
    /**
     * The delay between the first campaigns of two voters that lost their leader together, not counting round trips.
     */
    private static final long STAGGER_MS = 20;
    /**
     * The same delay after a start. It is longer, so that the first voter wins even if its peers recover a little
     * later.
     */
    private static final long START_STAGGER_MS = 400;

    private static final long RETRY_MS = 60;
    private static final int MAX_BACKOFF_EXPONENT = 3;
    private static final int PRE_VOTES_PER_BACKOFF_STEP = 8;
    private static final int MAX_UNWITNESSED_PRE_VOTES = 8;
    private static final int LEARNER_DELAY_PRE_VOTES = 16;

    private final ElectionGroup group;
    private final HostContext host;
    private Scheduler.@Nullable Cancellable timer;
    private @Nullable Ballot preVotes;
    /** The open vote. It stays open during a later pre-vote, because its replies wait for the voters' disks. */
    private @Nullable Ballot votes;

    /** The last pre-vote that was refused because this replica still had a leader. */
    private @Nullable EarlyPreVote earlyPreVote;

    /** The consecutive pre-votes that a majority granted, and that failed for lack of a commit witness. */
    private int unwitnessedPreVoteCount;

    private boolean leaderLost;
    private int leaderlessTermCount;
    private int preVoteCount;
    /** The votes that wait for this disk. Meanwhile no campaign begins, because a new term would void them. */
    private int unsyncedVoteCount;

    public Election(ElectionGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    public void cancel() {
        closeBallots();
        cancelTimer();
        leaderlessTermCount = 0;
        unwitnessedPreVoteCount = 0;
        preVoteCount = 0;
    }

    public void closeBallots() {
        preVotes = null;
        votes = null;
    }

    public void onNewTerm() {
        leaderLost = false;
        closeBallots();
        leaderlessTermCount++;
        preVoteCount = 0;
        scheduleRetry();
    }

    public void onLeaderLost(int formerLeader) {
        leaderLost = true;
        if (formerLeader == host.nodeId) {
            scheduleRetry();
        } else {
            scheduleCampaign(getFailoverRank(formerLeader) * (STAGGER_MS + 2 * getRoundTripMs()));
            answerEarlyPreVote();
        }
    }

    /**
     * Answers again the pre-vote that was refused while this replica still had a leader. The peer noticed the leader's
     * failure first and its ballot is still open, so this saves {@link #STAGGER_MS}.
     */
    private void answerEarlyPreVote() {
        EarlyPreVote early = earlyPreVote;
        earlyPreVote = null;
        if (early != null && host.getNowMs() - early.timeMs() < STAGGER_MS) {
            onVoteRequest(early.peer(), early.term(), early.request());
        }
    }

    public void onRecovered() {
        if (group.getLeader() == 0) {
            scheduleCampaign(getRank(voter -> true) * (START_STAGGER_MS + 2 * getRoundTripMs()));
        }
    }

    public void onTimeoutNow() {
        if (canCampaign()) {
            startVote();
        }
    }

    public void discardVote(int node) {
        if (votes != null) {
            votes.grants().remove(node);
        }
    }

    public void onVoteRequest(int peer, long term, RaftVoteRequest request) {
        LogPosition position = new LogPosition(request.getLastTerm(), request.getLastIndex());
        if (request.getPreVote()) {
            onPreVoteRequest(peer, term, position, request);
        } else if (term == group.getTerm()
                && (group.getHardState().votedFor == HardState.NO_VOTE || group.getHardState().votedFor == peer)
                && mayVoteFor(position, request)) {
            // A reply that named a later incarnation would count beside the vote of a second process of this node.
            long incarnation = group.getIncarnation(host.nodeId);
            saveVote(
                    peer,
                    request.getBallotId(),
                    () -> sendReply(
                            peer,
                            request,
                            term == group.getTerm() && incarnation == group.getIncarnation(host.nodeId)));
        } else {
            sendReply(peer, request, false);
        }
    }

    public void onVoteReply(int peer, RaftVoteReply reply) {
        if (reply.getGranted()) {
            countGrant(peer, reply.getBallotId(), reply);
        }
    }

    /**
     * A witness grants every ballot, because the voters decide. It records the term, and tells of later incarnations. Its
     * start may have lost both, so it counts only if that start preceded the ballot, whose voters would then tell of them.
     */
    public void onWitnessReply(int witness, RaftWitnessReply reply) {
        if (preVotes != null && preVotes.id() == reply.getRequestId()) {
            preVotes.witnesses().add(witness);
            unwitnessedPreVoteCount = 0;
        } else if (votes != null
                && votes.id() == reply.getRequestId()
                && votes.witnessStartIds().getOrDefault(witness, 0L) == reply.getStartId()) {
            votes.witnesses().add(witness);
        }
        actOnWonBallot(reply.getRequestId());
    }

    public boolean lacksWitness() {
        return unwitnessedPreVoteCount >= MAX_UNWITNESSED_PRE_VOTES
                && Quorums.hasQuorum(group.getVoters(), host.peers::isAlive);
    }

    /** Tells an operator which commit witnesses this election waits for. It requires {@link #lacksWitness}. */
    public WaitingReplica describeWait() {
        List<Integer> silentVoters = group.getVoters().stream()
                .filter(voter -> !host.peers.isAlive(voter))
                .toList();
        return WaitingReplica.newBuilder()
                .setGroup(group.getId())
                .setLacksCommitWitness(true)
                .addAllMissingNodes(silentVoters)
                .addAllSilentNodes(silentVoters)
                .addAllMissingCommitWitnesses(group.getWitnessQuorum().listWitnesses())
                .setTrustResumes(true)
                .build();
    }

    public void waiveMissingWitnesses() {
        if (lacksWitness()) {
            group.getWitnessQuorum().waiveWitnesses(group.getWitnessQuorum().listWitnesses());
        }
    }

    private void onPreVoteRequest(int peer, long term, LogPosition position, RaftVoteRequest request) {
        Leader leader = group.getLeaderRole();
        if (leader != null) {
            leader.requestProbe(peer);
        } else if (peer == group.getLeader() && term >= group.getTerm()) {
            group.forgetLeader();
        } else if (group.getLeader() != 0) {
            earlyPreVote = new EarlyPreVote(peer, term, request, host.getNowMs());
        }
        boolean available = group.getLeader() == 0 && unsyncedVoteCount == 0;
        LogPosition ownPosition = group.getLog().getLastPosition();
        boolean betterCandidate =
                !position.isAtLeast(ownPosition) || (position.equals(ownPosition) && hasPriorityOver(peer));
        boolean granted = available && !betterCandidate && term >= group.getTerm() && mayVoteFor(position, request);
        sendReply(peer, request, granted);
        if (granted && (preVotes == null || peer < host.nodeId || !position.equals(ownPosition))) {
            // Of two simultaneous candidates exactly one yields, so that the vote is not split.
            preVotes = null;
            scheduleRetry();
        } else if (available
                && votes == null
                && betterCandidate
                && group.getVoters().contains(peer)) {
            // The peer has lost the leader too, and would vote for this replica.
            scheduleCampaign(0);
        }
    }

    /**
     * Returns whether this replica should lead rather than {@code peer}. That holds only for the first attempts after a
     * leader was lost, so that a replica that cannot win blocks nobody.
     */
    private boolean hasPriorityOver(int peer) {
        return leaderLost && preVoteCount < 2 && host.peers.hasShorterUptime(peer, host.nodeId) && canCampaign();
    }

    private boolean mayVoteFor(LogPosition position, RaftVoteRequest request) {
        return position.isAtLeast(group.getLog().getLastPosition())
                && group.getRecovery().mayVoteFor(position)
                && group.getDivergence().isSameHistory(request.getBranchesList())
                && !group.getDivergence().isConfirmed();
    }

    /**
     * A learner campaigns as a last resort, and without its own vote. If the leader lost its disk, a learner may hold the
     * only log that reaches the recovery floor of the voters.
     */
    private boolean canCampaign() {
        return group.getRecovery().isComplete()
                && (group.getVoters().contains(host.nodeId) || preVoteCount >= LEARNER_DELAY_PRE_VOTES)
                && unsyncedVoteCount == 0
                && !group.getSnapshotReceiver().isReplacingLog()
                && !group.getDivergence().isConfirmed()
                && !host.declinesLeadership();
    }

    private void onTimeout() {
        preVoteCount++;
        if (preVotes != null) {
            unwitnessedPreVoteCount = hasMajority(preVotes) ? unwitnessedPreVoteCount + 1 : 0;
        }
        scheduleRetry();
        if (canCampaign()) {
            preVotes = openBallot(true);
            countGrant(host.nodeId, preVotes.id(), RaftVoteReply.getDefaultInstance());
        }
    }

    private void startVote() {
        group.enterTerm(group.getTerm() + 1);
        // The requests do not wait for the disk, but the own vote counts only when it is durable.
        Ballot ballot = openBallot(false);
        votes = ballot;
        saveVote(
                host.nodeId,
                ballot.id(),
                () -> countGrant(
                        host.nodeId, ballot.id(), createReply(host.nodeId).build()));
    }

    private void saveVote(int candidate, long ballotId, Runnable onDurable) {
        group.getDivergence().recordVote(LeadershipIds.createId(group.getTerm(), (int) ballotId));
        group.getHardState().votedFor = candidate;
        unsyncedVoteCount++;
        group.saveState(() -> {
            unsyncedVoteCount--;
            if (group.getLeader() == 0) {
                scheduleRetry();
            }
            onDurable.run();
        });
    }

    private Ballot openBallot(boolean preVote) {
        Ballot ballot =
                new Ballot(host.environment.random().nextLong(), new TreeMap<>(), new TreeMap<>(), new TreeSet<>());
        Set<Integer> witnesses = group.getWitnessQuorum().listWitnesses();
        witnesses.forEach(node -> ballot.witnessStartIds().put(node, host.witnessStartIds.getOrDefault(node, 0L)));
        group.getWitnessQuorum()
                .sendRequest(
                        witnesses,
                        RaftWitnessRequest.newBuilder()
                                .setRequestId(ballot.id())
                                .setImposesTerm(!preVote));
        LogPosition position = group.getLog().getLastPosition();
        RaftVoteRequest request = RaftVoteRequest.newBuilder()
                .setBallotId(ballot.id())
                .setPreVote(preVote)
                .setLastIndex(position.index())
                .setLastTerm(position.term())
                .addAllBranches(group.getLog().branches.getLatest())
                .build();
        for (int voter : group.getVoters()) {
            if (voter != host.nodeId) {
                group.send(voter, Lane.CONTROL, group.createMessage().setVoteRequest(request));
            }
        }
        return ballot;
    }

    private void countGrant(int node, long ballotId, RaftVoteReply reply) {
        Ballot ballot = preVotes != null && preVotes.id() == ballotId ? preVotes : votes;
        if (ballot != null && ballot.id() == ballotId) {
            ballot.grants().put(node, reply);
            actOnWonBallot(ballotId);
        }
    }

    private void actOnWonBallot(long ballotId) {
        if (isWon(preVotes, ballotId)) {
            startVote();
        } else if (votes != null && isWon(votes, ballotId)) {
            group.becomeLeader(
                    LeadershipIds.createId(group.getTerm(), (int) ballotId),
                    votes.grants().values().stream().anyMatch(RaftVoteReply::getNeedsBranch),
                    votes.grants().values().stream().anyMatch(RaftVoteReply::getMayBeRolledBack));
        }
    }

    private boolean isWon(@Nullable Ballot ballot, long ballotId) {
        return ballot != null
                && ballot.id() == ballotId
                && hasMajority(ballot)
                && group.getWitnessQuorum().isSatisfied(ballot.grants()::containsKey, ballot.witnesses()::contains);
    }

    private boolean hasMajority(Ballot ballot) {
        return ballot.grants().containsKey(host.nodeId)
                && Quorums.hasQuorum(group.getVoters(), ballot.grants()::containsKey);
    }

    private void sendReply(int peer, RaftVoteRequest request, boolean granted) {
        RaftVoteReply.Builder reply =
                createReply(peer).setBallotId(request.getBallotId()).setGranted(granted);
        group.send(peer, Lane.CONTROL, group.createMessageWithIncarnations().setVoteReply(reply));
    }

    private RaftVoteReply.Builder createReply(int candidate) {
        return RaftVoteReply.newBuilder()
                .setNeedsBranch(group.getDivergence().needsBranch(candidate))
                .setMayBeRolledBack(group.getHardState().rollbackTerm != 0);
    }

    /** Returns this replica's index in the order of campaigns. A process that has just restarted follows the others. */
    private long getFailoverRank(int formerLeader) {
        long warmerCount = group.getVoters().stream()
                .filter(voter -> voter != formerLeader
                        && host.peers.isAlive(voter)
                        && host.peers.hasShorterUptime(host.nodeId, voter))
                .count();
        return warmerCount
                + getRank(voter -> voter != formerLeader
                        && !host.peers.hasShorterUptime(voter, host.nodeId)
                        && !host.peers.hasShorterUptime(host.nodeId, voter));
    }

    /** Returns the number of live voters that match {@code filter} and precede this one. */
    private long getRank(Predicate<Integer> filter) {
        return group.getVoters().stream()
                .sorted(Comparator.comparing(voter -> voter != group.getTarget().preferredLeader()))
                .takeWhile(voter -> voter != host.nodeId)
                .filter(filter.and(host.peers::isAlive))
                .count();
    }

    private long getRoundTripMs() {
        return host.peers.getMaxRoundTripMs(group.getVoters());
    }

    private void scheduleRetry() {
        int exponent = Math.max(0, leaderlessTermCount - 1) + preVoteCount / PRE_VOTES_PER_BACKOFF_STEP;
        long delayMs = (RETRY_MS << Math.min(exponent, MAX_BACKOFF_EXPONENT)) + 2 * getRoundTripMs();
        scheduleCampaign(delayMs + host.environment.random().nextLong(delayMs));
    }

    private void scheduleCampaign(long delayMs) {
        cancelTimer();
        timer = host.scheduler.schedule(delayMs, this::onTimeout);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private record EarlyPreVote(int peer, long term, RaftVoteRequest request, long timeMs) {}

    /** {@code grants} has the reply of each elector. {@code witnessStartIds} were known when it opened. */
    private record Ballot(
            long id, Map<Integer, RaftVoteReply> grants, Map<Integer, Long> witnessStartIds, Set<Integer> witnesses) {}
}
