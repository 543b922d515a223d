package io.shardfence.backup.repository;

import io.shardfence.api.backup.ParallelTasks;

/** Limits the threads on which one command reads a backup's rows, because each holds blocks of every layer. */
public final class ReaderThreads {
    /** The read-ahead of a {@link MergeCursor} or two windows of {@link FileCheck}, and the blocks of files that were read earlier. */
    private static final long BYTES_PER_THREAD = 24 << 20;

    /** A block has up to 1.4 MiB, and a run has an encoded, a decoded and a cached one. */
    private static final long BYTES_PER_LAYER = 4 << 20;

    private ReaderThreads() {}

    /**
     * Returns how many threads fit into half of {@code maxHeapBytes}, from 1 to {@link ParallelTasks#THREAD_COUNT}.
     *
     * @param outputBytes what each thread buffers of its output
     */
    public static int getThreadCount(long maxHeapBytes, int layerCount, long outputBytes) {
        long threadBytes = BYTES_PER_THREAD + layerCount * BYTES_PER_LAYER + outputBytes;
        return (int) Math.max(1, Math.min(ParallelTasks.THREAD_COUNT, maxHeapBytes / 2 / threadBytes));
    }
}
