package io.shardfence.server.node;

/** A port on which a node serves users. */
public interface Listener {
    /** Stops accepting requests, and runs {@code onDrained} when those in flight are answered. Called on the event loop. */
    void drain(Runnable onDrained);
}
