package io.shardfence.storage.rocks.overlay;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore.FailureRecord;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The writes that the database does not have yet: the open batch, and the committed ones that wait for the writer. Only
 * the logic thread uses it. A batch stays until the database has it, so a key that is absent here is current there.
 */
public final class Overlay {
    /** The heap that a write takes beyond its keys and value. */
    private static final int WRITE_OVERHEAD_BYTES = 112;

    /** Newest first, so the first is the open one. */
    private final ArrayDeque<Batch> batches = new ArrayDeque<>(List.of(new Batch(0)));

    private final ArrayDeque<Ingestion> ingestions = new ArrayDeque<>();
    private final RowCache cache;

    /** A copy of {@link #ingestions} for other threads. */
    private volatile List<Ingestion> publishedIngestions = List.of();

    private long nextIndex;
    private int handedOverWriteCount;
    private long committedByteCount;
    private long newByteCount;

    public Overlay(RowCache cache) {
        this.cache = cache;
    }

    public void addPoint(byte[] key, byte @Nullable [] value) {
        long keyHash = cache.hashKey(key);
        cache.invalidateKey(keyHash);
        Write.Point point = new Write.Point(nextIndex, key, value);
        Batch batch = addWrite(point, (int) keyHash, point.getByteCount());
        if (batch.isIndexedEagerly) {
            batch.indexNewPoints();
        }
    }

    public void addRangeDeletion(KeyRange range) {
        cache.invalidateRange(range);
        Write deletion = new Write.RangeDeletion(nextIndex, range);
        addWrite(deletion, 0, range.start().length + range.end().length)
                .rangeDeletions
                .put(range, deletion);
    }

    public Ingestion addIngestion(
            List<Path> paths, @Nullable FailureRecord failureRecord, Function<Path, Optional<KeyRange>> rangeReader) {
        Ingestion ingestion = new Ingestion(nextIndex, paths, failureRecord, rangeReader);
        addWrite(ingestion, 0, 0);
        ingestions.add(ingestion);
        publishedIngestions = List.copyOf(ingestions);
        return ingestion;
    }

    /** Returns the writes of the open batch since the last call, for the writer. */
    public List<Write> takeNewWrites() {
        List<Write> writes = batches.getFirst().writes;
        List<Write> newWrites = new ArrayList<>(writes.subList(handedOverWriteCount, writes.size()));
        handedOverWriteCount = writes.size();
        return newWrites;
    }

    /** Opens a new batch. Any thread runs the returned task once the database has the previous one. */
    public Runnable closeBatch() {
        removeWrittenBatches();
        Batch batch = batches.getFirst();
        batch.endIndex = nextIndex;
        batch.commitTimeNs = System.nanoTime();
        committedByteCount += batch.byteCount;
        handedOverWriteCount = 0;
        batches.addFirst(new Batch(batch.pointIndexes.size()));
        batches.getFirst().isIndexedEagerly = batch.hasLookup;
        return () -> batch.written = true;
    }

    /** Returns the size of the keys and values that were added since the last call. */
    public long takeNewByteCount() {
        long byteCount = newByteCount;
        newByteCount = 0;
        return byteCount;
    }

    public long getUncommittedByteCount() {
        return batches.getFirst().byteCount;
    }

    public long getCommittedByteCount() {
        removeWrittenBatches();
        return committedByteCount;
    }

    public int getCommittedBatchCount() {
        removeWrittenBatches();
        return batches.size() - 1;
    }

