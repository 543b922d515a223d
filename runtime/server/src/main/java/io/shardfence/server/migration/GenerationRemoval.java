package io.shardfence.server.migration;

import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.wire.RaftCheckpoint;
import io.shardfence.raft.host.RaftHost;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * In format 2 the last byte of a group's key prefix was a generation. The group's checkpoint named the live one, and an
 * unfinished snapshot was staged in the next. While the keys move, the checkpoint holds their generation negated, because
 * generation 0 then has live keys too.
 */
final class GenerationRemoval {
    private static final byte CHECKPOINT_SPACE = 1;
    private static final int GENERATION_OFFSET = 3;
    private static final int GENERATION_COUNT = 64;
    private static final int GROUP_COUNT = 0x8000;

    private final StateStore store;
    private final Pager pager;

    GenerationRemoval(StateStore store, Pager pager) {
        this.store = store;
        this.pager = pager;
    }

    /** Returns the groups with a checkpoint. */
    List<Integer> listGroups() {
        List<Integer> groups = new ArrayList<>();
        store.scan(
                getCheckpointKey(0),
                getCheckpointKey(GROUP_COUNT),
                (key, value) -> groups.add((int) ByteBuffer.wrap(key).getShort(1)));
        return groups;
    }

    /** A group without a checkpoint has applied nothing, so its keys are those of an unfinished first snapshot. */
    void deleteGroupsWithoutCheckpoint() {
        int firstGroup = 0;
        for (int group : listGroups()) {
            store.deleteRange(getPrefix(firstGroup, 0), getPrefix(group, 0));
            firstGroup = group + 1;
        }
        store.deleteRange(getPrefix(firstGroup, 0), getPrefix(GROUP_COUNT, 0));
    }

    void moveToGenerationZero(int group) {
        byte[] checkpointKey = getCheckpointKey(group);
        RaftCheckpoint.Builder checkpoint =
                Protos.parse(RaftCheckpoint.parser(), Objects.requireNonNull(store.get(checkpointKey))).toBuilder();
        int generation = Math.abs(checkpoint.getGeneration());
        if (checkpoint.getGeneration() >= 0) {
            store.deleteRange(getPrefix(group, 0), getPrefix(group, generation));
            store.deleteRange(getPrefix(group, generation + 1), getPrefix(group, GENERATION_COUNT));
        }
        if (generation == 0) {
            return;
        }
        store.put(checkpointKey, checkpoint.setGeneration(-generation).build().toByteArray());
        KeyRange keys = new KeyRange(getPrefix(group, generation), getPrefix(group, generation + 1));
        pager.moveEntries(store, keys, (key, value) -> {
            byte[] newKey = key.clone();
            newKey[GENERATION_OFFSET] = 0;
            store.put(newKey, value);
        });
        store.put(checkpointKey, checkpoint.clearGeneration().build().toByteArray());
    }

    static byte[] getCheckpointKey(int group) {
        return new byte[] {CHECKPOINT_SPACE, (byte) (group >> Byte.SIZE), (byte) group};
    }

    static byte[] getPrefix(int group, int generation) {
        byte[] prefix = RaftHost.getGroupPrefix(group);
        prefix[GENERATION_OFFSET] = (byte) generation;
        return prefix;
    }
}
