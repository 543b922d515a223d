package io.shardfence.raft.log;

import io.shardfence.protocol.Branches;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftBranch;
import io.shardfence.protocol.wire.RaftLeadership;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link RaftBranch branches} of a log, including compacted ones. They are the only entries at which two logs can
 * diverge without the later one having the higher term. See journal/decisions/diverged-logs.md.
 */
public final class BranchHistory {
    private final List<RaftBranch> branches = new ArrayList<>();

    /** Returns whether a log with {@code branches} has other ones up to the index of {@code committed} than that entry. */
    public static boolean contradicts(List<RaftBranch> branches, RaftAppliedState committed) {
        List<RaftBranch> earlierBranches = branches.stream()
                .filter(branch -> branch.getIndex() <= committed.getIndex())
                .toList();
        return !Branches.mayContainAll(branches, committed.getBranchesList())
                || !Branches.mayContainAll(committed.getBranchesList(), earlierBranches);
    }

    /** Returns whether {@code committed} is an entry that the log of {@code leadership} lacks, as far as that shows. */
    public static boolean contradicts(RaftLeadership leadership, long leadershipId, RaftAppliedState committed) {
        return (committed.getIndex() >= leadership.getFirstIndex() && committed.getTerm() != leadershipId)
                || contradicts(leadership.getBranchesList(), committed);
    }

    /** Returns the newest branches up to {@code index}, which must be at least the applied index. */
    public List<RaftBranch> getThrough(long index) {
        int count = countThrough(index);
        return List.copyOf(branches.subList(Math.max(0, count - Limits.MAX_BRANCH_COUNT), count));
    }

    /** Returns the newest applied branches and all later ones, so that elections which commit nothing evict none. */
    public List<RaftBranch> getLatest() {
        return List.copyOf(branches);
    }

    /** Returns whether {@code others} has one of the branches after {@code index}. */
    public boolean sharesBranchAfter(long index, List<RaftBranch> others) {
        return branches.subList(countThrough(index), branches.size()).stream().anyMatch(others::contains);
    }

    /** Returns the index of the newest branch, or 0. */
    public long getLatestIndex() {
        return branches.isEmpty() ? 0 : branches.get(branches.size() - 1).getIndex();
    }

    void add(long index, long leadershipId) {
        branches.add(RaftBranch.newBuilder()
                .setIndex(index)
                .setLeadershipId(leadershipId)
                .build());
    }

    void reset(List<RaftBranch> newBranches) {
        branches.clear();
        branches.addAll(newBranches);
    }

    void removeAfter(long index) {
        branches.subList(countThrough(index), branches.size()).clear();
    }

    public void removeSuperseded(long appliedIndex) {
        branches.subList(0, Math.max(0, countThrough(appliedIndex) - Limits.MAX_BRANCH_COUNT))
                .clear();
    }

    private int countThrough(long index) {
        int count = branches.size();
        while (count > 0 && branches.get(count - 1).getIndex() > index) {
            count--;
        }
        return count;
    }
}
