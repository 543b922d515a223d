package io.shardfence.shard.scrub;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaComparison;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ScrubStep;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.Extent;
import io.shardfence.shard.state.ShardState;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A shard leader's choice of the replicas and the steps of a {@link ReplicaComparison}. It proves a new replica equal to one that it
 * is no copy of, with two scans. It cannot tell which replica is wrong, so a pass of the scrub takes over after any difference.
 * See journal/decisions/copy-comparison.md.
 */
final class CopyComparison {
    /** The size of a step, in steps of a pass. */
    private static final int MAX_STEP_MULTIPLIER = 32;

    private static final int MAX_EXTENT_COUNT = 1_024;

    private final ShardState state;
    private final Replica replica;
    private final long passStepBytes;
    /** The members that have reported their rows as an uncompared copy since {@link #lastResultIndex}. */
    private final Set<Integer> requestingNodes = new TreeSet<>();

    private long lastResultIndex;
    private int stepMultiplier = MAX_STEP_MULTIPLIER;

    CopyComparison(ShardState state, Replica replica, long passStepBytes) {
        this.state = state;
        this.replica = replica;
        this.passStepBytes = passStepBytes;
    }

    void onRequest(int node, long appliedIndex) {
        if (appliedIndex >= lastResultIndex && !isRunning()) {
            requestingNodes.add(node);
        }
    }

    /** The entry that was just applied may have answered the earlier requests. The other members repeat theirs. */
    void onResultApplied() {
        lastResultIndex = replica.getAppliedIndex();
        requestingNodes.clear();
    }

    boolean isRunning() {
        return state.getScrub().getComparison().hasCursor();
    }

    List<Integer> getNodes() {
        return state.getScrub().getComparison().getNodesList();
    }

    /** Returns whether the latest comparison has all {@code nodes}, and none of them has been copied again since its end. */
    boolean includesNodes(List<Integer> nodes) {
        return getNodes().containsAll(nodes) && nodes.stream().noneMatch(requestingNodes::contains);
    }

    boolean isUncomparedCopy(int node) {
        return replica.describeMembers().stream()
                .anyMatch(member -> member.getNode() == node && member.getCopiedFromNode() != 0);
    }

    /** Returns the voters that wait for a comparison or a pass, if no dispute or requested pass comes first. */
    List<Integer> listWaitingVoters() {
        return requestingNodes.isEmpty() || !canBegin()
                ? List.of()
                : requestingNodes.stream().filter(replica.getVoters()::contains).toList();
    }

    /**
     * Returns the nodes of a comparison that begins now, or none if only a pass can compare {@code requiredNodes}. It adds one voter
     * if these are all copies of the same replica.
     */
    List<Integer> selectNodes(Collection<Integer> requiredNodes) {
        if (requiredNodes.isEmpty() || !canBegin()) {
            return List.of();
        }
        List<MemberHealth> members = replica.describeMembers();
        Set<Integer> nodes = new TreeSet<>(requiredNodes);
        List<Integer> origins = members.stream()
                .filter(member -> nodes.contains(member.getNode()))
                .map(CopyComparison::getOriginNode)
                .distinct()
                .toList();
        if (origins.size() > 1) {
            return List.copyOf(nodes);
        }
        return members.stream()
                .filter(member -> member.getVoter()
                        && member.getState() == ReplicaState.REPLICA_STATE_USABLE
                        && !origins.contains(getOriginNode(member)))
                // The leader's disk also serves the shard's reads.
                .min(Comparator.comparing(member -> member.getNode() == replica.getLeader()))
                .filter(member -> nodes.add(member.getNode()))
                .map(member -> List.copyOf(nodes))
                .orElse(List.of());
    }

    /** Returns the next step of the running comparison. It takes each owned chunk to be of the mean size. */
    ScrubStep.Builder createStep() {
        RowCursor from = state.getScrub().getComparison().getCursor();
        ScrubStep.Builder step =
                ScrubStep.newBuilder().setComparesRange(true).setFrom(from).addAllNodes(getNodes());
        ChunkSpace space = state.getSpace();
        long ownedChunkCount = state.getOwnership().getOwnedExtents(0, Integer.MAX_VALUE).stream()
                .mapToLong(extent -> extent.end() - extent.start())
                .sum();
        long remainingChunkCount =
                Math.max(1, ownedChunkCount * stepMultiplier * passStepBytes / Math.max(1, state.getByteCount()));
        int extentCount = 0;
        for (Extent extent :
                state.getOwnership().getOwnedExtents(space.getChunk(from.getPosition()), Integer.MAX_VALUE)) {
            remainingChunkCount = ++extentCount > MAX_EXTENT_COUNT ? 0 : remainingChunkCount;
            if (remainingChunkCount < extent.end() - extent.start()) {
                int endChunk = extent.start() + (int) remainingChunkCount;
                return step.setEnd(RowCursor.newBuilder().setPosition(space.getFirstPosition(endChunk)));
            }
            remainingChunkCount -= extent.end() - extent.start();
        }
        return step;
    }

    void onStepAgreed() {
        stepMultiplier = Math.min(MAX_STEP_MULTIPLIER, Math.max(1, 2 * stepMultiplier));
    }

    /** The pacer may be too slow for a step of this size. */
    void onStepAbandoned() {
        stepMultiplier /= 2;
    }

    /** Returns true once after the smallest step has timed out. Only a pass can end a step within a chunk. */
    boolean takeTimeout() {
        boolean isTimedOut = stepMultiplier == 0;
        stepMultiplier = isTimedOut ? MAX_STEP_MULTIPLIER : stepMultiplier;
        return isTimedOut;
    }

    void resign() {
        requestingNodes.clear();
    }

    /** A requested pass may be the answer to a comparison that has failed. */
    private boolean canBegin() {
        ScrubProgress progress = state.getScrub();
        return !isRunning() && !progress.getRequested() && progress.getDisputesCount() == 0;
    }

    private static int getOriginNode(MemberHealth member) {
        return member.getCopiedFromNode() == 0 ? member.getNode() : member.getCopiedFromNode();
    }
}
