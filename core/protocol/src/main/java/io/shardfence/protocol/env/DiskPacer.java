package io.shardfence.protocol.env;

import java.util.function.LongConsumer;

/** Spaces the bulk I/O of a node's disk. A virtual disk often limits reads and writes separately. Any thread may use it. */
public record DiskPacer(Rate reads, Rate writes, QueueDepthControl queueDepth) {
    public static final int MAX_QUEUE_DEPTH = 6;

    /** {@code durationListener} gets the microseconds that each operation took. */
    public record Rate(TokenBucket bucket, LongConsumer durationListener) {}

    public interface QueueDepthControl {
        /** Records the read or write of one full block, and returns how many operations may now be in flight. */
        int recordBlock(boolean isWrite, long durationUs);
    }
}
