package io.shardfence.raft.recovery;

import static io.shardfence.raft.recovery.RecoveryAnswers.getLatestMembership;
import static io.shardfence.raft.recovery.RecoveryAnswers.getPosition;

import io.shardfence.protocol.Branches;
import io.shardfence.protocol.wire.DiskStatus;
import io.shardfence.protocol.wire.RaftRecoveryReply;
import io.shardfence.protocol.wire.RaftRevocation;
import io.shardfence.raft.DiskTrust;
import io.shardfence.raft.Quorums;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The safety rule of a {@link Recovery}: which sets of answers must include every entry that this replica may have
 * acknowledged before it started. The most up-to-date log of such a set is the <i>floor</i>, which the replica's log must reach.
 */
final class FloorSelector {
    private final Recovery recovery;
    private final RecoveryAnswers answers;
    private final RecoveryGroup group;
    private final HostContext host;

    /**
     * Whether the answers would suffice for an empty disk, but one may be from an old disk that lacks entries of the
     * kept log.
     */
    private boolean isBlockedByKeptLog;

    FloorSelector(Recovery recovery, RecoveryAnswers answers, RecoveryGroup group, HostContext host) {
        this.recovery = recovery;
        this.answers = answers;
        this.group = group;
        this.host = host;
    }

    /** Returns the floor, or null if no set of answers suffices yet. Any sufficient set is safe, so this takes the one with the lowest floor. */
    @Nullable
    RaftRecoveryReply selectFloor() {
        answers.discardForeignCommit();
        isBlockedByKeptLog = false;
        if (recovery.isBlockedByLog()) {
            return null;
        }
        List<Map.Entry<Integer, RaftRecoveryReply>> sorted = new ArrayList<>(answers.replies.entrySet());
        sorted.sort(Comparator.comparing(answer -> getPosition(answer.getValue())));
        Map<Integer, RaftRecoveryReply> subset = new TreeMap<>();
        for (int count = 0; count <= sorted.size(); count++) {
            if (count > 0) {
                subset.put(sorted.get(count - 1).getKey(), sorted.get(count - 1).getValue());
            }
            RaftRecoveryReply best = answers.findBest(subset.values());
            if (answers.reachesReportedCommit(getPosition(best))
                    && group.getKeptCommits().reachesOwnCommit(getPosition(best))
                    && !isAmbiguous(best)
                    && (recovery.getDiskTrust() == DiskTrust.RESTORED
                            || host.soleVoter.allowsRecovery(
                                    getLatestMembership(best), best.getLastIndex() <= 1, subset.keySet()))
                    && host.lostNodes.allowsRecovery(
                            getLatestMembership(best), group.getHardState().contacts, subset.keySet())
                    && areSufficient(subset, best)
                    && isAllowedByWitnesses(subset, best)) {
                isBlockedByKeptLog = !coversKeptLog(subset, best);
                if (!isBlockedByKeptLog) {
                    return best;
                }
            }
        }
        return null;
    }

    boolean isBlockedByKeptLog() {
        return isBlockedByKeptLog;
    }

    /**
     * Returns whether the commit witnesses allow {@code best} as the floor. They would reveal a second wrong disk, so
     * they are not needed if the peers that have completed their own recoveries suffice.
     */
    private boolean isAllowedByWitnesses(Map<Integer, RaftRecoveryReply> subset, RaftRecoveryReply best) {
        Set<Integer> recoveredPeers = new TreeSet<>();
        subset.forEach((node, answer) -> {
            if (answer.getDiskStatus() == DiskStatus.DISK_STATUS_RECOVERED) {
                recoveredPeers.add(node);
            }
        });
        return recovery.getDiskTrust() == DiskTrust.RESTORED
                || host.options.recoveryRules().hasEnoughAnswers(host.nodeId, best.getMembershipsList(), recoveredPeers)
                || answers.witnesses.allowsFloor(getPosition(best), best.getMembershipsList());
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

    /**
     * Returns whether {@code best} may be of a diverged log, in which case the replica waits until a leader has
     * decided. An empty disk cannot tell which of two logs it has supported, and no disk can tell whether it has
     * supported an undecidable one.
     */
    private boolean isAmbiguous(RaftRecoveryReply best) {
        return group.getDivergence().isUndecidable(best.getBranchesList())
                || (!group.getHardState().initialized
                        && answers.replies.values().stream()
                                .map(answer -> answer.getCommitted().getBranchesList())
                                .filter(group.getDivergence()::mayBeSameHistory)
                                .anyMatch(committed -> !Branches.containsAll(best.getBranchesList(), committed)));
    }

    /**
     * Returns whether the answers in {@code subset} suffice. If that rests on a peer's revocation proof, it also saves
     * the proof, which that peer may need for its own recovery.
     */
    private boolean areSufficient(Map<Integer, RaftRecoveryReply> subset, RaftRecoveryReply best) {
        if (recovery.getDiskTrust() == DiskTrust.OUTDATED && subset.isEmpty()) {
            return false;
        }
        if (recovery.getDiskTrust() == DiskTrust.RESTORED
                && best.getMembershipsList().stream()
                        .allMatch(membership -> Quorums.hasQuorum(
                                membership.getVotersList(), node -> node == host.nodeId || subset.containsKey(node)))) {
            return true;
        }
        if (host.options.recoveryRules().hasEnoughAnswers(host.nodeId, best.getMembershipsList(), subset.keySet())
                || answers.witnesses.makeAnswersSufficient(
                        best.getMembershipsList(), subset.keySet(), answers.replies.keySet())) {
            return true;
        }
        if (!answers.witnesses.revealLaterStarts(best.getMembershipsList(), subset.keySet())) {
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
                || (!recovery.isResuming()
                        && !host.peers.isAlive(proof.getNode())
                        && host.tokens.cancelToken(proof.getShutdownToken()));
    }
}
