package io.shardfence.coordinator.query;

import io.shardfence.coordinator.placement.RebuildText;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.GroupProblem;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.Severity;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one Raft group can do now. A query asks about every group several times in one step, so the counts are computed once. */
final class GroupCondition {
    private final int group;
    private final List<MemberHealth> members;
    private final List<Integer> commitWitnesses;
    private final @Nullable String outage;
    private final @Nullable String refusal;
    private final int voterCount;
    private final boolean hasUnusableMember;
    private final int spareCount;

    GroupCondition(int group, List<MemberHealth> members, List<Integer> commitWitnesses, @Nullable String outage) {
        this(group, members, commitWitnesses, outage, null);
    }

    /** {@code outage} is why the group serves nothing, and {@code refusal} why it does not serve some of its rows. */
    GroupCondition(
            int group,
            List<MemberHealth> members,
            List<Integer> commitWitnesses,
            @Nullable String outage,
            @Nullable String refusal) {
        this.refusal = refusal;
        this.group = group;
        this.members = members;
        this.commitWitnesses = commitWitnesses;
        this.outage = outage;
        voterCount = countMembers(MemberHealth::getVoter);
        hasUnusableMember = countMembers(GroupCondition::isUsable) < members.size();
        spareCount = countSpareVoters();
    }

    int getGroup() {
        return group;
    }

    List<MemberHealth> getMembers() {
        return members;
    }

    List<Integer> getCommitWitnesses() {
        return commitWitnesses;
    }

    boolean isServing() {
        return outage == null;
    }

    boolean refusesRows() {
        return refusal != null;
    }

    boolean isAvailable() {
        return getSpareCount() >= 0;
    }

    int getUsableCount() {
        return isServing() ? countMembers(member -> member.getVoter() && isUsable(member)) : 0;
    }

    int getVoterCount() {
        return voterCount;
    }

    int getSpareCount() {
        return spareCount;
    }

    private int countMembers(Predicate<MemberHealth> predicate) {
        int count = 0;
        for (int index = 0; index < members.size(); index++) {
            count += predicate.test(members.get(index)) ? 1 : 0;
        }
        return count;
    }

    /** A member that is being rebuilt may complete a quorum, but is no spare, because it cannot lead. Nor is an
     * uncompared copy, because the loss of another replica could take the only right version of a row. */
    private int countSpareVoters() {
        int count = getUsableCount() - Groups.getQuorumSize(getVoterCount());
        if (count > 0) {
            count = Math.max(0, count - countMembers(GroupCondition::isUncomparedVoter));
        }
        if (count > 0
                && hasCutLink()
                && !listVoters().stream().allMatch(voter -> hasQuorumWithout(List.of(voter), listVoters()))) {
            return 0;
        }
        int rebuildingCount = countMembers(GroupCondition::isRebuildingVoter);
        return count < 0 && getUsableCount() > 0 ? Math.min(0, count + rebuildingCount) : count;
    }

    boolean hasUncomparedVoter() {
        return listVoters().size() > 1 && members.stream().anyMatch(GroupCondition::isUncomparedVoter);
    }

    boolean hasUnusableMember() {
        return hasUnusableMember;
    }

    /** Returns whether a usable voter does not hear another, so that they could not elect each other. */
    boolean hasCutLink() {
        return countMembers(member -> member.getSuspectedMembersCount() > 0
                        && listUnheardVoters(member).findAny().isPresent())
                > 0;
    }

    List<Integer> listVoters() {
        return members.stream()
                .filter(MemberHealth::getVoter)
                .map(MemberHealth::getNode)
                .toList();
    }

    /**
     * A restarted replica recovers from a majority that excludes itself, so the same count decides whether the group
     * goes on meanwhile and whether {@code stoppedNodes} can return. It must hold in each membership on the way to
     * {@code targetVoters}, because the leader may promote or remove a member while they are down.
     */
    boolean keepsQuorumWithout(Set<Integer> stoppedNodes, List<Integer> targetVoters) {
        List<Integer> voters = listVoters();
        List<Integer> union =
                Stream.concat(voters.stream(), targetVoters.stream()).distinct().toList();
        List<Integer> stoppedMembers =
                union.stream().filter(stoppedNodes::contains).toList();
        List<Integer> promoted = Stream.concat(voters.stream(), stoppedMembers.stream())
                .distinct()
                .toList();
        return isAvailable()
                && (stoppedMembers.isEmpty()
                        || Stream.of(voters, promoted, union, targetVoters)
                                .allMatch(nodes -> hasQuorumWithout(stoppedMembers, nodes)
                                        && stoppedMembers.stream()
                                                .allMatch(node -> canRecover(node, stoppedMembers, nodes))));
    }

    /** Returns whether all voters or one commit witness would be left, which a commit needs besides a quorum. */
    boolean keepsCommitWitnessWithout(Set<Integer> stoppedNodes, IntPredicate isReachable) {
        return commitWitnesses.isEmpty()
                || commitWitnesses.stream().anyMatch(node -> !stoppedNodes.contains(node) && isReachable.test(node))
                || members.stream().allMatch(member -> isUsable(member) && !stoppedNodes.contains(member.getNode()));
    }

