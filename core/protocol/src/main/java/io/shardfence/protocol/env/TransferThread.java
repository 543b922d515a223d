package io.shardfence.protocol.env;

/** The thread of a node that sends and receives the pieces of table files, at a low priority. */
public interface TransferThread {
    /** Returns the environment of this thread, whose network carries {@link Lane#TABLE} alone. */
    Environment getEnvironment();

    void addEndpoint(Endpoint endpoint);

    /** Any thread may call it. The tasks of one caller run in order, and never within the call. */
    void execute(Runnable task);

    /** As {@link #execute}, for the node's logic thread. */
    void runOnLogicThread(Runnable task);
}
