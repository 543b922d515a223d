package io.shardfence.checker;

/** A range of positions and the shard that owns it. */
public record OwnedRange(PositionRange range, int owner) {}
