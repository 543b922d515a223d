package io.shardfence.shard.state;

import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ShardEntry;
import java.nio.ByteBuffer;

/**
 * The node whose replica held these rows when the last clean pass of the scrub began. It is the one record that differs
 * between replicas. A snapshot carries it, so replicas that were rebuilt from one another since then have the same origin.
 */
public final class ReplicaOrigin {
    private final ShardState state;
    /** 0 until the first entry is applied. */
    private int node;
    /** The origin if the running pass ends clean. */
    private int nextNode;

    public ReplicaOrigin(ShardState state) {
        this.state = state;
        byte[] stored = state.store.get(StoreKeys.ORIGIN);
        if (stored != null) {
            ByteBuffer buffer = ByteBuffer.wrap(stored);
            node = buffer.getInt();
            nextNode = buffer.getInt();
        }
    }

    public int getNode() {
        return node;
    }

    /** Returns whether these rows were copied from another replica, and no pass has begun since. */
    public boolean awaitsPass() {
        return nextNode != 0 && nextNode != state.env.nodeId();
    }

    public void onEntryApplied(ShardEntry entry) {
        int ownNode = state.env.nodeId();
        if (node == 0) {
            saveNodes(ownNode, ownNode);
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

    private static boolean isCleanPass(ScrubProgress progress) {
        return !progress.hasCursor()
                && !progress.getLacksVoter()
                && progress.getDisputesCount() == 0
                && progress.getCompletedConflictCount() == 0;
    }

    private void saveNodes(int newNode, int newNextNode) {
        node = newNode;
        nextNode = newNextNode;
        state.store.put(
                StoreKeys.ORIGIN,
                ByteBuffer.allocate(2 * Integer.BYTES)
                        .putInt(node)
                        .putInt(nextNode)
                        .array());
    }
}
