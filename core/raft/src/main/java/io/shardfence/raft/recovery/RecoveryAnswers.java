package io.shardfence.raft.recovery;

import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftRecoveryReply;
import io.shardfence.protocol.wire.RaftRecoveryRequest;
import io.shardfence.raft.Quorums;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.LogPosition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the peers and the commit witnesses have told a recovering replica, and what follows from that about the group's log and voters. */
final class RecoveryAnswers {
    /** A recovering peer repeats its request more often than this. */
    private static final long MAX_REQUEST_AGE_MS = 3 * Recovery.MAX_RETRY_INTERVAL_MS;

    /** The latest reply of each peer to the present request. */
    final Map<Integer, RaftRecoveryReply> replies = new TreeMap<>();

    final WitnessAnswers witnesses;

    private final RecoveryGroup group;
    private final HostContext host;

    /** When each peer last asked from an empty disk. Such a peer knows no members, so it sends no heartbeats. */
    private final Map<Integer, Long> emptyDiskRequestTimesMs = new TreeMap<>();

    /**
     * The last entry that any answer called committed. Removed voters keep or lose their disks without ever catching up,
     * so a majority of a former membership may agree on an outdated log. This refutes them.
     */
    private RaftAppliedState reportedCommit = RaftAppliedState.getDefaultInstance();

    RecoveryAnswers(RecoveryGroup group, HostContext host) {
        this.group = group;
        this.host = host;
        witnesses = new WitnessAnswers(host);
    }

    void addReply(int peer, RaftRecoveryReply reply) {
        replies.put(peer, reply);
        group.getKeptCommits().onReply(reply);
        discardForeignCommit();
        if (isBindingCommit(reply.getCommitted())
                && !getPosition(reportedCommit).isAtLeast(getPosition(reply.getCommitted()))) {
            reportedCommit = reply.getCommitted();
        }
    }

    void recordRequest(int peer, RaftRecoveryRequest request) {
        if (request.getEmptyDisk()) {
            emptyDiskRequestTimesMs.put(peer, host.getNowMs());
        } else {
            emptyDiskRequestTimesMs.remove(peer);
        }
    }

    void clearReportedCommit() {
        reportedCommit = RaftAppliedState.getDefaultInstance();
    }

    /** Returns the most up-to-date log among all replies and this replica's own. */
    RaftRecoveryReply findBest() {
        return findBest(replies.values());
    }

    /** Returns the most up-to-date log among {@code candidates} and this replica's own. One that lacks a committed branch holds no later committed entry. */
    RaftRecoveryReply findBest(Collection<RaftRecoveryReply> candidates) {
        RaftRecoveryReply best = describeOwnLog();
        for (RaftRecoveryReply reply : candidates) {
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

    RaftRecoveryReply findBestLiveAnswer() {
        return findBest(replies.entrySet().stream()
                .filter(answer -> host.peers.isAlive(answer.getKey()))
                .map(Map.Entry::getValue)
                .toList());
    }

    RaftRecoveryReply describeOwnLog() {
        LogPosition position = group.getLog().getLastPosition();
        return RaftRecoveryReply.newBuilder()
                .setLastIndex(position.index())
                .setLastTerm(position.term())
                .addAllBranches(group.getLog().branches.getLatest())
                .addAllMemberships(group.getLog().memberships.getActive(group.getHardState().commitIndex))
                .build();
    }

    /** The replica may have committed a branch since it was told of that entry. */
    void discardForeignCommit() {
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

    boolean reachesReportedCommit(LogPosition position) {
        return position.isAtLeast(getPosition(reportedCommit));
    }

    RaftAppliedState getKnownCommit() {
        RaftAppliedState ownCommit = group.getLog().describeEntry(group.getHardState().commitIndex);
        return reachesReportedCommit(getPosition(ownCommit)) ? ownCommit : reportedCommit;
    }

    boolean hasEmptyDisk(int node) {
        Long requestTimeMs = emptyDiskRequestTimesMs.get(node);
        return node == host.nodeId
                ? !group.getHardState().initialized
                : requestTimeMs != null && host.getNowMs() - requestTimeMs <= MAX_REQUEST_AGE_MS;
    }

    boolean hasLiveQuorumWithout(List<Integer> excludedNodes) {
        // A node that only may have become a voter is no part of the quorum that the logs require.
        Set<Integer> voters = getLoggedVoters();
        return Quorums.hasQuorum(
                voters.isEmpty() ? group.getHardState().contacts : List.copyOf(voters),
                node -> (hasEmptyDisk(node) || host.peers.isAlive(node)) && !excludedNodes.contains(node));
    }

    Set<Integer> getPresumedVoters() {
        Set<Integer> voters = getKnownVoters();
        return voters.isEmpty() ? new TreeSet<>(group.getHardState().contacts) : voters;
    }

    Set<Integer> getKnownVoters() {
        Set<Integer> voters = getLoggedVoters();
        voters.addAll(host.soleVoter.listPossibleVoters(getLatestMembership(findBest())));
        return voters;
    }

    private Set<Integer> getLoggedVoters() {
        Set<Integer> voters = new TreeSet<>(getKnownCommit().getMembership().getVotersList());
        findBest().getMembershipsList().forEach(membership -> voters.addAll(membership.getVotersList()));
        return voters;
    }

    static RaftMembership getLatestMembership(RaftRecoveryReply reply) {
        int count = reply.getMembershipsCount();
        return count == 0 ? RaftMembership.getDefaultInstance() : reply.getMemberships(count - 1);
    }

    static LogPosition getPosition(RaftRecoveryReply reply) {
        return new LogPosition(reply.getLastTerm(), reply.getLastIndex());
    }

    static LogPosition getPosition(RaftAppliedState entry) {
        return new LogPosition(entry.getTerm(), entry.getIndex());
    }
}
