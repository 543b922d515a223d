package io.shardfence.raft;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.StoreSnapshot;
import java.util.Arrays;

/** A private namespace within a store. */
final class PrefixedStore extends PrefixedReader implements KeyValueStore {
    private final KeyValueStore store;
    private boolean closed;

    PrefixedStore(KeyValueStore store, byte[] prefix) {
        super(store, prefix);
        this.store = store;
    }

    /** Forbids further writes, which would leak into a later user of the prefix. */
    void close() {
        closed = true;
    }

    @Override
    public void put(byte[] key, byte[] value) {
        getOpenStore().put(addPrefix(key), value);
    }

    @Override
    public void exchange(byte[] key, byte[] value, ExchangeListener listener) {
        getOpenStore().exchange(addPrefix(key), value, listener);
    }

    @Override
    public void finishExchanges() {
        store.finishExchanges();
    }

    @Override
    public void delete(byte[] key) {
        getOpenStore().delete(addPrefix(key));
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        getOpenStore().deleteRange(addPrefix(start), addPrefix(end));
    }

    @Override
    public StoreSnapshot openSnapshot() {
        return new Snapshot(getOpenStore().openSnapshot(), prefix);
    }

    private KeyValueStore getOpenStore() {
        if (closed) {
            throw new IllegalStateException("a closed state machine used the store " + Arrays.toString(prefix));
        }
        return store;
    }

    private static final class Snapshot extends PrefixedReader implements StoreSnapshot {
        private final StoreSnapshot snapshot;

        Snapshot(StoreSnapshot snapshot, byte[] prefix) {
            super(snapshot, prefix);
            this.snapshot = snapshot;
        }

        @Override
        public void close() {
            snapshot.close();
        }
    }
}