    /** Returns how long the oldest committed batch has waited, or 0 if there is none. */
    public long getOldestBatchAgeMs() {
        return getCommittedBatchCount() == 0
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - batches.getLast().commitTimeNs);
    }

    public KeyLookup lookUp(byte[] key) {
        removeWrittenBatches();
        Write write = findLatestWrite(key);
        if (ingestions.isEmpty()) {
            return new KeyLookup(key, write, List.of());
        }
        long index = write == null ? -1 : write.index();
        return new KeyLookup(
                key,
                write,
                ingestions.stream()
                        .filter(ingestion -> ingestion.index() > index)
                        .toList());
    }

    /** As {@link RowCache#peekValue}, and like it for any thread. Other writes have invalidated their keys already. */
    public byte @Nullable [] readCached(byte[] key) {
        List<Ingestion> pendingIngestions = publishedIngestions;
        for (int index = 0; index < pendingIngestions.size(); index++) {
            if (pendingIngestions.get(index).mayChange(key)) {
                return RowCache.MISS;
            }
        }
        return cache.peekValue(key);
    }

    /** Visits all writes, oldest first. */
    public void forEachWrite(Consumer<Write> visitor) {
        removeWrittenBatches();
        batches.descendingIterator().forEachRemaining(batch -> batch.writes.forEach(visitor));
    }

    private @Nullable Write findLatestWrite(byte[] key) {
        int keyHash = (int) cache.hashKey(key);
        for (Batch batch : batches) {
            batch.hasLookup = true;
            batch.isIndexedEagerly = true;
            batch.indexNewPoints();
            Write point = batch.findPoint(key, keyHash);
            RangeMap.Entry<Write> deletion = batch.rangeDeletions.findEntry(key);
            if (deletion != null
                    && (point == null || point.index() < deletion.value().index())) {
                return deletion.value();
            } else if (point != null) {
                return point;
            }
        }
        return null;
    }

    private Batch addWrite(Write write, int keyHash, int byteCount) {
        Batch batch = batches.getFirst();
        batch.writes.add(write);
        batch.keyHashes.add(keyHash);
        batch.byteCount += byteCount + WRITE_OVERHEAD_BYTES;
        newByteCount += byteCount;
        nextIndex++;
        return batch;
    }

    private void removeWrittenBatches() {
        while (batches.getLast().written) {
            Batch batch = batches.removeLast();
            committedByteCount -= batch.byteCount;
            while (!ingestions.isEmpty() && ingestions.element().index() < batch.endIndex) {
                // Its range is known only now. Until now KeyLookup.isCacheable has kept its keys from the cache.
                ingestions.remove().listChangedRanges().forEach(cache::invalidateRange);
                publishedIngestions = List.copyOf(ingestions);
            }
        }
    }

    private static final class Batch {
        final List<Write> writes = new ArrayList<>();
        /** For each of {@link #writes}. That of a write which is no point is 0. */
        final IntArrayList keyHashes = new IntArrayList();
        /** By key hash, the last index in {@link #writes}. It has no object for each key, which the collector would have to copy. */
        final Int2IntOpenHashMap pointIndexes;

        final RangeMap<Write> rangeDeletions = new RangeMap<>();
        long byteCount;
        long endIndex;
        long commitTimeNs;
        volatile boolean written;

        /** {@link #pointIndexes} covers this many writes. A store that nobody reads, as on most followers, indexes none. */
        int indexedWriteCount;

        /** Set if this batch or the previous one has had a lookup, so that steady reads meet no backlog. */
        boolean isIndexedEagerly;

        boolean hasLookup;

        Batch(int expectedKeyCount) {
            pointIndexes = new Int2IntOpenHashMap(expectedKeyCount);
        }

        /** Returns the last write of {@code key}. It passes other writes only if another key has the same hash. */
        Write.@Nullable Point findPoint(byte[] key, int keyHash) {
            for (int index = pointIndexes.getOrDefault(keyHash, -1); index >= 0; index--) {
                if (keyHashes.getInt(index) == keyHash
                        && writes.get(index) instanceof Write.Point point
                        && Arrays.equals(point.key(), key)) {
                    return point;
                }
            }
            return null;
        }

        void indexNewPoints() {
            for (; indexedWriteCount < writes.size(); indexedWriteCount++) {
                pointIndexes.put(keyHashes.getInt(indexedWriteCount), indexedWriteCount);
            }
        }
    }
}
