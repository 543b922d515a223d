package io.shardfence.raft.volume;

/** The ways in which a node can start with the marker of a volume snapshot. The simulator must reach each. */
public enum VolumeProbe {
    NODE_PARKED,
    CRASH_IN_WINDOW_RELEASED,
    RESTORED_DISK_STARTED,
    OUTDATED_DISK_STARTED
}
