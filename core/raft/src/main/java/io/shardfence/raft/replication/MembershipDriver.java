package io.shardfence.raft.replication;

import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.raft.Quorums;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the membership toward the target voters. Each entry changes at most one voter, after the last has committed. */
final class MembershipDriver {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipDriver.class);

    /** A leader that is being replaced hands over once it has had no link with a remaining member for this long. */
    private static final long UNLINKED_TIMEOUT_MS = 5_000;

    private final Leader leader;
    private final ReplicationGroup group;
    private final HostContext host;

    MembershipDriver(Leader leader, ReplicationGroup group, HostContext host) {
        this.leader = leader;
        this.group = group;
        this.host = host;
    }

    /** Returns whether another tick is needed. */
    boolean onTick() {
        MembershipTarget target = group.getTarget();
        if (target.voters().isEmpty()) {
            return false;
        }
        if (mayProposeChange()) {
            replaceWitnesses();
        }
        if (group.hasTargetMembers() || group.isMembershipPaused()) {
            return false;
        }
        if (mayProposeChange()) {
            RaftMembership latest = group.getLog().memberships.getLatest();
            if (target.isInEffect(latest)) {
                repeatMembership();
            } else if (!target.isSupersededBy(latest)) {
                proposeNextChange(group.getVoters(), target.voters());
            }
        }
        return true;
    }

    /**
     * Returns whether the next membership may be appended. Before this term's first commit it may not, because it could
     * compete with an uncommitted change of an earlier leader.
     */
    private boolean mayProposeChange() {
        return group.isLeader()
                && group.isMembershipCommitted()
                && !group.isTransferring()
                && group.getVoters().contains(host.nodeId);
    }

    /** Replaces the commit witnesses if needed. That copies no data, so it also runs while the target is paused. */
    private void replaceWitnesses() {
        RaftMembership latest = group.getLog().memberships.getLatest();
        List<Integer> witnesses = leader.witnesses.selectWitnesses();
        if (witnesses != null && !witnesses.equals(latest.getCommitWitnessesList())) {
            LOG.debug("group {} changes to commit witnesses {} in term {}", group.getId(), witnesses, group.getTerm());
            leader.appendMembership(latest.toBuilder().clearCommitWitnesses().addAllCommitWitnesses(witnesses));
        }
    }

    /**
     * Appends the final membership a second time. A commit index is not durable, but this entry is, and it proves after
     * any restart that the last change has committed. So no recovery waits for a removed voter, which may delete its
     * replica from then on.
     *
     * <p>The entry also records the target's version, so that a pause binds a later leader that has only an older
     * target.
     */
    private void repeatMembership() {
        if (Quorums.hasQuorum(group.getVoters(), leader::hasAppliedMembership)) {
            RaftMembership latest = group.getLog().memberships.getLatest();
            leader.appendMembership(RaftMembership.newBuilder()
                    .addAllVoters(latest.getVotersList())
                    .addAllLearners(latest.getLearnersList())
                    .addAllCommitWitnesses(latest.getCommitWitnessesList())
                    .setTargetVersion(Math.max(group.getTarget().version(), latest.getTargetVersion())));
        }
    }

    private void proposeNextChange(List<Integer> voters, List<Integer> targets) {
        List<Integer> learners = subtractNodes(targets, voters).stream()
                .filter(host.soleVoter::allowsLearner)
                .toList();
        List<Integer> presentLearners = group.getLog().memberships.getLatest().getLearnersList();
        if (!new TreeSet<>(learners).equals(new TreeSet<>(presentLearners))) {
            proposeMembership(voters, learners);
            return;
        }
        boolean hasSurplusVoter = voters.size() > new TreeSet<>(targets).size();
        if (hasSurplusVoter && removeVoter(voters, targets, learners)) {
            return;
        }
        if (!targets.contains(host.nodeId)
                && targets.stream().anyMatch(node -> leader.probes.measureUnlinkedMs(node) >= UNLINKED_TIMEOUT_MS)
                && handOverLeadership(targets)) {
            return;
        }
        if (!group.getTarget().paused()) {
            promoteLearner(voters, learners, subtractNodes(voters, targets));
        } else if (!hasSurplusVoter) {
            repeatMembership();
        }
    }

    private void promoteLearner(List<Integer> voters, List<Integer> learners, List<Integer> leavingVoters) {
        learners.stream()
                .filter(learner -> host.soleVoter.allowsPromotion(voters, learner))
                .filter(leader::hasAppliedMembership)
                .filter(learner -> group.getApplier().allowsPromotion(learner, leavingVoters))
                .findFirst()
                .filter(leader.witnesses::prepareForPromotion)
                .ifPresent(learner -> {
                    host.hitProbe(RaftProbe.LEARNER_PROMOTED);
                    List<Integer> newVoters = new ArrayList<>(voters);
                    newVoters.add(learner);
                    proposeMembership(newVoters, subtractNodes(learners, List.of(learner)));
                });
    }

    /** Removes an unresponsive voter first. The leader never removes itself: it hands over, and its successor does. */
    private boolean removeVoter(List<Integer> voters, List<Integer> targets, List<Integer> learners) {
        List<Integer> surplus = new ArrayList<>(subtractNodes(voters, targets));
        surplus.sort(Comparator.comparing(leader::isResponsive));
        for (int voter : surplus) {
            List<Integer> remaining = subtractNodes(voters, List.of(voter));
            if (voter != host.nodeId && Quorums.hasQuorum(remaining, leader::hasCompleteState)) {
                host.hitProbe(RaftProbe.VOTER_REMOVED);
                proposeMembership(remaining, learners);
                return true;
            }
        }
        return surplus.contains(host.nodeId) && handOverLeadership(targets);
    }

    private boolean handOverLeadership(List<Integer> targets) {
        return leader.transfer.mayStartAutomatically() && leader.transfer.startToBestVoter(targets::contains);
    }

    private void proposeMembership(List<Integer> voters, List<Integer> learners) {
        RaftMembership latest = group.getLog().memberships.getLatest();
        if (host.soleVoter.needsAnnouncement(latest, voters)) {
            leader.appendMembership(latest.toBuilder()
                    .clearNextVoters()
                    .addAllNextVoters(voters)
                    .setTargetVersion(group.getTarget().version())
                    .setChanged(true));
            return;
        }
        LOG.info(
                "group {} changes to voters {} and learners {} in term {}",
                group.getId(),
                voters,
                learners,
                group.getTerm());
        leader.appendMembership(RaftMembership.newBuilder()
                .addAllVoters(voters)
                .addAllLearners(learners)
                .addAllCommitWitnesses(latest.getCommitWitnessesList())
                .setTargetVersion(group.getTarget().version())
                .setChanged(true));
    }

    private static List<Integer> subtractNodes(List<Integer> nodes, List<Integer> excluded) {
        return nodes.stream()
                .filter(node -> !excluded.contains(node))
                .distinct()
                .toList();
    }
}
