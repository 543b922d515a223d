package io.shardfence.raft.recovery;

import static io.shardfence.raft.recovery.RecoveryAnswers.getLatestMembership;
import static io.shardfence.raft.recovery.RecoveryAnswers.getPosition;

import io.shardfence.protocol.wire.RaftRecoveryReply;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.DiskTrust;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.LeadershipIds;
import io.shardfence.raft.log.LogPosition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells an operator why a {@link Recovery} waits, and whether {@code recover --trust-disks} would end it. It changes no state. */
final class RecoveryDiagnosis {
    private final Recovery recovery;
    private final RecoveryAnswers answers;
    private final RecoveryGroup group;
    private final HostContext host;

    RecoveryDiagnosis(Recovery recovery, RecoveryAnswers answers, RecoveryGroup group, HostContext host) {
        this.recovery = recovery;
        this.answers = answers;
        this.group = group;
        this.host = host;
    }

    /** Collects the evidence from which an operator is told why this replica waits. */
    WaitingReplica describeWait() {
        WaitingReplica.Builder waiting = WaitingReplica.newBuilder()
                .setGroup(group.getId())
                .setRequestId(recovery.getRequestId())
                .setOutdatedDisk(recovery.getDiskTrust() == DiskTrust.OUTDATED && !recovery.hasEnoughAnswers())
                .addAllMissingNodes(getMissingNodes())
                .setCatchingUp(recovery.isTrustDeferred() || (recovery.hasEnoughAnswers() && group.getLeader() != 0));
        Map<Integer, RaftRecoveryReply> disks = new TreeMap<>(answers.replies);
        disks.put(
                host.nodeId,
                answers.describeOwnLog().toBuilder()
                        .setDiskStatus(recovery.getDiskStatus())
                        .build());
        disks.keySet().removeIf(answers::hasEmptyDisk);
        disks.forEach((node, disk) -> waiting.addDisksBuilder()
                .setNode(node)
                .setLastIndex(disk.getLastIndex())
                .setLastTerm(LeadershipIds.getTerm(disk.getLastTerm()))
                .setStatus(disk.getDiskStatus()));
        List<Integer> voters = List.copyOf(answers.getPresumedVoters());
        for (int node : voters) {
            if (answers.hasEmptyDisk(node)) {
                waiting.addEmptyNodes(node);
            } else if (!host.peers.isAlive(node)) {
                waiting.addSilentNodes(node);
            }
        }
        waiting.addAllSilentNodes(listMissingWitnesses());
        if (group.getLeader() == 0 && waiting.getMissingNodesCount() == 0) {
            // The replica cannot use these answers.
            answers.replies.entrySet().stream()
                    .filter(answer -> group.getDivergence()
                            .isUndecidable(answer.getValue().getBranchesList()))
                    .forEach(answer -> waiting.addMissingNodes(answer.getKey()));
        }
        waiting.addAllDivergedNodes(group.getConflicts().listDivergedNodes(answers.replies))
                .setLacksSource(recovery.lacksSource() && !answers.replies.isEmpty())
                .setBlockedByKeptLog(recovery.isBlockedByKeptLog() && !recovery.hasEnoughAnswers())
                .setRebuildSource(group.getConflicts().findRebuildSource(answers.replies));
        describeKeptStores(waiting);
        if (!recovery.hasEnoughAnswers()) {
            RaftRecoveryReply best = answers.findBest();
            waiting.addAllMissingCommitWitnesses(answers.witnesses.listMissingWitnesses(best.getMembershipsList()));
            LogPosition witnessed = answers.witnesses.getHighestPosition();
            waiting.setUnreachedWitnessIndex(getPosition(best).isAtLeast(witnessed) ? 0 : witnessed.index());
        }
        return waiting.setTrustResumes(group.getLeader() == 0 && canTrustDisk()).build();
    }

    /**
     * Returns whether the live voters that can follow one log are a quorum, and that log has every entry that damaged stores
     * call committed.
     */
    boolean canTrustDisk() {
        boolean needsRebuild = group.getConflicts().findRebuildSource(answers.replies) != 0;
        return !recovery.isComplete()
                && (needsRebuild
                        || !(recovery.lacksSource()
                                || group.getDivergence()
                                        .isUndecidable(
                                                answers.findBestLiveAnswer().getBranchesList())))
                && answers.findBestLiveAnswer().getMembershipsCount() > 0
                && answers.hasLiveQuorumWithout(
                        needsRebuild ? List.of() : group.getConflicts().listDivergedNodes(answers.replies))
                && describeKeptStores(WaitingReplica.newBuilder()).getUnreachedCommitIndex() == 0;
    }

    /** Returns the voters and witnesses that have not answered, or else the peers that hold the entries that this replica lacks. */
    List<Integer> getMissingNodes() {
        if (recovery.hasEnoughAnswers()) {
            LogPosition ownPosition = group.getLog().getLastPosition();
            return answers.replies.entrySet().stream()
                    .filter(answer -> !ownPosition.isAtLeast(getPosition(answer.getValue())))
                    .map(Map.Entry::getKey)
                    .toList();
        }
        Set<Integer> nodes = answers.getPresumedVoters();
        nodes.addAll(host.lostNodes.listRequiredPeers(
                getLatestMembership(answers.findBest()), group.getHardState().contacts));
        nodes.remove(host.nodeId);
        nodes.removeAll(answers.replies.keySet());
        nodes.addAll(listMissingWitnesses());
        return List.copyOf(nodes);
    }

    private List<Integer> listMissingWitnesses() {
        return recovery.hasEnoughAnswers()
                ? List.of()
                : host.soleVoter.listMissingWitnesses(getLatestMembership(answers.findBest()));
    }

    private WaitingReplica.Builder describeKeptStores(WaitingReplica.Builder waiting) {
        group.getKeptCommits()
                .describeStores(waiting, getPosition(answers.findBestLiveAnswer()), answers::hasEmptyDisk);
        return waiting;
    }
}
