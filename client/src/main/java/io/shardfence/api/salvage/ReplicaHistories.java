package io.shardfence.api.salvage;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.RaftBranch;
import io.shardfence.protocol.wire.SalvagePage;
import java.util.Collection;
import java.util.List;

/** Tells which replicas hold a history that their shard has lost, in a restore of volumes or through {@code recover --trust-disks}. */
record ReplicaHistories(Collection<SalvagePage> answers, int memberCount) {
    /** Returns whether one of two replicas has applied past a committed branch of the other without it. */
    static boolean haveDiverged(SalvagePage first, SalvagePage second) {
        return lacksBranch(first, second, first.getAppliedIndex())
                || lacksBranch(second, first, second.getAppliedIndex());
    }

    /** No replica supports a log that lacks its committed branches. If two lack each other's, only a majority decides. */
    boolean hasLost(SalvagePage answer) {
        return answers.stream()
                .anyMatch(other -> haveDiverged(answer, other)
                        && !hasAllBranches(answer, other)
                        && (hasAllBranches(other, answer) || isHeldByMajority(other)));
    }

    /** Returns whether the history of {@code answer} has won against every other. */
    boolean hasWon(SalvagePage answer) {
        return !hasLost(answer) && answers.stream().allMatch(other -> !haveDiverged(answer, other) || hasLost(other));
    }

    private boolean isHeldByMajority(SalvagePage history) {
        return answers.stream()
                        .filter(answer -> hasAllBranches(answer, history))
                        .count()
                > memberCount / 2;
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
