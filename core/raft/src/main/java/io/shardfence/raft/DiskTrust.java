package io.shardfence.raft;

/** What is known about a replica's disk when its process starts. It selects the rule of that start's {@code Recovery}. */
public enum DiskTrust {
    /** It may be old, so the answers must intersect every quorum without it. */
    UNPROVED,
    /** An operator has restored it from a volume snapshot and given up later entries, so it counts towards its own majority. */
    RESTORED,
    /** It is known to be old. Like an empty disk it answers only when it has enough answers itself, so two such disks wait. */
    OUTDATED
}
