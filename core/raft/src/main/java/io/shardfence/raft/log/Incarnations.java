package io.shardfence.raft.log;

import io.shardfence.protocol.wire.RaftIncarnations;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The highest known incarnation of each replica of a group. An incarnation is a counter in the high half and a random
 * number in the low half, so that two starts from the same disk differ. That number is 0 only in a revocation.
 */
public final class Incarnations {
    private final Int2LongAVLTreeMap values = new Int2LongAVLTreeMap();
    private @Nullable RaftIncarnations message;

    public Incarnations(RaftIncarnations stored) {
        for (int position = 0; position < stored.getNodesCount(); position++) {
            recordIncarnation(stored.getNodes(position), stored.getValues(position));
        }
    }

    public static long find(RaftIncarnations incarnations, int node) {
        for (int position = 0; position < incarnations.getNodesCount(); position++) {
            if (incarnations.getNodes(position) == node) {
                return incarnations.getValues(position);
            }
        }
        return 0;
    }

    public long get(int node) {
        return values.get(node);
    }

    /** Returns whether {@code incarnation} is above the one known for {@code node}, which it then replaces. */
    public boolean recordIncarnation(int node, long incarnation) {
        if (incarnation <= values.get(node)) {
            return false;
        }
        values.put(node, incarnation);
        message = null;
        return true;
    }

    public void createIncarnation(int node, int randomBits) {
        advanceCounter(node, randomBits == 0 ? 1 : randomBits);
    }

    /** Makes the known incarnation of {@code node} obsolete, unless it is a revocation already. A founder may have none yet. */
    public void revokeIncarnation(int node) {
        if (!isRevoked(node)) {
            advanceCounter(node, 0);
        }
    }

    public boolean isRevoked(int node) {
        return get(node) != 0 && (int) get(node) == 0;
    }

    private void advanceCounter(int node, int randomBits) {
        recordIncarnation(
                node, (((get(node) >>> Integer.SIZE) + 1) << Integer.SIZE) | Integer.toUnsignedLong(randomBits));
    }

    public RaftIncarnations toMessage() {
        if (message == null) {
            message = RaftIncarnations.newBuilder()
                    .addAllNodes(values.keySet())
                    .addAllValues(values.values())
                    .build();
        }
        return message;
    }
}
