package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.ChunkSample;
import io.shardfence.protocol.wire.ChunkSizes;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.MeasuredChunk;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import net.openhft.hashing.LongHashFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The estimated size of each chunk that has ever had a row here. A chunk is either owned or staged once on a shard, so
 * the chunk index alone identifies a sample.
 */
public final class ChunkSamples {
    /** Counted for each row, so that no row has size 0. */
    private static final int ROW_OVERHEAD_BYTES = 8;

    /** Shared among the chunks, which limits a replica's samples to about 2 MiB. */
    private static final int MAX_ENTRY_COUNT = 1 << 18;

    private static final int MAX_ENTRIES_PER_CHUNK = 512;
    private static final int MIN_ENTRIES_PER_CHUNK = 4;
    /** Independent of the hash that gives a key its position. */
    private static final LongHashFunction HASH = LongHashFunction.xx(1);

    private final KeyValueStore store;
    private final Int2ObjectLinkedOpenHashMap<ByteSample> samples = new Int2ObjectLinkedOpenHashMap<>();

    private final RoaringBitmap occupiedChunks = new RoaringBitmap();
    private final RoaringBitmap inheritingChunks = new RoaringBitmap();
    private final IntLinkedOpenHashSet dirtyChunks = new IntLinkedOpenHashSet();
    private LargestChunks largestChunks = new LargestChunks(samples);

    ChunkSamples(KeyValueStore store) {
        this.store = store;
        StoreKeys.scanIndexedTable(
                store, StoreKeys.SAMPLE, (chunk, value) -> putSample(chunk, ByteSample.decode(ByteBuffer.wrap(value))));
    }

    static int getRowBytes(int keyLength, int valueLength) {
        return ROW_OVERHEAD_BYTES + keyLength + valueLength;
    }

    public long sumBytes(int start, int end) {
        long total = 0;
        for (int chunk = findOccupied(start); chunk < end; chunk = findOccupied(chunk + 1)) {
            total += samples.get(chunk).getByteCount();
        }
        return total;
    }

    public double estimateRowCount(int start, int end) {
        double total = 0;
        for (int chunk = findOccupied(start); chunk < end; chunk = findOccupied(chunk + 1)) {
            total += samples.get(chunk).estimateRowCount();
        }
        return total;
    }

    /** Nothing verifies the samples against the rows, so this must not decide whether a row exists. */
    boolean hasSamples(int start, int end) {
        return findOccupied(start) < end;
    }

    /** Records that the row has {@code value}, where null means no row. Returns the change in the chunk's size. */
    long recordRow(int chunk, byte[] rowKey, byte @Nullable [] value) {
        ByteSample sample = samples.get(chunk);
        if (sample == null) {
            sample = new ByteSample();
            putSample(chunk, sample);
            dirtyChunks.add(chunk);
        }
        long oldByteCount = sample.getByteCount();
        if (updateSample(sample, rowKey, value)) {
            largestChunks.recordSize(chunk, sample.getByteCount());
            dirtyChunks.add(chunk);
        }
        return sample.getByteCount() - oldByteCount;
    }

    /** Returns whether {@code sample} changed. */
    boolean updateSample(ByteSample sample, byte[] rowKey, byte @Nullable [] value) {
        return updateSample(sample, rowKey, StoreKeys.getKeyLength(rowKey), value, getMaxEntryCount(samples.size()));
    }

    /** The user's key is the last {@code keyLength} bytes of {@code rowKey}. Any thread may call it. */
    static boolean updateSample(
            ByteSample sample, byte[] rowKey, int keyLength, byte @Nullable [] value, int maxEntryCount) {
        // The storage id is left out, because it differs between donor and recipient.
        return sample.setRowSize(
                HASH.hashBytes(rowKey, rowKey.length - keyLength, keyLength),
                value == null ? 0 : getRowBytes(keyLength, value.length),
                maxEntryCount);
    }

