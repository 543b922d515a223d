package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.ChunkSample;
import io.shardfence.protocol.wire.ChunkSizes;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.MeasuredChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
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
    /** More samples are deleted from the store as one range, which its readers must then skip. */
    private static final int MAX_SINGLE_DELETION_COUNT = 1 << 10;

    /** Independent of the hash that gives a key its position. */
    private static final LongHashFunction HASH = LongHashFunction.xx(1);

    private final KeyValueStore store;
    private final SampleMap samples = new SampleMap();

    private final RoaringBitmap inheritingChunks = new RoaringBitmap();
    private final RoaringBitmap dirtyChunks = new RoaringBitmap();
    private final List<KeyRange> clearedRanges = new ArrayList<>();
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
        return samples.sumBytes(start, end);
    }

    public double estimateRowCount(int start, int end) {
        double total = 0;
        for (int chunk = samples.findOccupied(start); chunk < end; chunk = samples.findOccupied(chunk + 1)) {
            total += samples.get(chunk).estimateRowCount();
        }
        return total;
    }

    /** Nothing verifies the samples against the rows, so this must not decide whether a row exists. */
    boolean hasSamples(int start, int end) {
        return samples.findOccupied(start) < end;
    }

    /** Records that the row has {@code value}, where null means no row. Returns the change in the chunk's size. */
    long recordRow(int chunk, byte[] rowKey, byte @Nullable [] value) {
        ByteSample sample = samples.find(chunk);
        if (sample == null) {
            sample = new ByteSample();
            putSample(chunk, sample);
            dirtyChunks.add(chunk);
        }
        long oldByteCount = sample.getByteCount();
        if (updateSample(sample, rowKey, value)) {
            samples.recordGrowth(chunk, sample.getByteCount() - oldByteCount);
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
        NavigableMap<Integer, ByteSample> parents = new TreeMap<>();
        Arrays.stream(samples.listChunks()).forEach(chunk -> parents.put(chunk, samples.get(chunk)));
        int maxEntryCount = getMaxEntryCount(parents.size() * factor);
        // The bitmap would visit each of the 32,768 blocks of an unbounded range.
        clear(0, parents.isEmpty() ? 0 : parents.lastKey() + 1);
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
        ByteSample current = samples.find(measured.getChunk());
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
        for (int chunk = samples.findOccupied(start); chunk < end; chunk = samples.findOccupied(chunk + 1)) {
            batch.addSamples(ChunkSample.newBuilder().setChunk(chunk).setSample(encodeSample(chunk)));
        }
    }

    void importSample(ChunkSample sample) {
        putSample(sample.getChunk(), ByteSample.decode(sample.getSample().asReadOnlyByteBuffer()));
        dirtyChunks.add(sample.getChunk());
    }

    /** Adds the rows of {@code added} to the sample of {@code chunk}, and returns the change in the chunk's size. */
    long addSample(int chunk, ByteSample added) {
        if (samples.find(chunk) == null) {
            samples.put(chunk, new ByteSample());
        }
        ByteSample sample = samples.get(chunk);
        long oldByteCount = sample.getByteCount();
        sample.addRows(added, getMaxEntryCount(samples.size()));
        samples.recordGrowth(chunk, sample.getByteCount() - oldByteCount);
        putSample(chunk, sample);
        dirtyChunks.add(chunk);
        return sample.getByteCount() - oldByteCount;
    }

    void clear(int start, int end) {
        RoaringBitmap removed = samples.removeRange(start, end);
        inheritingChunks.andNot(removed);
        if (removed.getCardinality() <= MAX_SINGLE_DELETION_COUNT) {
            dirtyChunks.or(removed);
        } else {
            dirtyChunks.andNot(removed);
            clearedRanges.add(new KeyRange(
                    StoreKeys.encodeIndex(StoreKeys.SAMPLE, start), StoreKeys.encodeIndex(StoreKeys.SAMPLE, end)));
        }
    }

    public ChunkSizes computeSizes() {
        return largestChunks.computeSizes();
    }

    void saveChanges() {
        clearedRanges.forEach(range -> store.deleteRange(range.start(), range.end()));
        clearedRanges.clear();
        for (int chunk : dirtyChunks.toArray()) {
            ByteSample sample = samples.find(chunk);
            byte[] key = StoreKeys.encodeIndex(StoreKeys.SAMPLE, chunk);
            if (sample == null) {
                store.delete(key);
            } else {
                store.put(key, sample.encode());
            }
        }
        dirtyChunks.clear();
    }

    private void putSample(int chunk, ByteSample sample) {
        samples.put(chunk, sample);
        largestChunks.recordSize(chunk, sample.getByteCount());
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
}
