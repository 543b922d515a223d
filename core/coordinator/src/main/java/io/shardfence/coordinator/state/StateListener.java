package io.shardfence.coordinator.state;

/** Tells the leader what the applied actions change. It is called in the middle of an action, so it must defer work. */
public interface StateListener {
    StateListener NONE = new StateListener() {};

    default void onCopyAdded(Copy copy) {}

    /** The copy's move was opened, caught up, committed or aborted. */
    default void onCopyChanged(Copy copy) {}

    default void onCopyRemoved(Copy copy) {}

    /** A stop or abort that was draining has its definite outcome. */
    default void onDrainEnded() {}

    /** The action's effect or reply waits for the witness shards, also if it is a replay. */
    default void onWitnessesNeeded() {}

    /** The chunk count has doubled, so every earlier chunk index is void. */
    default void onChunksSplit() {}

    /** The settings, the cluster version, the restore token or the count of scrub requests have changed, which every directive carries. */
    default void onSettingsChanged() {}
}