    /** Returns whether the present members would go on without {@code stoppedNodes}. */
    boolean servesWithout(Set<Integer> stoppedNodes, IntPredicate isReachable) {
        return hasQuorumWithout(List.copyOf(stoppedNodes), listVoters())
                && keepsCommitWitnessWithout(stoppedNodes, isReachable);
    }

    GroupProblem describeProblem(IntFunction<String> nodeNames) {
        List<String> reasons = new ArrayList<>();
        if (!isAvailable()) {
            reasons.add(isServing() ? "too few replicas can acknowledge a write" : outage);
        } else if (refusal != null) {
            reasons.add(refusal);
        } else if (!hasUnusableMember() && !hasCutLink() && !hasUncomparedVoter()) {
            reasons.add(members.size() == 1 ? "it has only 1 replica" : "it has only " + members.size() + " replicas");
        }
        members.stream()
                .filter(member -> !isUsable(member))
                .forEach(member -> reasons.add(nodeNames.apply(member.getNode()) + " " + describeState(member)));
        members.stream()
                .filter(member -> hasUncomparedVoter() && isUncomparedVoter(member))
                .forEach(member -> reasons.add(nodeNames.apply(member.getNode())
                        + " has a new replica that has not been compared with a second one"));
        members.forEach(member -> listUnheardVoters(member)
                .forEach(other ->
                        reasons.add(nodeNames.apply(member.getNode()) + " does not hear " + nodeNames.apply(other))));
        Severity severity = !isAvailable()
                ? Severity.SEVERITY_UNAVAILABLE
                : getSpareCount() == 0 ? Severity.SEVERITY_NO_SPARE : Severity.SEVERITY_DEGRADED;
        return GroupProblem.newBuilder()
                .setGroup(Groups.formatName(group))
                .setSeverity(severity)
                .setRefusesRows(isAvailable() && refusesRows())
                .setReason(String.join("; ", reasons))
                .build();
    }

    private boolean hasQuorumWithout(List<Integer> stoppedNodes, List<Integer> futureVoters) {
        List<Integer> usable = listOtherUsableVoters(stoppedNodes, futureVoters);
        return usable.stream()
                .anyMatch(
                        candidate -> countLinkedVoters(candidate, usable) >= Groups.getQuorumSize(futureVoters.size()));
    }

    /** The links of an unusable {@code node} are not judged, because all voters suspect a node that is down. */
    private boolean canRecover(int node, List<Integer> stoppedNodes, List<Integer> futureVoters) {
        return members.stream().noneMatch(member -> member.getNode() == node && isUsable(member))
                || countLinkedVoters(node, listOtherUsableVoters(stoppedNodes, futureVoters))
                        >= Groups.getQuorumSize(futureVoters.size());
    }

    /** A node that is not yet a voter counts, because it is promoted only once it is usable. */
    private List<Integer> listOtherUsableVoters(List<Integer> stoppedNodes, List<Integer> futureVoters) {
        return futureVoters.stream()
                .filter(voter -> !stoppedNodes.contains(voter)
                        && members.stream()
                                .noneMatch(
                                        member -> member.getNode() == voter && member.getVoter() && !isUsable(member)))
                .toList();
    }

    private long countLinkedVoters(int node, List<Integer> voters) {
        return voters.stream()
                .filter(voter -> hearsVoter(node, voter) && hearsVoter(voter, node))
                .count();
    }

    private boolean hearsVoter(int node, int voter) {
        return members.stream()
                .noneMatch(member -> member.getNode() == node
                        && member.getSuspectedMembersList().contains(voter));
    }

    private Stream<Integer> listUnheardVoters(MemberHealth member) {
        return member.getVoter() && isUsable(member)
                ? member.getSuspectedMembersList().stream()
                        .filter(node -> members.stream()
                                .anyMatch(other -> other.getNode() == node && other.getVoter() && isUsable(other)))
                : Stream.empty();
    }

    /** Returns whether the member acknowledges writes while it receives a snapshot. */
    static boolean isRebuildingVoter(MemberHealth member) {
        return member.getVoter()
                && member.getAcknowledgesWrites()
                && member.getState() == ReplicaState.REPLICA_STATE_RECEIVING_SNAPSHOT;
    }

    private static boolean isUncomparedVoter(MemberHealth member) {
        return member.getVoter() && isUsable(member) && member.getCopiedFromNode() != 0;
    }

    private static boolean isUsable(MemberHealth member) {
        return member.getState() == ReplicaState.REPLICA_STATE_USABLE;
    }

    private static String describeState(MemberHealth member) {
        return switch (member.getState()) {
            case REPLICA_STATE_UNREACHABLE -> "is unreachable";
            case REPLICA_STATE_RECOVERING -> "is recovering";
            case REPLICA_STATE_RECEIVING_SNAPSHOT ->
                "is receiving a snapshot" + RebuildText.formatDetails(member.getRebuild());
            case REPLICA_STATE_LAGGING -> "lags behind";
            case REPLICA_STATE_DISK_FULL -> "has a nearly full disk";
            case REPLICA_STATE_DISK_HUNG -> "has a hung disk";
            case REPLICA_STATE_SHUTTING_DOWN -> "is shutting down";
            case REPLICA_STATE_USABLE, REPLICA_STATE_UNSPECIFIED, UNRECOGNIZED -> "is not yet reported on";
        };
    }
}
