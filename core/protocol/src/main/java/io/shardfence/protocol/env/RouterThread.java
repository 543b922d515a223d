package io.shardfence.protocol.env;

import java.util.random.RandomGenerator;

/** A thread of a server that serves client connections, beside the logic thread. Any thread may call the methods. */
public interface RouterThread {
    /** Returns the scheduler of this thread, whose polls show the input and the closes of its connections. */
    Scheduler getScheduler();

    /** Only this thread may use the result, once it has run its first task. */
    RandomGenerator getRandom();

    /** Runs {@code task} on this thread. The tasks of one calling thread run in order, including the lazy ones. */
    void execute(Runnable task);

    /** As {@link #execute}, but it does not wake the thread. {@code task} may wait for the thread's next timer. */
    void executeLazily(Runnable task);

    /**
     * Runs {@code task}, which holds {@code byteCount} bytes, on the logic thread and in order. It is dropped, as by a full link, while
     * too many bytes of this thread's tasks wait there.
     */
    void sendToLogicThread(int byteCount, Runnable task);
}
