package io.shardfence.storage;

import io.shardfence.protocol.env.LogStore;

/** A log store on disk. */
public interface ClosableLogStore extends LogStore, AutoCloseable {
    /** Releases files and threads. As in a crash, writes that were not synced may be lost. */
    @Override
    void close();
}
