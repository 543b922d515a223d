package io.shardfence.protocol.env;

import java.util.function.LongConsumer;

/**
 * Spaces the bulk I/O of a node's disk. Reads and writes each have the whole rate, because a virtual disk often limits them
 * separately. Any thread may use it.
 *
 * @param durationListener gets the microseconds that each read or write took
 */
public record DiskPacer(TokenBucket reads, TokenBucket writes, LongConsumer durationListener) {}
