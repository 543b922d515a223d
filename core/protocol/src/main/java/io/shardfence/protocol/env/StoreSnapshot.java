package io.shardfence.protocol.env;

/** The contents of a store at one instant. */
public interface StoreSnapshot extends StoreReader, AutoCloseable {
    @Override
    void close();
}
