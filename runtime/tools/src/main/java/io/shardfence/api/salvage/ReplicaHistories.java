package io.shardfence.api.salvage;

import io.shardfence.protocol.Branches;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.RaftBranch;
import io.shardfence.protocol.wire.SalvagePage;
import java.util.Collection;
import java.util.List;

/** Tells which replicas hold a history that their shard has lost, in a restore of volumes or through {@code recover --trust-disks}. */
record ReplicaHistories(Collection<SalvagePage> answers, int memberCount) {
    /** Returns whether the branches or the leadership ids of two replicas show that no log holds both their states. */
    static boolean haveDiverged(SalvagePage first, SalvagePage second) {
        return contradicts(first, second) || contradicts(second, first);
    }

    /** Returns whether a majority holds another history, or one that is too far ahead to tell. No lesser evidence proves which one has answered clients last. */
    boolean hasLost(SalvagePage answer) {
        return answers.stream()
                        .filter(other -> haveDiverged(answer, other) || isUndecidable(other, answer))
                        .count()
                > memberCount / 2;
    }

    /** Returns whether an election would prefer another history: for its committed branches, or else for its term. */
    boolean hasProbablyLost(SalvagePage answer) {
        return answers.stream()
                .anyMatch(other -> haveDiverged(answer, other)
                        && !hasLost(other)
                        && hasAllBranches(other, answer)
                        && (!hasAllBranches(answer, other)
                                || other.getAppliedLeadershipId() > answer.getAppliedLeadershipId()));
    }

    /** Returns whether the history of {@code answer} has won against every other. */
    boolean hasWon(SalvagePage answer) {
        return !hasLost(answer)
                && answers.stream()
                        .allMatch(other ->
                                !(haveDiverged(answer, other) || isUndecidable(answer, other)) || hasLost(other));
    }

    private static boolean isUndecidable(SalvagePage later, SalvagePage earlier) {
        return Branches.isUndecidable(later.getBranchesList(), earlier.getBranchesList());
    }

    private static boolean contradicts(SalvagePage answer, SalvagePage other) {
        return lacksBranch(answer, other, answer.getAppliedIndex())
                || (answer.getAppliedIndex() >= other.getAppliedIndex()
                        && answer.getAppliedLeadershipId() != 0
                        && answer.getAppliedLeadershipId() < other.getAppliedLeadershipId());
    }

    private static boolean hasAllBranches(SalvagePage answer, SalvagePage other) {
        return !lacksBranch(answer, other, Long.MAX_VALUE);
    }

    private static boolean lacksBranch(SalvagePage answer, SalvagePage other, long maxIndex) {
        List<RaftBranch> branches = answer.getBranchesList();
        long minIndex =
                branches.size() == Limits.MAX_BRANCH_COUNT ? branches.get(0).getIndex() : 0;
        return other.getBranchesList().stream()
                .anyMatch(branch ->
                        branch.getIndex() >= minIndex && branch.getIndex() <= maxIndex && !branches.contains(branch));
    }
}
