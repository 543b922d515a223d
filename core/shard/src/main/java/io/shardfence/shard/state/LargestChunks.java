package io.shardfence.shard.state;

import io.shardfence.protocol.wire.ChunkSize;
import io.shardfence.protocol.wire.ChunkSizes;
import java.util.Comparator;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds a shard's largest chunks, and an upper bound on the others. A scan of 300,000 chunks stalls the event loop for
 * tens of milliseconds, so between scans it visits only the chunks above the bound, which then can only grow.
 */
final class LargestChunks {
    private static final int LARGEST_CHUNK_COUNT = 32;
    /** The mean number of chunks that scans visit for each result. */
    private static final int SCANNED_CHUNKS_PER_RESULT = 4096;

    private final SampleMap samples;
    private final RoaringBitmap candidates = new RoaringBitmap();
    private long maxOtherByteCount = Long.MAX_VALUE;
    /** The first result needs a scan, whatever the number of chunks. */
    private long scanCredit = Integer.MAX_VALUE;

    LargestChunks(SampleMap samples) {
        this.samples = samples;
    }

    void recordSize(int chunk, long byteCount) {
        if (byteCount > maxOtherByteCount) {
            candidates.add(chunk);
        }
    }

    ChunkSizes computeSizes() {
        scanCredit += SCANNED_CHUNKS_PER_RESULT;
        boolean scans = scanCredit >= samples.size();
        if (scans) {
            scanCredit = 0;
            maxOtherByteCount = 0;
        }
        TreeSet<ChunkSize> largest =
                new TreeSet<>(Comparator.comparingLong(ChunkSize::getByteCount).thenComparingInt(ChunkSize::getChunk));
        for (int chunk : scans ? samples.listChunks() : candidates.toArray()) {
            ByteSample sample = samples.find(chunk);
            if (sample != null && sample.getByteCount() > maxOtherByteCount) {
                largest.add(ChunkSize.newBuilder()
                        .setChunk(chunk)
                        .setByteCount(sample.getByteCount())
                        .build());
                if (largest.size() > LARGEST_CHUNK_COUNT) {
                    maxOtherByteCount = largest.first().getByteCount();
                    largest.remove(largest.first());
                }
            }
        }
        candidates.clear();
        largest.forEach(size -> candidates.add(size.getChunk()));
        return ChunkSizes.newBuilder()
                .addAllLargestChunks(largest)
                .setMaxOtherByteCount(maxOtherByteCount)
                .build();
    }
}
