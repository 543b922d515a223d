package io.shardfence.raft.host;

import io.shardfence.raft.context.HostContext;

/**
 * Bounds how long the node's files keep discarded log entries, which hold deleted values, and the rows of its last replicas. See
 * journal/decisions/erasure.md.
 */
public final class Eraser {
    public static final long INTERVAL_MS = 3_600_000;

    /** The previous process may have ended just before an erasure was due. */
    private static final long FIRST_DELAY_MS = 600_000;

    private final HostContext host;
    private long dueTimeMs;

    Eraser(HostContext host) {
        this.host = host;
        dueTimeMs = host.getNowMs() + FIRST_DELAY_MS;
    }

    void requestErasure() {
        dueTimeMs = host.getNowMs();
        eraseIfDue();
    }

    /** An erasure needs a new file before it deletes the old ones, so it waits while the disk is out of space. */
    void eraseIfDue() {
        if (host.sealed
                || host.getNowMs() < dueTimeMs
                || host.stateStore.getDiskUsage().isOutOfSpace()) {
            return;
        }
        dueTimeMs = host.getNowMs() + INTERVAL_MS;
        host.logStore.eraseDiscardedEntries();
        if (host.groups.isEmpty()) {
            // A server that leaves the cluster is shut down before any later write would cause a compaction.
            host.flusher.request(host.stateStore::compactAllFiles);
        }
    }
}
