package io.shardfence.raft;

import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.wire.RaftCheckpoint;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/** The layout of the state store: the node's own keys, a checkpoint record for each group, and the groups' keys. */
final class StorageFormat {
    static final int VERSION = 1;
    static final int MAX_GROUP = 0x7fff;

    private static final byte NODE_SPACE = 0;
    private static final byte CHECKPOINT_SPACE = 1;
    private static final byte GROUP_SPACE = 2;
    private static final int GENERATION_COUNT = 64;

    private StorageFormat() {}

    static void checkVersion(int version) {
        if (version > VERSION) {
            throw new IllegalStateException(
                    "stored Raft state has format version " + version + ", but this build reads up to " + VERSION);
        }
    }

    static byte[] getNodePrefix() {
        return new byte[] {NODE_SPACE};
    }

    static byte[] getCheckpointKey(int group) {
        return new byte[] {CHECKPOINT_SPACE, (byte) (group >> Byte.SIZE), (byte) group};
    }

    static byte[] getGroupPrefix(int group, int generation) {
        return new byte[] {GROUP_SPACE, (byte) (group >> Byte.SIZE), (byte) group, (byte) generation};
    }

    /** Returns the first key after those of {@code generation}. */
    static byte[] getGroupEnd(int group, int generation) {
        return getGroupPrefix(group, generation + 1);
    }

    static int getNextGeneration(int generation) {
        return (generation + 1) % GENERATION_COUNT;
    }

    static void deleteGeneration(StateStore store, int group, int generation) {
        deleteIfPresent(store, getGroupPrefix(group, generation), getGroupEnd(group, generation));
    }

    static void deleteGroup(StateStore store, int group) {
        store.delete(getCheckpointKey(group));
        deleteIfPresent(store, getGroupPrefix(group, 0), getGroupPrefix(group, GENERATION_COUNT));
    }

    /** Returns the checkpoint record of each group. */
    static Map<Integer, RaftCheckpoint> readCheckpoints(StateStore store) {
        Map<Integer, RaftCheckpoint> checkpoints = new TreeMap<>();
        store.scan(new byte[] {CHECKPOINT_SPACE}, new byte[] {GROUP_SPACE}, (key, value) -> {
            RaftCheckpoint checkpoint = Protos.parse(RaftCheckpoint.parser(), value);
            checkVersion(checkpoint.getFormatVersion());
            checkpoints.put((int) ByteBuffer.wrap(key).getShort(1), checkpoint);
            return true;
        });
        return checkpoints;
    }

    /** Checks first, because every range deletion slows later reads. */
    private static void deleteIfPresent(StateStore store, byte[] start, byte[] end) {
        boolean[] found = {false};
        store.scan(start, end, (key, value) -> {
            found[0] = true;
            return false;
        });
        if (found[0]) {
            store.deleteRange(start, end);
        }
    }
}
