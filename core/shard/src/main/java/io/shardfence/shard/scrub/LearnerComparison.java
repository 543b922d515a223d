package io.shardfence.shard.scrub;

import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.ShardState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A shard leader's rule that a learner replaces a working voter only after a {@link CopyComparison} or a pass of the scrub has found it equal to that voter.
 * The voter that leaves may have a row that the learner's source lacked. See journal/decisions/learner-comparison.md. */
final class LearnerComparison {
    /** A live member that has been unusable for this long counts as absent, so that one which cannot keep up can be replaced. */
    private static final long ABSENCE_TIMEOUT_MS = 10_000;

    private final ShardState state;
    private final Replica replica;
    private final CopyComparison comparison;
    private final LongSupplier clockMs;
    /** The learners that are ready for their promotion, and that the latest pass does not include. */
    private final Set<Integer> waitingLearners = new TreeSet<>();

    private final Map<Integer, Long> unusableSinceMsByNode = new TreeMap<>();
    private List<Integer> lastLeavingVoters = List.of();

    LearnerComparison(ShardState state, Replica replica, CopyComparison comparison, LongSupplier clockMs) {
        this.comparison = comparison;
        this.state = state;
        this.replica = replica;
        this.clockMs = clockMs;
    }

    /** A repair is not delayed: it removes no replica that could be compared, and the shard lacks redundancy meanwhile. */
    boolean allowsPromotion(int learner, List<Integer> leavingVoters) {
        List<Integer> presentVoters = selectPresentNodes(replica.getVoters());
        if (!state.isInitialized() || presentVoters.size() < 2 || !presentVoters.containsAll(leavingVoters)) {
            return true;
        }
        ScrubProgress progress = state.getScrub();
        if (!progress.getLearnersList().contains(learner)
                && comparison.includesNodes(Stream.concat(Stream.of(learner), leavingVoters.stream())
                        .toList())) {
            waitingLearners.remove(learner);
            return !comparison.isRunning() && progress.getDisputesCount() == 0 && !comparison.isUncomparedCopy(learner);
        }
        if (!progress.getLearnersList().contains(learner)) {
            lastLeavingVoters = leavingVoters;
            waitingLearners.add(learner);
            return false;
        }
        return !progress.hasCursor() && progress.getDisputesCount() == 0;
    }

    /** Returns whether a pass should begin for the waiting learners. It never restarts that of another learner. */
    boolean needsPass() {
        waitingLearners.removeIf(
                node -> !isLearner(node) || state.getScrub().getLearnersList().contains(node));
        return !waitingLearners.isEmpty()
                && !comparison.isRunning()
                && state.getScrub().getDisputesCount() == 0
                && listRunningLearners().isEmpty();
    }

    /** Returns the nodes that a {@link CopyComparison} must have in order to replace the pass of {@link #needsPass}. */
    List<Integer> listWaitingNodes() {
        return needsPass()
                ? Stream.of(
                                waitingLearners,
                                lastLeavingVoters,
                                comparison.getNodes().stream()
                                        .filter(this::isLearner)
                                        .toList())
                        .flatMap(Collection::stream)
                        .filter(this::isPresentMember)
                        .toList()
                : List.of();
    }

    /** The learners that still wait ask again at the next tick. */
    void onComparisonBegun() {
        waitingLearners.clear();
    }

    boolean isPresentMember(int node) {
        return replica.getMembers().contains(node)
                && !selectPresentNodes(List.of(node)).isEmpty();
    }

    /** Returns the learners of a pass that begins now. Without those of the last pass, two learners could take turns for ever. */
    List<Integer> listNextLearners() {
        List<Integer> comparedLearners = selectPresentNodes(state.getScrub().getLearnersList().stream()
                .filter(this::isLearner)
                .toList());
        return Stream.of(waitingLearners, listRunningLearners(), comparedLearners)
                .flatMap(Collection::stream)
                .distinct()
                .toList();
    }

    /** Returns whether the next step of a pass is for a learner, and so has the participants of {@link #listParticipants}. */
    boolean isActive() {
        return needsPass() || !listRunningLearners().isEmpty();
    }

    /** Returns the present voters and the learners of the running pass, or no node if a step must wait. */
    List<Integer> listParticipants() {
        List<Integer> voters = selectPresentNodes(replica.getVoters());
        List<Integer> learners = listRunningLearners();
        return voters.size() < 2 || !selectPresentNodes(learners).equals(learners)
                ? List.of()
                : Stream.concat(voters.stream(), learners.stream()).toList();
    }

    /** Runs only on the leader. */
    void onTick() {
        if (replica.getMembers().size() == replica.getVoters().size() && !comparison.isRunning()) {
            unusableSinceMsByNode.clear();
            return;
        }
        for (MemberHealth member : replica.describeMembers()) {
            if (member.getState() == ReplicaState.REPLICA_STATE_USABLE) {
                unusableSinceMsByNode.remove(member.getNode());
            } else {
                unusableSinceMsByNode.putIfAbsent(member.getNode(), clockMs.getAsLong());
            }
        }
    }

    void resign() {
        waitingLearners.clear();
        unusableSinceMsByNode.clear();
    }

    private List<Integer> listRunningLearners() {
        ScrubProgress progress = state.getScrub();
        return progress.hasCursor() && progress.getLearnersCount() > 0
                ? progress.getLearnersList().stream().filter(this::isLearner).toList()
                : List.of();
    }

    private boolean isLearner(int node) {
        return replica.getMembers().contains(node) && !replica.getVoters().contains(node);
    }

    private List<Integer> selectPresentNodes(List<Integer> nodes) {
        long nowMs = clockMs.getAsLong();
        return nodes.stream()
                .filter(node -> replica.isAlive(node)
                        && nowMs - unusableSinceMsByNode.getOrDefault(node, nowMs) < ABSENCE_TIMEOUT_MS)
                .toList();
    }
}
