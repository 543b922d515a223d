package io.shardfence.transfer;

import java.util.List;

/** One caller's interest in a table file. Fetches of the same file share the transfer. */
public final class Fetch {
    final FetchListener listener;

    private final Download download;

    /** What a fetch is waiting for. */
    public enum WaitReason {
        /** No source has the next bytes yet, or none answers. */
        SOURCE,
        /** The link, or the source's own pacer or disk. */
        NETWORK,
        DISK,
        USER_LATENCY,
        OPERATOR_RATE
    }

    Fetch(Download download, FetchListener listener) {
        this.download = download;
        this.listener = listener;
    }

    /** Suppresses the listener. The last fetch discards a file that is incomplete; a complete one is the caller's to delete. */
    public void cancel() {
        download.removeFetch(this);
    }

    /** Replaces the sources, and keeps the bytes received so far. */
    public void setSources(List<Integer> sources) {
        download.setSources(sources);
    }

    /** Raises the minimum rate here and at the source, for a file that restores a replica. The operator's limit stays. */
    public void setUrgent() {
        download.setUrgent();
    }

    public long getReceivedByteCount() {
        return download.getReceivedByteCount();
    }

    public WaitReason getWaitReason() {
        return download.getWaitReason();
    }
}
