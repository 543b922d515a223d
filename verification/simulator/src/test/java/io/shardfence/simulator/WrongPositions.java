package io.shardfence.simulator;

import io.shardfence.raft.RaftHost;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

/** Changes a stored row as bad memory would before its block's checksum is computed. */
final class WrongPositions {
    private static final byte ROW_TABLE = 'r';

    private WrongPositions() {}

    /** Flips the lowest bit of the stored position of the first row of {@code shard}. */
    static void flipPositionBit(SimulatedNode node, int shard) {
        byte[] prefix = RaftHost.getGroupPrefix(shard);
        List<byte[]> keys = new ArrayList<>();
        node.getStateStore()
                .scan(
                        prefix,
                        RaftHost.getGroupRange(shard).end(),
                        (key, value) -> key[prefix.length] != ROW_TABLE || !keys.add(key));
        byte[] key = keys.get(0);
        byte[] wrongKey = key.clone();
        // The table, the storage id and the position follow the prefix.
        wrongKey[prefix.length + 2 * Long.BYTES] ^= 1;
        node.getStateStore().put(wrongKey, node.getStateStore().get(key));
        node.getStateStore().delete(key);
    }
}
