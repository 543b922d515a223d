package io.shardfence.raft.context;

/** Detects a disk that does not answer the state store's reads, whether or not it still syncs the log. */
public final class ReadMonitor {
    private final HostContext host;
    private long oldestReadId;
    private long firstSeenMs;
    private boolean hung;

    public ReadMonitor(HostContext host) {
        this.host = host;
    }

    public boolean isHung() {
        return hung;
    }

    public void onTick() {
        long readId = host.stateStore.getOldestReadId();
        if (readId == 0 || readId != oldestReadId) {
            oldestReadId = readId;
            firstSeenMs = host.getNowMs();
        }
        if (hung != (host.getNowMs() - firstSeenMs >= LogSyncer.DISK_HANG_TIMEOUT_MS)) {
            hung = !hung;
            // An idle group gets no tick, and so would not hand over.
            host.groups.values().forEach(HostedGroup::requestFlush);
        }
    }
}
