package io.shardfence.raft.log;

import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.DamagedKeysException;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.wire.RaftCheckpoint;
import io.shardfence.protocol.wire.RaftHardState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The layout of the state store: the node's own keys, a checkpoint record for each group, and the groups' keys. */
public final class StorageFormat {
    public static final int VERSION = 1;
    public static final int MAX_GROUP = 0x7fff;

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

    public static byte[] getNodePrefix() {
        return new byte[] {NODE_SPACE};
    }

    public static byte[] getCheckpointKey(int group) {
        return new byte[] {CHECKPOINT_SPACE, (byte) (group >> Byte.SIZE), (byte) group};
    }

    /** Returns the prefix of the group's keys. It is the same on all replicas, so one table file serves them all. */
    public static byte[] getGroupPrefix(int group) {
        return new byte[] {GROUP_SPACE, (byte) (group >> Byte.SIZE), (byte) group, 0};
    }

    /** Returns the first key after those of {@code group}. */
    public static byte[] getGroupEnd(int group) {
        return getGroupPrefix(group + 1);
    }

    /** Returns a range that encloses the keys of {@code group}'s state machine, none of which is empty. */
    public static KeyRange getGroupRange(int group) {
        byte[] prefix = getGroupPrefix(group);
        return new KeyRange(KeyRange.createClosed(prefix, prefix).end(), getGroupEnd(group));
    }

    public static void deleteRows(StateStore store, int group) {
        store.deleteRange(getGroupPrefix(group), getGroupEnd(group));
    }

    public static void deleteGroup(StateStore store, int group) {
        store.delete(getCheckpointKey(group));
        deleteRows(store, group);
    }

    public static KeyRange getCheckpointRange() {
        return new KeyRange(new byte[] {CHECKPOINT_SPACE}, new byte[] {GROUP_SPACE});
    }

    /** Deletes the rows, and records that the group's log needs no state while its removal is not durable. */
    public static void markRemoved(StateStore store, int group) {
        RaftCheckpoint checkpoint = RaftCheckpoint.newBuilder().setRemoved(true).build();
        store.put(getCheckpointKey(group), checkpoint.toByteArray());
        deleteRows(store, group);
    }

    /** Returns whether the log, which has no entry up to {@code baseIndex}, has discarded some that the state lacks. */
    public static boolean isStateOutdated(RaftCheckpoint checkpoint, RaftHardState state, long baseIndex) {
        boolean mayBeRemoved = checkpoint.getRemoved() || (!checkpoint.hasApplied() && !state.getMarksRemovals());
        // The snapshot that replaces a diverged log may have a lower index, and is flushed before that log is emptied.
        boolean isSameHistory = LeadershipIds.canFollow(
                state.getBaseTerm(), checkpoint.getApplied().getTerm());
        return checkpoint.getApplied().getIndex() < baseIndex && isSameHistory && !mayBeRemoved;
    }

    /**
     * Reads the group's checkpoint by a point read. A scan would also open the table file after its range, and fail on
     * damage there.
     */
    public static RaftCheckpoint readCheckpoint(StateStore store, int group) {
        byte[] value = store.get(getCheckpointKey(group));
        RaftCheckpoint checkpoint =
                value == null ? RaftCheckpoint.getDefaultInstance() : Protos.parse(RaftCheckpoint.parser(), value);
        checkVersion(checkpoint.getFormatVersion());
        if (checkpoint.getGeneration() != 0) {
            throw new IllegalStateException("the keys of group " + group + " have generation "
                    + checkpoint.getGeneration() + ", but this build reads only migrated ones, of generation 0");
        }
        return checkpoint;
    }

    /** Returns the groups that have a checkpoint record, or only the first ones if the scan meets damage. */
    public static List<Integer> listGroupsWithCheckpoints(StateStore store) {
        List<Integer> groups = new ArrayList<>();
        KeyRange range = getCheckpointRange();
        try {
            store.scan(range.start(), range.end(), (key, value) -> groups.add(decodeGroup(key)));
        } catch (DamagedKeysException e) {
            // As in listGroupsWithRows.
        }
        return groups;
    }

    /** Returns the groups that have keys. Ingested rows may be durable although the group's record is not. */
    public static List<Integer> listGroupsWithRows(StateStore store) {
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

    public static int decodeGroup(byte[] key) {
        return ByteBuffer.wrap(key).getShort(1);
    }
}
