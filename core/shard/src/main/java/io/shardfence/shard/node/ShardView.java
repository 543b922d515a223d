package io.shardfence.shard.node;

import io.shardfence.shard.state.ShardState;

/** One replica's applied state, for metrics and for the simulator's invariants. Valid until the next event. */
public record ShardView(int shard, boolean leader, long appliedIndex, ShardState state, boolean awaitsCompaction) {}
