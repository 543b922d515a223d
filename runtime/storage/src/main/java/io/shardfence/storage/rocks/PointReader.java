package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.storage.rocks.database.BackgroundErrors;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreThreads;
import io.shardfence.storage.rocks.overlay.KeyLookup;
import io.shardfence.storage.rocks.overlay.Overlay;
import io.shardfence.storage.rocks.overlay.RangeMap;
import io.shardfence.storage.rocks.overlay.RowCache;
import io.shardfence.storage.rocks.view.DeletedRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Holder;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Point reads. Of the keys that the {@link RowCache} lacks, the first few of a turn stay on the logic thread if a memtable or the block cache answers them. The others
 * go to the reader threads together, at the end of the turn.
 */
final class PointReader {
    /** After copying this many bytes of values, a call leaves its other keys to the reader threads. */
    private static final int MAX_LOGIC_THREAD_BYTES = 4 << 20;

    /**
     * So few cached lookups take less time than the round trip to a reader. With one or two cores the
     * readers would only take its time. See journal/decisions/point-reads.md.
     */
    private static final int MAX_LOGIC_THREAD_KEY_COUNT =
            Runtime.getRuntime().availableProcessors() > 2 ? 8 : Integer.MAX_VALUE;

    /** Waking a reader costs about as much as a cached lookup. */
    private static final int MIN_KEYS_PER_READER = 3;

    private static final byte[] EMPTY_BUFFER = new byte[0];

    private final StateDatabase database;
    private final StoreThreads threads;
    private final BackgroundErrors errors;
    private final AtomicInteger queuedKeyCount = new AtomicInteger();
    private final AtomicLong readCount = new AtomicLong();
    private final ConcurrentSkipListSet<Long> runningReadIds = new ConcurrentSkipListSet<>();
    private final DeletedRanges deletedRanges;
    private final RowCache cache;
    private final ReadOptions cacheOnlyOptions;
    private final Holder<byte[]> cachedValue = new Holder<>();
    private final List<PendingKey> pendingKeys = new ArrayList<>();
    private int turnKeyCount;

    PointReader(
            StateDatabase database,
            StoreThreads threads,
            BackgroundErrors errors,
            DeletedRanges deletedRanges,
            RowCache cache) {
        this.cache = cache;
        this.deletedRanges = deletedRanges;
        this.database = database;
        this.threads = threads;
        this.errors = errors;
        cacheOnlyOptions = database.instance.registerResource(new ReadOptions()).setReadTier(ReadTier.BLOCK_CACHE_TIER);
    }

    byte @Nullable [] readBlocking(KeyLookup lookup) throws RocksDBException {
        // Not multiGetAsList, which reports a failed read as a missing key.
        return readKey(lookup, database.rocks::get);
    }

    void read(Overlay overlay, List<byte[]> keys, long maxBytes, Consumer<List<byte @Nullable []>> onValues) {
        List<CacheMiss> misses = new ArrayList<>();
        Results results = new Results(keys.size(), maxBytes, values -> {
            for (CacheMiss miss : misses) {
                if (!KeyValueStore.isOmitted(values.get(miss.index()))) {
                    cache.addValue(miss.key(), values.get(miss.index()), miss.changeCount());
                }
            }
            onValues.accept(values);
        });
        for (int index = 0; index < keys.size(); index++) {
            KeyLookup lookup = overlay.lookUp(keys.get(index));
            if (lookup.isCacheable()) {
                if (readFromCache(lookup.key(), results, index)) {
                    continue;
                }
                misses.add(new CacheMiss(lookup.key(), index, cache.getChangeCount()));
            }
            if (turnKeyCount++ == 0) {
                threads.runOnLogicThread(this::finishTurn);
            }
            if (!readFromMemory(lookup, results, index)) {
                results.unreadCount.incrementAndGet();
                pendingKeys.add(new PendingKey(lookup, results, index));
            }
        }
        if (results.unreadCount.get() == 0) {
            results.deliverValues();
        }
    }

    int getQueuedKeyCount() {
        return queuedKeyCount.get();
    }

    long getOldestReadId() {
        return Objects.requireNonNullElse(runningReadIds.ceiling(0L), 0L);
    }

    /** The readers share the keys, so that one that waits for the disk delays no other key. */
    private void finishTurn() {
        turnKeyCount = 0;
        List<PendingKey> keys = List.copyOf(pendingKeys);
        pendingKeys.clear();
        queuedKeyCount.addAndGet(keys.size());
        AtomicInteger nextIndex = new AtomicInteger();
        for (int count = Math.min(
                        (keys.size() + MIN_KEYS_PER_READER - 1) / MIN_KEYS_PER_READER,
                        StoreThreads.READER_THREAD_COUNT);
                count > 0;
                count--) {
            threads.readers.submit(() -> {
                for (int index = nextIndex.getAndIncrement();
                        index < keys.size();
                        index = nextIndex.getAndIncrement()) {
                    PendingKey key = keys.get(index);
                    queuedKeyCount.decrementAndGet();
                    errors.runReportingCorruption(() -> readPendingKey(key), () -> {});
                }
            });
        }
    }

