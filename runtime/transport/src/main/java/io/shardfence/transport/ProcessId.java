package io.shardfence.transport;

/** One start of a node: a random {@code startId}, and a hash of the peer address that its own cluster file gives it. */
record ProcessId(long startId, int addressHash) {
    static final ProcessId NONE = new ProcessId(0, 0);
}
