package io.shardfence.raft;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.RaftOutgoingSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one group. It may keep state in memory, provided that {@link #saveChanges} writes that to
 * its store. The host never calls it from within a call to {@link Replica}, except as documented there.
 */
public interface StateMachine {
    /**
     * Called before each {@link #apply}, with the same arguments. Returns false to pause this group's applying until
     * {@link Replica#resumeApplying}, after which it is called again. It must not change the replicated state.
     */
    default boolean prepare(long index, ByteString command, @Nullable Object context) {
        return true;
    }

    /**
     * Applies a committed command. {@code context} is the object given to {@link Replica#propose} if this replica
     * proposed the entry and has led ever since, and null otherwise.
     */
    void apply(long index, long term, ByteString command, @Nullable Object context);

    /**
     * Writes to the store whatever {@link Factory#open} needs in order to restore the present state. It runs before
     * every commit of the store that follows an applied entry, so it should write only what has changed.
     */
    void saveChanges();

    /** Estimates the size of the stored keys and values. With 0, a rebuild shows no total and never slows writes. */
    default long getRowByteCount() {
        return 0;
    }

    /**
     * Returns the index up to which the state lacks no data that an entry names. Later entries do not count as flushed here, so
     * no complete replica falls behind the log and is replaced by this one's snapshot.
     */
    default long getCompleteIndex() {
        return Long.MAX_VALUE;
    }

    /**
     * Reports a change of {@link Replica#isLeader}, {@link Replica#getLeader} or {@link Replica#isTransferring}. A loss
     * of leadership is always reported before a later gain. After a loss, unapplied proposals may or may not commit.
     */
    void onLeadershipChange();

    /** The group was removed, or its state is discarded for a snapshot, after which a new instance is opened. */
    void close();

    /** Hands over, at the start, a checkpoint that an earlier process has saved under {@link #encodeCheckpointLabel}. */
    default void resumeCheckpoint(ByteString label, StoreSnapshot checkpoint) {
        checkpoint.close();
    }

    /** Returns the argument of {@link StoreSnapshot#saveCheckpoint} for a machine of {@code group}. {@code label} must not be empty. */
    static ByteString encodeCheckpointLabel(int group, ByteString label) {
        return RaftOutgoingSnapshot.newBuilder()
                .setGroup(group)
                .setMachineLabel(label)
                .build()
                .toByteString();
    }

    /** Returns whether it has requested a rebuild because of damage. The source then reads all its rows before it offers. */
    default boolean isDamaged() {
        return false;
    }

    /** Returns the check of the stored rows that a snapshot sends. The machine's own key begins at {@code keyOffset}. */
    default RowCheck createRowCheck(int keyOffset) {
        return RowCheck.NONE;
    }

    /** Returns ascending keys that divide the stored rows into parts, which are then checked on several threads. */
    default List<byte[]> listSplitKeys() {
        return List.of();
    }

    /** A check from {@link #createRowCheck} has rejected a row, which was not sent. */
    default void onDamagedRow() {}

    /** Returns the node of whose state this one is a copy that has not been compared with a second replica, or 0. */
    default int getCopiedFromNode() {
        return 0;
    }

    /** Asked at each tick of the leader while {@code learner} is caught up. One of {@code leavingVoters} is removed after its promotion. */
    default boolean allowsPromotion(int learner, List<Integer> leavingVoters) {
        return true;
    }

    /** Restores state machines. */
    interface Factory {
        /** {@code store} is private to the group, and empty for a new one. */
        StateMachine open(int group, KeyValueStore store, Replica replica);

        /** {@code replica} has discarded its state, or has started without one. It has no machine until its rebuild ends. */
        default void onMissingState(int group, Replica replica) {}

        /** {@link #open} has met damage. The replica has no machine until its rebuild ends. */
        default void onDamagedState(int group) {}

        /**
         * Returns the command that tells a machine that its group may have lost committed entries, or an empty one if it need not
         * know. {@code id} is random, and not 0.
         */
        default ByteString createRollbackCommand(long id) {
            return ByteString.EMPTY;
        }

        /** As {@link #createRollbackCommand}, for the election of a sole voter, which cannot know whether it has lost entries. */
        default ByteString createSoleVoterCommand(long id) {
            return ByteString.EMPTY;
        }
    }
}
