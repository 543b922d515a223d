package io.shardfence.raft.lost;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ContinuationOrder;
import io.shardfence.protocol.wire.DataLoss;
import io.shardfence.protocol.wire.LostGroup;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.SurvivingReplica;
import io.shardfence.protocol.wire.SurvivingWitness;
import io.shardfence.raft.Quorums;
import io.shardfence.raft.log.LogPosition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How one group goes on without the lost nodes, and what it loses. It is a pure function of a survey, so that concurrent and
 * repeated requests decide alike. See lost_nodes.pml.
 *
 * @param replicas by node
 * @param witnesses by node: every record of this group, also those of former commit witnesses
 */
record GroupPlan(
        SurveyResult survey,
        int group,
        Map<Integer, SurvivingReplica> replicas,
        Map<Integer, SurvivingWitness> witnesses) {
    /** The lost nodes may have reached terms of which no survivor knows. */
    private static final long TERM_MARGIN = 1_000;

    enum Action {
        /** The group has a leader, and keeps it. */
        NONE,
        /** The survivors are electing a leader. */
        WAIT,
        /** The survivors are a quorum, but wait for lost replicas or commit witnesses. */
        STOP_WAITING,
        /** The survivors are no quorum, so they become the only voters. */
        REPLACE_VOTERS,
        IMPOSSIBLE
    }

    /** Returns whether the group still has a lost member or commit witness. A repair can end that while the request runs. */
    boolean isAffected() {
        return Stream.concat(
                        listMembers().stream(),
                        replicas.values().stream()
                                .flatMap(replica -> replica.getMembership().getCommitWitnessesList().stream()))
                .anyMatch(survey.lostNodes()::contains);
    }

    Action selectAction() {
        if (findSource().isEmpty()) {
            return Action.IMPOSSIBLE;
        } else if (replicas.keySet().stream().noneMatch(this::isElectable)) {
            return Action.REPLACE_VOTERS;
        } else if (lacksWitness(getSource().getMembership())) {
            return Action.STOP_WAITING;
        } else if (replicas.values().stream().anyMatch(SurvivingReplica::getIsServing)) {
            return Action.NONE;
        }
        return replicas.values().stream().anyMatch(SurvivingReplica::getCanTrustDisk)
                ? Action.STOP_WAITING
                : Action.WAIT;
    }

    boolean isUnfinished() {
        return selectAction() != Action.NONE && selectAction() != Action.IMPOSSIBLE;
    }

    /** Returns whether the order would give the source the voters that it already has. */
    boolean repeatsVoters() {
        return selectAction() == Action.REPLACE_VOTERS
                && new TreeSet<>(getSource().getMembership().getVotersList()).equals(new TreeSet<>(listNewVoters()));
    }

    /** Returns the members without whose answer nothing may be decided: one of them may have later entries, or a quorum. */
    List<Integer> listRequiredSilentNodes() {
        return selectAction() == Action.NONE
                ? List.of()
                : listMembers().stream().filter(survey::isSilent).toList();
    }

    /** Returns the latest map version that a replica has applied. */
    long getMapVersion() {
        return replicas.values().stream()
                .mapToLong(SurvivingReplica::getMapVersion)
                .max()
                .orElse(0);
    }

    /** Returns whether the shard has a leader, which waits for the coordinators to tell it its chunks. */
    boolean doubtsOwnership() {
        return replicas.values().stream().anyMatch(replica -> replica.getIsServing() && replica.getDoubtsOwnership());
    }

    /** A repaired shard may be between two leaders, so without one every replica counts. */
    List<String> listIncompleteRanges() {
        boolean hasLeader = replicas.values().stream().anyMatch(SurvivingReplica::getIsServing);
        return replicas.values().stream()
                .filter(replica -> replica.getIsServing() || !hasLeader)
                .flatMap(replica -> Positions.formatRanges(replica.getIncompletePositionsList()).stream())
                .distinct()
                .toList();
    }

    /** Returns the orders by their receiver. {@code doubtId} must be random, and not 0. */
    Map<Integer, ContinuationOrder> createOrders(long doubtId) {
        Map<Integer, ContinuationOrder> orders = new TreeMap<>();
        Action action = selectAction();
        if (action == Action.REPLACE_VOTERS) {
            long maxTerm = LongStream.concat(
                            replicas.values().stream().mapToLong(SurvivingReplica::getTerm),
                            witnesses.values().stream().mapToLong(SurvivingWitness::getTerm))
                    .max()
                    .orElseThrow();
            orders.put(
                    findSource().orElseThrow(),
                    ContinuationOrder.newBuilder()
                            .setReplica(getSource())
                            .addAllVoters(listNewVoters())
                            .setTerm(maxTerm + TERM_MARGIN)
                            .setCommand(
                                    group == Groups.COORDINATOR
                                            ? ByteString.EMPTY
                                            : ShardEntry.newBuilder()
                                                    .setDoubtOwnership(doubtId)
                                                    .build()
                                                    .toByteString())
                            .build());
        } else if (action == Action.STOP_WAITING) {
            replicas.forEach((node, replica) -> orders.put(
                    node, ContinuationOrder.newBuilder().setReplica(replica).build()));
        }
        return orders;
    }

    /** Returns nothing if the group needs no order. All of {@link #listRequiredSilentNodes} must be parked. */
    Optional<LostGroup> describeLoss() {
        Action action = selectAction();
        if (action == Action.NONE || action == Action.WAIT) {
            return Optional.empty();
        }
        LostGroup.Builder loss = LostGroup.newBuilder().setGroup(Groups.formatName(group));
        List<Integer> parkedNodes = listRequiredSilentNodes();
        if (!parkedNodes.isEmpty()) {
            return Optional.of(loss.addAllSurvivors(survey.getNames(parkedNodes))
                    .setDataLoss(DataLoss.DATA_LOSS_POSSIBLE)
                    .setReason(
                            "a node with the marker of a volume snapshot reports its log only after the coordinators have gone on")
                    .build());
        }
        if (action == Action.IMPOSSIBLE) {
            return Optional.of(loss.setDataLoss(DataLoss.DATA_LOSS_TOTAL)
                    .setReason("no replica with a whole state survives")
                    .build());
        }
        loss.addAllSurvivors(survey.getNames(listNewVoters()));
        assessLoss(loss, action);
        return Optional.of(loss.build());
    }

    private void assessLoss(LostGroup.Builder loss, Action action) {
        SurvivingReplica source = getSource();
        String logEnd = "the best surviving log ends at entry " + source.getLastIndex();
        Optional<LogPosition> witnessed = witnesses.values().stream()
                .map(witness -> new LogPosition(witness.getEntryTerm(), witness.getEntryIndex()))
                .max(Comparator.naturalOrder())
                .filter(position -> !getPosition(source).isAtLeast(position));
        if (action == Action.STOP_WAITING) {
            // A replica that is being rebuilt has the best log, and the election takes that.
            witnessed = witnessed.filter(position -> replicas.values().stream()
                    .noneMatch(replica -> getPosition(replica).isAtLeast(position)));
        }
        if (witnessed.isPresent()) {
            loss.setDataLoss(DataLoss.DATA_LOSS_CERTAIN)
                    .setReason(logEnd + ", but a commit witness has recorded entry "
                            + witnessed.orElseThrow().index() + "; later ones may be lost too");
        } else if (action == Action.STOP_WAITING) {
            assessQuorum(loss);
        } else if (!source.getHasGap() && areCommitsWitnessed()) {
            loss.setDataLoss(
                            source.getIsRecovered()
                                    ? DataLoss.DATA_LOSS_NONE
                                    : DataLoss.DATA_LOSS_NONE_IF_DISKS_ARE_CURRENT)
                    .setReason(logEnd + ", and neither commit witness has recorded a later one");
        } else {
            loss.setDataLoss(DataLoss.DATA_LOSS_POSSIBLE)
                    .setReason(logEnd + ", and the lost nodes may have acknowledged later ones");
        }
    }

    /** Every entry was acknowledged by a majority, of which one voter survives. */
    private void assessQuorum(LostGroup.Builder loss) {
        List<Integer> voters = getSource().getMembership().getVotersList();
        List<Integer> survivors = voters.stream().filter(replicas::containsKey).toList();
        if (!Quorums.hasQuorum(
                voters,
                node -> survivors.contains(node)
                        && Objects.requireNonNull(replicas.get(node)).getHasState())) {
            loss.setDataLoss(DataLoss.DATA_LOSS_POSSIBLE)
                    .setReason("most of its voters are lost, empty or being rebuilt");
        } else if (Quorums.hasQuorum(
                voters,
                node -> survivors.contains(node)
                        && Objects.requireNonNull(replicas.get(node)).getIsRecovered())) {
            loss.setDataLoss(DataLoss.DATA_LOSS_NONE).setReason("a majority of its voters has run throughout");
        } else {
            loss.setDataLoss(DataLoss.DATA_LOSS_NONE_IF_DISKS_ARE_CURRENT)
                    .setReason("a majority of its voters survives, but has restarted");
        }
    }

    /** The model's rulesOutLoss. Every commit needs all voters or one witness, but a removed voter need not know of its removal. */
    private boolean areCommitsWitnessed() {
        RaftMembership membership = getSource().getMembership();
        if (membership.getCommitWitnessesCount() == 0 || !survey.isTopologyCurrent()) {
            return false;
        }
        ShardInfo shard = survey.topology().getShards(group);
        return !Topologies.isChangingReplicas(shard)
                && new TreeSet<>(shard.getReplicasList()).equals(new TreeSet<>(membership.getVotersList()))
                && membership.getVotersList().contains(findSource().orElseThrow())
                && membership.getCommitWitnessesList().stream()
                        .allMatch(node -> witnesses
                                .getOrDefault(node, SurvivingWitness.getDefaultInstance())
                                .getIsCurrent());
    }

    /** The model's findElection. A replica counts if it has recovered, or if an order to stop waiting would complete its recovery. */
    private boolean isElectable(int candidate) {
        SurvivingReplica own = Objects.requireNonNull(replicas.get(candidate));
        return Quorums.hasQuorum(own.getMembership().getVotersList(), node -> {
            SurvivingReplica voter = replicas.get(node);
            return voter != null
                    && (voter.getIsRecovered() || voter.getCanTrustDisk())
                    && getPosition(own).isAtLeast(getPosition(voter));
        });
    }

    private boolean lacksWitness(RaftMembership membership) {
        return membership.getCommitWitnessesCount() > 0
                && survey.lostNodes().containsAll(membership.getCommitWitnessesList())
                && membership.getVotersList().stream().anyMatch(survey.lostNodes()::contains);
    }

    /** Returns the node with the best log among those that have a state. Of equal logs it prefers one without a gap. */
    private Optional<Integer> findSource() {
        return replicas.entrySet().stream()
                .filter(entry -> entry.getValue().getHasState())
                .max(Map.Entry.comparingByValue(
                        Comparator.comparing(GroupPlan::getPosition).thenComparing(replica -> !replica.getHasGap())))
                .map(Map.Entry::getKey);
    }

    private SurvivingReplica getSource() {
        return Objects.requireNonNull(replicas.get(findSource().orElseThrow()));
    }

    /** A replica without a state rejoins as a learner, because it may have diverged from the source. */
    private List<Integer> listNewVoters() {
        int source = findSource().orElseThrow();
        List<Integer> voters = getSource().getMembership().getVotersList();
        return replicas.entrySet().stream()
                .filter(entry -> entry.getKey() == source
                        || (entry.getValue().getHasState()
                                && voters.contains(entry.getKey())
                                && !needsLostNodes(entry.getValue())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Such a replica recovers by the outdated voters of its own log, so it could never vote for the source. It rejoins as a learner too. */
    private boolean needsLostNodes(SurvivingReplica replica) {
        return !replica.getIsRecovered()
                && !replica.getCanTrustDisk()
                && !Quorums.hasQuorum(
                        replica.getMembership().getVotersList(),
                        node -> !survey.lostNodes().contains(node));
    }

    /** Returns every node that the topology or a surviving log names as a member. */
    private Set<Integer> listMembers() {
        Set<Integer> members = new TreeSet<>(
                group == Groups.COORDINATOR
                        ? Topologies.listCoordinators(survey.topology())
                        : survey.topology().getShards(group).getReplicasList());
        for (SurvivingReplica replica : replicas.values()) {
            members.addAll(replica.getMembership().getVotersList());
            members.addAll(replica.getMembership().getLearnersList());
        }
        return members;
    }

    private static LogPosition getPosition(SurvivingReplica replica) {
        return new LogPosition(replica.getLastTerm(), replica.getLastIndex());
    }
}