    private void readPendingKey(PendingKey key) throws RocksDBException {
        Results results = key.results();
        results.setValue(
                key.index(),
                results.hasCapacity(key.index()) ? readBlocking(key.lookup()) : readExistence(key.lookup()));
        if (results.unreadCount.decrementAndGet() == 0) {
            threads.runOnLogicThread(results::deliverValues);
        }
    }

    /** Copies no value to the heap. */
    private byte @Nullable [] readExistence(KeyLookup lookup) throws RocksDBException {
        return readKey(
                lookup,
                key -> database.rocks.get(key, EMPTY_BUFFER) == RocksDB.NOT_FOUND ? null : KeyValueStore.OMITTED_VALUE);
    }

    private byte @Nullable [] readKey(KeyLookup lookup, DatabaseRead read) throws RocksDBException {
        if (lookup.awaitIsInOverlay(threads)) {
            return lookup.getOverlayValue();
        }
        while (true) {
            RangeMap<Long> ranges = deletedRanges.getPublishedRanges();
            byte[] value = ranges.findEntry(lookup.key()) != null ? null : trackRead(read, lookup.key());
            if (deletedRanges.isCurrent(ranges)) {
                return value;
            }
        }
    }

    private byte @Nullable [] trackRead(DatabaseRead read, byte[] key) throws RocksDBException {
        long readId = readCount.incrementAndGet();
        runningReadIds.add(readId);
        try {
            return read.readValue(key);
        } finally {
            runningReadIds.remove(readId);
        }
    }

    private boolean readFromCache(byte[] key, Results results, int index) {
        byte[] value = results.logicThreadByteCount < MAX_LOGIC_THREAD_BYTES ? cache.getValue(key) : RowCache.MISS;
        if (value == RowCache.MISS) {
            return false;
        }
        results.logicThreadByteCount += value == null ? 0 : value.length;
        results.setValue(index, value);
        return true;
    }

    private boolean readFromMemory(KeyLookup lookup, Results results, int index) {
        if (lookup.mayBlock()) {
            return false;
        } else if (lookup.awaitIsInOverlay(threads)) {
            results.setValue(index, lookup.getOverlayValue());
            return true;
        } else if (turnKeyCount > MAX_LOGIC_THREAD_KEY_COUNT
                || results.logicThreadByteCount >= MAX_LOGIC_THREAD_BYTES) {
            return false;
        }
        RangeMap<Long> ranges = deletedRanges.getPublishedRanges();
        // This thread makes all deletions, so the key cannot join the ranges during the call.
        if (ranges.findEntry(lookup.key()) != null) {
            return true;
        } else if (!database.rocks.keyMayExist(lookup.key(), cachedValue)) {
            return isAbsentFromMemory(lookup.key());
        }
        // An incomplete lookup can also yield an empty value.
        byte[] value = cachedValue.getValue();
        if (value == null || value.length == 0) {
            return false;
        }
        results.logicThreadByteCount += value.length;
        results.setValue(index, value);
        return true;
    }

    /** {@code keyMayExist} also returns false if it meets damage, which a reader thread then reports. */
    private boolean isAbsentFromMemory(byte[] key) {
        try {
            return database.rocks.get(cacheOnlyOptions, key, EMPTY_BUFFER) == RocksDB.NOT_FOUND;
        } catch (RocksDBException e) {
            return false;
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record CacheMiss(byte[] key, int index, long changeCount) {}

    private record PendingKey(KeyLookup lookup, Results results, int index) {}

    private interface DatabaseRead {
        byte @Nullable [] readValue(byte[] key) throws RocksDBException;
    }

    /** The values of one call. Each index is set once, by any thread. */
    private static final class Results {
        private final List<byte @Nullable []> values;
        private final long maxBytes;
        private final Consumer<List<byte @Nullable []>> onValues;
        private final AtomicInteger unreadCount = new AtomicInteger();
        private long byteCount;
        private long logicThreadByteCount;

        Results(int keyCount, long maxBytes, Consumer<List<byte @Nullable []>> onValues) {
            this.onValues = onValues;
            values = new ArrayList<>(Collections.nCopies(keyCount, null));
            this.maxBytes = maxBytes;
        }

        void deliverValues() {
            onValues.accept(values);
        }

        synchronized boolean hasCapacity(int index) {
            return (index == 0 ? 0 : byteCount) < maxBytes;
        }

        synchronized void setValue(int index, byte @Nullable [] value) {
            if (value != null) {
                values.set(index, hasCapacity(index) ? value : KeyValueStore.OMITTED_VALUE);
                byteCount += value.length;
            }
        }
    }
}
