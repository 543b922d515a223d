package io.shardfence.fakes;

/** Consequences of a {@link FakeDisk}'s capacity that a campaign should reach. */
public enum DiskProbe {
    RESERVE_REACHED,
    LOG_SYNC_WITHOUT_SPACE,
    FLUSH_WITHOUT_SPACE,
    SPACE_NOT_YET_RECLAIMED
}
