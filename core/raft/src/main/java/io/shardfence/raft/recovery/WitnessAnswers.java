package io.shardfence.raft.recovery;

import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftWitnessReply;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.context.Stopwatch;
import io.shardfence.raft.log.LogPosition;
import io.shardfence.raft.replication.WitnessQuorum;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the commit witnesses have answered to one request of a {@link Recovery}. */
final class WitnessAnswers {
    /** How long a recovery waits for the answers that it needs only if two disks are wrong. */
    private static final long TIMEOUT_MS = 5_000;

    private final HostContext host;

    /** The first position of each witness. Under load a later one could stay ahead of every answer of a voter. */
    private final Map<Integer, LogPosition> positions = new TreeMap<>();

    private final Stopwatch wait = new Stopwatch();

    WitnessAnswers(HostContext host) {
        this.host = host;
    }

    void clear() {
        positions.clear();
        wait.reset();
    }

    void add(int witness, RaftWitnessReply reply) {
        if (!hasPosition(witness)) {
            positions.put(witness, new LogPosition(reply.getEntryTerm(), reply.getEntryIndex()));
        }
    }

    /** Returns a position that a majority of the voters has held, and that may have been acknowledged. */
    LogPosition getHighestPosition() {
        return positions.values().stream().max(LogPosition::compareTo).orElse(LogPosition.EMPTY);
    }

    Set<Integer> listMissingWitnesses(List<RaftMembership> memberships) {
        Set<Integer> witnesses = WitnessQuorum.listWitnesses(memberships);
        witnesses.removeAll(positions.keySet());
        return witnesses;
    }

    /** Returns whether {@code floor} reaches every witness's position, and no further witness is worth waiting for. */
    boolean allowsFloor(LogPosition floor, List<RaftMembership> memberships) {
        return floor.isAtLeast(getHighestPosition())
                && (listMissingWitnesses(memberships).isEmpty() || hasTimedOut());
    }

    /**
     * Returns whether {@code answeredNodes} suffice, if all witnesses of a membership count as one absent voter. They replace
     * none of {@code heardNodes} that is alive: beside two wrong disks only that voter may know of the last commits.
     */
    boolean makeAnswersSufficient(
            List<RaftMembership> memberships, Set<Integer> answeredNodes, Set<Integer> heardNodes) {
        for (RaftMembership membership : memberships) {
            Set<Integer> nodes = new TreeSet<>(answeredNodes);
            if (membership.getCommitWitnessesCount() > 0
                    && membership.getVotersCount() >= WitnessQuorum.MIN_VOTER_COUNT
                    && membership.getCommitWitnessesList().stream().allMatch(this::hasPosition)) {
                membership.getVotersList().stream()
                        .filter(voter -> voter != host.nodeId && !answeredNodes.contains(voter))
                        .filter(voter -> !host.peers.isAlive(voter) || (!heardNodes.contains(voter) && hasTimedOut()))
                        .findFirst()
                        .ifPresent(nodes::add);
            }
            if (!host.options.recoveryRules().hasEnoughAnswers(host.nodeId, List.of(membership), nodes)) {
                return false;
            }
        }
        return !memberships.isEmpty();
    }

    /**
     * Returns whether the answers would have shown a start that recovered through the witnesses. Such a start is unknown to
     * one voter, so neither a revocation nor a shutdown token rules it out.
     */
    boolean revealLaterStarts(List<RaftMembership> memberships, Set<Integer> answeredNodes) {
        return memberships.stream()
                .allMatch(membership -> membership.getCommitWitnessesCount() == 0
                        || membership.getCommitWitnessesList().stream().anyMatch(this::hasPosition)
                        || membership.getVotersList().stream()
                                .allMatch(voter -> voter == host.nodeId || answeredNodes.contains(voter)));
    }

    private boolean hasTimedOut() {
        return wait.measureMs(host.getNowMs()) >= TIMEOUT_MS;
    }

    private boolean hasPosition(int witness) {
        return positions.getOrDefault(witness, LogPosition.EMPTY).index() > 0;
    }
}