    /** Divides each chunk's bytes evenly among its {@code factor} parts, until {@link ChunkMeasurement} corrects that. */
    void splitChunks(int factor) {
        Map<Integer, ByteSample> parents = new TreeMap<>(samples);
        int maxEntryCount = getMaxEntryCount(parents.size() * factor);
        clear(0, Integer.MAX_VALUE);
        largestChunks = new LargestChunks(samples);
        parents.forEach((chunk, parent) -> {
            for (int index = 0; index < factor; index++) {
                putSample(
                        chunk * factor + index,
                        parent.createPart((parent.getByteCount() + index) / factor, maxEntryCount));
                dirtyChunks.add(chunk * factor + index);
            }
        });
    }

    /** Returns the first chunk from {@code start} whose sample is inherited, or -1. */
    int findInheriting(int start) {
        return (int) inheritingChunks.nextValue(start);
    }

    ByteString encodeSample(int chunk) {
        return UnsafeByteOperations.unsafeWrap(samples.get(chunk).encode());
    }

    /** Returns the change in the chunk's size. */
    long replaceInheritedSample(MeasuredChunk measured) {
        ByteSample current = samples.get(measured.getChunk());
        if (current == null || !current.isInherited()) {
            return 0;
        }
        ByteSample sample = ByteSample.decode(measured.getMeasuredSample().asReadOnlyByteBuffer());
        sample.replayChanges(
                ByteSample.decode(measured.getInheritedSample().asReadOnlyByteBuffer()),
                current,
                getMaxEntryCount(samples.size()));
        putSample(measured.getChunk(), sample);
        dirtyChunks.add(measured.getChunk());
        return sample.getByteCount() - current.getByteCount();
    }

    void exportSamples(int start, int end, CopyBatch.Builder batch) {
        for (int chunk = findOccupied(start); chunk < end; chunk = findOccupied(chunk + 1)) {
            batch.addSamples(ChunkSample.newBuilder().setChunk(chunk).setSample(encodeSample(chunk)));
        }
    }

    void importSample(ChunkSample sample) {
        putSample(sample.getChunk(), ByteSample.decode(sample.getSample().asReadOnlyByteBuffer()));
        dirtyChunks.add(sample.getChunk());
    }

    /** Adds the rows of {@code added} to the sample of {@code chunk}, and returns the change in the chunk's size. */
    long addSample(int chunk, ByteSample added) {
        ByteSample sample = samples.containsKey(chunk) ? samples.get(chunk) : new ByteSample();
        long oldByteCount = sample.getByteCount();
        sample.addRows(added, getMaxEntryCount(samples.size()));
        putSample(chunk, sample);
        dirtyChunks.add(chunk);
        return sample.getByteCount() - oldByteCount;
    }

    void clear(int start, int end) {
        for (int chunk = findOccupied(start); chunk < end; chunk = findOccupied(chunk + 1)) {
            samples.remove(chunk);
            occupiedChunks.remove(chunk);
            inheritingChunks.remove(chunk);
            dirtyChunks.add(chunk);
        }
    }

    public ChunkSizes computeSizes() {
        return largestChunks.computeSizes();
    }

    void saveChanges() {
        while (!dirtyChunks.isEmpty()) {
            int chunk = dirtyChunks.removeFirstInt();
            ByteSample sample = samples.get(chunk);
            byte[] key = StoreKeys.encodeIndex(StoreKeys.SAMPLE, chunk);
            if (sample == null) {
                store.delete(key);
            } else {
                store.put(key, sample.encode());
            }
        }
    }

    private void putSample(int chunk, ByteSample sample) {
        samples.put(chunk, sample);
        largestChunks.recordSize(chunk, sample.getByteCount());
        occupiedChunks.add(chunk);
        if (sample.isInherited()) {
            inheritingChunks.add(chunk);
        } else {
            inheritingChunks.remove(chunk);
        }
    }

    static int getMaxEntryCount(int sampleCount) {
        return Math.max(
                MIN_ENTRIES_PER_CHUNK, Math.min(MAX_ENTRIES_PER_CHUNK, MAX_ENTRY_COUNT / Math.max(1, sampleCount)));
    }

    /** Returns the first occupied chunk from {@code start}, or {@link Integer#MAX_VALUE}. */
    private int findOccupied(int start) {
        long chunk = occupiedChunks.nextValue(start);
        return chunk < 0 ? Integer.MAX_VALUE : (int) chunk;
    }
}
