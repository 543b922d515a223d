package io.shardfence.server.node;

/** A port on which a node serves users. */
public interface Listener {
    /** How long after {@link #drain} a request in flight may still wait for its result. */
    long DRAIN_REQUEST_TIMEOUT_MS = 5_000;

    /** Stops accepting requests, and runs {@code onDrained} when those in flight are answered. Called on the event loop. */
    void drain(Runnable onDrained);
}
