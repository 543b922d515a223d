package io.shardfence.checker;

/** One entry of the coordinator's ownership history. {@code job} is empty for a move of the balancer. */
public record CommittedChange(long mapVersion, long timeUs, PositionRange range, int from, int to, String job) {}
