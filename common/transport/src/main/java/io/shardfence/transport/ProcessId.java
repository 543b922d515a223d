package io.shardfence.transport;

/** One start of a node: a random {@code startId}, and a hash of the peer address that its own cluster file gives it. With
 * {@code hasSoleReplicas} it can acknowledge writes alone, which would be lost if it were a copy. */
record ProcessId(long startId, int addressHash, boolean hasSoleReplicas) {
    static final ProcessId NONE = new ProcessId(0, 0, false);
}
