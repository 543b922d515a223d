package io.shardfence.protocol.env;

import java.util.function.LongConsumer;

/**
 * Spaces the bulk I/O of a node's disk. Reads and writes each have the whole rate, because a virtual disk often limits them
 * separately. Any thread may use it.
 *
 * @param durationListener gets the microseconds that each read or write took
 */
public record DiskPacer(
        TokenBucket reads, TokenBucket writes, LongConsumer durationListener, QueueDepthControl queueDepth) {
    public static final int MAX_QUEUE_DEPTH = 6;

    public interface QueueDepthControl {
        /** Records the read or write of one full block, and returns how many operations may now be in flight. */
        int recordBlock(boolean isWrite, long durationUs);
    }
}
