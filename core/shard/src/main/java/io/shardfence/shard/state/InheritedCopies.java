package io.shardfence.shard.state;

import io.shardfence.protocol.wire.CopyState;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ReplicaOrigin} that names the incoming copies and segments whose staged rows came with a snapshot. No comparison
 * reads staged rows, so they keep their origin until they are owned. See journal/bugs/rows-2.md.
 */
final class InheritedCopies {
    private final ShardState state;
    private final Set<Long> copyIds = new TreeSet<>();
    /** The node that stored the record. Any other node has received it with a snapshot. */
    private int writerNode;

    private int originNode;

    InheritedCopies(ShardState state) {
        this.state = state;
    }

    /** {@code buffer} has no remaining bytes in a record from before cluster version 9. */
    void decodeRecord(ByteBuffer buffer) {
        if (buffer.hasRemaining()) {
            writerNode = buffer.getInt();
            originNode = buffer.getInt();
        }
        while (buffer.hasRemaining()) {
            copyIds.add(buffer.getLong());
        }
    }

    byte[] encodeRecord() {
        ByteBuffer buffer = ByteBuffer.allocate(2 * Integer.BYTES + copyIds.size() * Long.BYTES)
                .putInt(state.env.nodeId())
                .putInt(originNode);
        copyIds.forEach(buffer::putLong);
        return buffer.array();
    }

    boolean hasForeignWriter() {
        return writerNode != state.env.nodeId();
    }

    /** Adds all copies with staged rows. If the snapshot's source had inherited some itself, their origin replaces {@code sourceOriginNode}. */
    void addStagedCopies(int sourceOriginNode) {
        originNode = copyIds.isEmpty() ? sourceOriginNode : originNode;
        for (Copy copy : state.copies.getAllWithSegments()) {
            if (hasStagedRows(copy)) {
                copyIds.add(copy.getId());
            }
        }
    }

    boolean isEmpty() {
        return copyIds.isEmpty();
    }

    int getOriginNode() {
        return originNode;
    }

    void removeEndedCopies() {
        copyIds.removeIf(copyId -> !hasStagedRows(state.copies.findById(copyId)));
    }

    private static boolean hasStagedRows(@Nullable Copy copy) {
        return copy != null && !copy.outgoing && copy.state != CopyState.COPY_STATE_APPLIED && copy.batchCount > 0;
    }
}
