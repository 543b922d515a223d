package io.shardfence.raft;

import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.DamagedKeysException;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.wire.RaftCheckpoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The layout of the state store: the node's own keys, a checkpoint record for each group, and the groups' keys. */
final class StorageFormat {
    static final int VERSION = 1;
    static final int MAX_GROUP = 0x7fff;

    private static final byte NODE_SPACE = 0;
    private static final byte CHECKPOINT_SPACE = 1;
    private static final byte GROUP_SPACE = 2;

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

    /** It is the same on all replicas, so one table file serves them all. */
    static byte[] getGroupPrefix(int group) {
        return new byte[] {GROUP_SPACE, (byte) (group >> Byte.SIZE), (byte) group, 0};
    }

    /** Returns the first key after those of {@code group}. */
    static byte[] getGroupEnd(int group) {
        return getGroupPrefix(group + 1);
    }

    static void deleteRows(StateStore store, int group) {
        store.deleteRange(getGroupPrefix(group), getGroupEnd(group));
    }

    static void deleteGroup(StateStore store, int group) {
        store.delete(getCheckpointKey(group));
        deleteRows(store, group);
    }

    /** Returns the checkpoint record of each group. */
    static Map<Integer, RaftCheckpoint> readCheckpoints(StateStore store) {
        Map<Integer, RaftCheckpoint> checkpoints = new TreeMap<>();
        store.scan(new byte[] {CHECKPOINT_SPACE}, new byte[] {GROUP_SPACE}, (key, value) -> {
            RaftCheckpoint checkpoint = Protos.parse(RaftCheckpoint.parser(), value);
            checkVersion(checkpoint.getFormatVersion());
            if (checkpoint.getGeneration() != 0) {
                throw new IllegalStateException("the keys of group " + decodeGroup(key) + " have generation "
                        + checkpoint.getGeneration() + ", but this build reads only migrated ones, of generation 0");
            }
            checkpoints.put(decodeGroup(key), checkpoint);
            return true;
        });
        return checkpoints;
    }

    /** Returns the groups that have keys. Ingested rows may be durable although the group's record is not. */
    static List<Integer> listGroupsWithRows(StateStore store) {
        List<Integer> groups = new ArrayList<>();
        int previousCount;
        do {
            previousCount = groups.size();
            byte[] start = previousCount == 0 ? getGroupPrefix(0) : getGroupEnd(groups.get(previousCount - 1));
            try {
                store.scan(start, getGroupEnd(MAX_GROUP), (key, value) -> !groups.add(decodeGroup(key)));
            } catch (DamagedKeysException e) {
                // The keys of an unknown group only take space, until a later start or the group's creation deletes
                // them.
                break;
            }
        } while (groups.size() > previousCount);
        return groups;
    }

    private static int decodeGroup(byte[] key) {
        return ByteBuffer.wrap(key).getShort(1);
    }
}
