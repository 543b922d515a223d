package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.ShardEntry;

/** Observes the logic for the simulator and for trace validation. Every replica reports each entry that it applies. */
public interface Tracer {
    Tracer NONE = new Tracer() {};

    /** Marks that execution reached a rare window. Each module has its own enum of probes. */
    default void hitProbe(Enum<?> probe) {}

    /** Called after the action was applied. An entry holds several actions, numbered by {@code ordinal}. */
    default void onCoordinatorAction(long index, int ordinal, long term, CoordinatorAction action, boolean accepted) {}

    /** Called for each write that changes a row, before {@link #onShardEntry} reports its entry. */
    default void onRowChange(int shard, int chunk) {}

    /** Called after the entry was applied. */
    default void onShardEntry(int shard, long index, ShardEntry entry, boolean accepted) {}
}
