package io.shardfence.protocol.env;

import org.jspecify.annotations.Nullable;

/** A state machine's storage. Writes are visible at once. Callers never modify an array that they passed or got. */
public interface KeyValueStore extends StoreReader {
    void put(byte[] key, byte[] value);

    /**
     * As {@link #put}, and reads the previous value without waiting for it. The listener's task runs once, on the logic
     * thread: within this call, within {@link #finishExchanges}, or soon by itself. It must not use the store.
     */
    void exchange(byte[] key, byte[] value, ExchangeListener listener);

    /** Blocks until the task of every {@link #exchange} has run. */
    void finishExchanges();

    void delete(byte[] key);

    /** Takes constant time, but slows reads until the next compaction, so it is for large ranges. */
    void deleteRange(byte[] start, byte[] end);

    StoreSnapshot openSnapshot();

    /** Receives the value that an exchange replaced, or null if there was none. */
    interface ExchangeListener {
        /** Runs on any thread, so it must be pure. The task that it returns should not retain a large value. */
        Runnable createTask(byte @Nullable [] previousValue);
    }
}
