package io.shardfence.raft.replication;

import com.google.protobuf.ByteString;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.RaftLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a log in ascending order for one consumer: from the cache, or else ahead from the disk, without waiting. */
public final class EntryReader {
    private static final int READS_PER_WINDOW = 8;
    /**
     * A read that takes this long counts as hung. It exceeds the time in which a leader with a hung disk hands over.
     */
    private static final long HANG_TIMEOUT_MS = 4_000;

    private final ReplicationGroup group;
    private final HostContext host;
    private final Runnable onRead;
    private List<ByteString> payloads = List.of();
    private long firstIndex;
    private long truncationCount;
    private boolean reading;
    private long readStartMs;

    /** {@code onRead} runs when {@link #findPayload} is worth calling again. */
    public EntryReader(ReplicationGroup group, HostContext host, Runnable onRead) {
        this.group = group;
        this.host = host;
        this.onRead = onRead;
    }

    /** Returns the payload of an entry in the log, or null while it is being read. */
    public @Nullable ByteString findPayload(long index) {
        RaftLog log = group.getLog();
        if (index >= firstIndex
                && index < firstIndex + payloads.size()
                && truncationCount == log.getTruncationCount()) {
            return payloads.get((int) (index - firstIndex));
        }
        payloads = List.of();
        ByteString cached = log.findCachedPayload(index);
        if (cached == null && !reading) {
            startRead(index);
        }
        return cached;
    }

    public boolean isHung() {
        return reading && host.getNowMs() - readStartMs >= HANG_TIMEOUT_MS;
    }

    /** Frees the entries that were read ahead if none is above {@code index}. */
    public void releaseThrough(long index) {
        if (firstIndex + payloads.size() - 1 <= index) {
            payloads = List.of();
        }
    }

    private void startRead(long index) {
        host.hitProbe(RaftProbe.ENTRY_READ_FROM_DISK);
        reading = true;
        readStartMs = host.getNowMs();
        firstIndex = index;
        truncationCount = group.getLog().getTruncationCount();
        host.logStore.readEntries(
                group.getId(), index, host.options.limits().windowBytes() / READS_PER_WINDOW, read -> {
                    reading = false;
                    payloads = read;
                    onRead.run();
                });
    }
}
