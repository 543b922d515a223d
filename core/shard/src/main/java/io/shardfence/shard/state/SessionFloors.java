package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.Tracer;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;

/**
 * The sequence floors of evicted sessions. When they are too many, all are dropped and a new epoch begins. Every write
 * that they covered has an older epoch, and is refused for that. See journal/decisions/session-floors.md.
 */
final class SessionFloors {
    private final KeyValueStore store;
    private final Tracer tracer;
    private final int maxFloorCount;
    private final Long2LongOpenHashMap floors = new Long2LongOpenHashMap(0);
    private long minEpoch;
    private long maxEpoch;

    SessionFloors(KeyValueStore store, Tracer tracer, int maxFloorCount) {
        this.store = store;
        this.tracer = tracer;
        this.maxFloorCount = maxFloorCount;
        byte[] epochs = store.get(StoreKeys.EPOCHS);
        if (epochs != null) {
            minEpoch = ByteBuffer.wrap(epochs).getLong();
            maxEpoch = ByteBuffer.wrap(epochs).getLong(Long.BYTES);
        }
        StoreKeys.scanTable(store, StoreKeys.SESSION_FLOOR, (key, value) -> {
            floors.put(
                    ByteBuffer.wrap(key).getLong(key.length - Long.BYTES),
                    ByteBuffer.wrap(value).getLong());
            return true;
        });
    }

    /** Returns the lowest epoch of a write that may still be applied. */
    long getMinEpoch() {
        return minEpoch;
    }

    /** Returns the highest epoch of any write that this shard or one of its donors has seen. */
    long getMaxEpoch() {
        return maxEpoch;
    }

    void recordEpoch(long epoch) {
        if (epoch > maxEpoch) {
            maxEpoch = epoch;
            saveEpochs();
        }
    }

    /** Returns 0 for a session without a floor. */
    long getFloor(long sessionId) {
        return floors.get(sessionId);
    }

    void putFloor(long sessionId, long floor) {
        floors.put(sessionId, floor);
        store.put(
                StoreKeys.encodeSession(StoreKeys.SESSION_FLOOR, sessionId),
                ByteBuffer.allocate(Long.BYTES).putLong(floor).array());
    }

    void enforceLimit() {
        // The log entries of data directory 2 have epoch 0, and their replay needs every floor.
        if (floors.size() > maxFloorCount && maxEpoch > 0) {
            tracer.hitProbe(ShardProbe.SESSION_FLOORS_DROPPED);
            floors.clear();
            floors.trim();
            KeyRange table = StoreKeys.encodeTable(StoreKeys.SESSION_FLOOR);
            store.deleteRange(table.start(), table.end());
            minEpoch = maxEpoch + 1;
            saveEpochs();
        }
    }

    private void saveEpochs() {
        store.put(
                StoreKeys.EPOCHS,
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(minEpoch)
                        .putLong(maxEpoch)
                        .array());
    }
}
