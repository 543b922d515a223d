package io.shardfence.shard.state;

import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ShardEntry;
import java.nio.ByteBuffer;

/**
 * The node whose replica held these rows when the last clean pass of the scrub, or its last comparison as a new replica, began. It is the one record that differs
 * between replicas. A snapshot carries it, so replicas that were rebuilt from one another since then have the same origin.
 * A replica stores the ids of other nodes negated, so that a node which gets its own rows back knows that they are a copy.
 */
public final class ReplicaOrigin {
    private final ShardState state;
    private final InheritedCopies inheritedCopies;
    /** {@link ShardState#getCommitCount} after the previous entry. */
    private long commitCount;
    /** 0 until the first entry is applied. */
    private int node;
    /** The origin if the running pass ends clean. */
    private int nextNode;
    /** The node that has held these rows since the first step of the running {@code ReplicaComparison}, and takes part in it, or 0. */
    private int comparedNode;

    public ReplicaOrigin(ShardState state) {
        this.state = state;
        inheritedCopies = new InheritedCopies(state);
        commitCount = state.getCommitCount();
        byte[] stored = state.store.get(StoreKeys.ORIGIN);
        if (stored != null) {
            ByteBuffer buffer = ByteBuffer.wrap(stored);
            node = buffer.getInt();
            nextNode = buffer.getInt();
            comparedNode = buffer.hasRemaining() ? buffer.getInt() : 0;
            inheritedCopies.decodeRecord(buffer);
            if (tracksInheritedCopies() && getCopiedFromNode() != 0 && inheritedCopies.hasForeignWriter()) {
                inheritedCopies.addStagedCopies(getNode());
                saveNodes(node, nextNode);
            } else if (nextNode > 0 && nextNode != state.env.nodeId()) {
                saveNodes(node, nextNode);
            }
        }
    }

    public int getNode() {
        return Math.abs(node);
    }

    /** Returns the origin if these rows were copied from another replica and have not equalled a second one since, or else 0. */
    public int getCopiedFromNode() {
        return node == state.env.nodeId() && nextNode == node ? 0 : getNode();
    }

    public void onEntryApplied(ShardEntry entry) {
        int ownNode = state.env.nodeId();
        boolean hasCommitted =
                state.getCommitCount() != commitCount || entry.getLoadStep().getCommittedCopyId() != 0;
        commitCount = state.getCommitCount();
        if (node == 0) {
            saveNodes(ownNode, ownNode);
        } else if (hasCommitted && !inheritedCopies.isEmpty()) {
            restoreInheritedOrigin();
        } else if (entry.getScrubStep().getComparesRange()) {
            if (entry.getScrubStep().getFrom().equals(RowCursor.getDefaultInstance())) {
                comparedNode = entry.getScrubStep().getNodesList().contains(ownNode) ? ownNode : 0;
                saveNodes(node, nextNode);
            }
        } else if (entry.hasScrubResult()
                && comparedNode != 0
                && !entry.getScrubResult().getProgress().getComparison().hasCursor()) {
            endComparison(entry.getScrubResult().getProgress().hasComparison());
        } else if (entry.getScrubStep().getNodesCount() > 0
                && !entry.getScrubStep().getNodesList().contains(ownNode)) {
            // A learner applies the steps of a pass that does not compare it.
            saveNodes(node, node);
        } else if (entry.hasScrubStep()
                && !entry.getScrubStep().getChecksDispute()
                && entry.getScrubStep().getFrom().equals(RowCursor.getDefaultInstance())) {
            saveNodes(node, ownNode);
        } else if (entry.hasScrubResult() && isCleanPass(entry.getScrubResult().getProgress())) {
            saveNodes(nextNode, nextNode);
        }
    }

    /**
     * Inherited rows may be owned now, and neither an earlier nor a running comparison covers them, so the replica is an uncompared copy
     * again. The commit of any copy counts, so that a replica and those rebuilt from it change their origin at the same entry.
     */
    private void restoreInheritedOrigin() {
        int originNode = -inheritedCopies.getOriginNode();
        inheritedCopies.removeEndedCopies();
        comparedNode = 0;
        saveNodes(originNode, originNode);
    }

    private boolean tracksInheritedCopies() {
        return state.getClusterVersion() >= VersionRange.VERSION_9;
    }

    private void endComparison(boolean isEqual) {
        int provenNode = isEqual ? comparedNode : 0;
        comparedNode = 0;
        saveNodes(provenNode == 0 ? node : provenNode, provenNode == 0 ? nextNode : provenNode);
    }

    private static boolean isCleanPass(ScrubProgress progress) {
        return !progress.hasCursor()
                && !progress.getLacksVoter()
                && progress.getDisputesCount() == 0
                && progress.getCompletedConflictCount() == 0;
    }

    private int negateIfForeign(int id) {
        return id == state.env.nodeId() ? id : -Math.abs(id);
    }

    private void saveNodes(int newNode, int newNextNode) {
        node = negateIfForeign(newNode);
        nextNode = negateIfForeign(newNextNode);
        comparedNode = negateIfForeign(comparedNode);
        byte[] inherited = tracksInheritedCopies() ? inheritedCopies.encodeRecord() : new byte[0];
        state.store.put(
                StoreKeys.ORIGIN,
                ByteBuffer.allocate(3 * Integer.BYTES + inherited.length)
                        .putInt(node)
                        .putInt(nextNode)
                        .putInt(comparedNode)
                        .put(inherited)
                        .array());
    }
}
