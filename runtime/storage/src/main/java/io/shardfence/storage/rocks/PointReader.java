package io.shardfence.storage.rocks;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Holder;
import org.rocksdb.RocksDBException;

/** Point reads. One that the overlay, a memtable or the block cache answers stays on the logic thread. */
final class PointReader {
    private final StateDatabase database;
    private final StoreThreads threads;
    private final BackgroundErrors errors;
    private final Holder<byte[]> cachedValue = new Holder<>();

    PointReader(StateDatabase database, StoreThreads threads, BackgroundErrors errors) {
        this.database = database;
        this.threads = threads;
        this.errors = errors;
    }

    byte @Nullable [] readBlocking(KeyLookup lookup) throws RocksDBException {
        // Not multiGetAsList, which reports a failed read as a missing key.
        return lookup.awaitIsInOverlay(threads) ? lookup.getOverlayValue() : database.rocks.get(lookup.key());
    }

    void read(Overlay overlay, List<byte[]> keys, Consumer<List<byte @Nullable []>> onValues) {
        List<byte @Nullable []> values = new ArrayList<>(Collections.nCopies(keys.size(), null));
        // The call itself counts as one, so that no reader completes the list before all have been submitted.
        AtomicInteger pendingCount = new AtomicInteger(1);
        for (int index = 0; index < keys.size(); index++) {
            KeyLookup lookup = overlay.lookUp(keys.get(index));
            if (!readFromMemory(lookup, values, index)) {
                pendingCount.incrementAndGet();
                int valueIndex = index;
                threads.readers.submit(() -> errors.runReportingCorruption(() -> {
                    values.set(valueIndex, readBlocking(lookup));
                    if (pendingCount.decrementAndGet() == 0) {
                        threads.runOnLogicThread(() -> onValues.accept(values));
                    }
                }));
            }
        }
        if (pendingCount.decrementAndGet() == 0) {
            onValues.accept(values);
        }
    }

    private boolean readFromMemory(KeyLookup lookup, List<byte @Nullable []> values, int index) {
        if (lookup.mayBlock()) {
            return false;
        } else if (lookup.awaitIsInOverlay(threads)) {
            values.set(index, lookup.getOverlayValue());
            return true;
        } else if (!database.rocks.keyMayExist(lookup.key(), cachedValue)) {
            return true;
        }
        // An incomplete lookup can also yield an empty value.
        byte[] value = cachedValue.getValue();
        values.set(index, value);
        return value != null && value.length > 0;
    }
}
