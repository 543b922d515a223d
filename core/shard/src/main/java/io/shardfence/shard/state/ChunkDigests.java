package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.ChunkSize;
import io.shardfence.protocol.wire.ChunkSizes;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.TreeSet;

/**
 * The byte count and checksum of each chunk's rows, kept current by every write so that a freeze reads no row. A chunk is
 * either owned or staged once on a shard, so the chunk index alone identifies a digest.
 */
public final class ChunkDigests {
    private static final int PAGE_CHUNKS = 64;
    private static final int BYTE_COUNT = 0;
    private static final int CHECKSUM = PAGE_CHUNKS;
    private static final int STORED_DIGEST_BYTES = 1 + 2 * Long.BYTES;
    private static final int LARGEST_CHUNK_COUNT = 32;

    private final KeyValueStore store;
    private final Int2ObjectLinkedOpenHashMap<long[]> pages = new Int2ObjectLinkedOpenHashMap<>();
    private final IntLinkedOpenHashSet dirtyPages = new IntLinkedOpenHashSet();

    /** For each chunk, the number of writes whose change is unknown until the store has read the old value. */
    private final Int2IntLinkedOpenHashMap pendingChangeCounts = new Int2IntLinkedOpenHashMap();

    ChunkDigests(KeyValueStore store) {
        this.store = store;
        StoreKeys.scanTable(store, StoreKeys.DIGEST_PAGE, (index, value) -> pages.put(index, decodePage(value)));
    }

    public long sumBytes(int start, int end) {
        awaitPendingChanges(start, end);
        return sumColumn(start, end, BYTE_COUNT);
    }

    /** Returns false only if the chunks have no row. Unlike the sums, it never waits for the store. */
    boolean mayHaveRows(int start, int end) {
        for (int chunk = start; chunk < end; chunk += PAGE_CHUNKS) {
            if (sumColumn(chunk, Math.min(end, chunk + PAGE_CHUNKS), BYTE_COUNT) != 0) {
                return true;
            }
        }
        return hasPendingChanges(start, end);
    }

    void beginPendingChange(int chunk) {
        pendingChangeCounts.addTo(chunk, 1);
    }

    void endPendingChange(int chunk) {
        if (pendingChangeCounts.addTo(chunk, -1) == 1) {
            pendingChangeCounts.remove(chunk);
        }
    }

    /** Makes the digests of these chunks exact, so that no replicated result depends on the store's timing. */
    void awaitPendingChanges(int start, int end) {
        if (hasPendingChanges(start, end)) {
            store.finishExchanges();
        }
    }

    long sumChecksums(int start, int end) {
        awaitPendingChanges(start, end);
        return sumColumn(start, end, CHECKSUM);
    }

    void add(int chunk, long byteCount, long checksum) {
        long[] page = pages.get(chunk / PAGE_CHUNKS);
        if (page == null) {
            page = new long[2 * PAGE_CHUNKS];
            pages.put(chunk / PAGE_CHUNKS, page);
        }
        page[BYTE_COUNT + chunk % PAGE_CHUNKS] += byteCount;
        page[CHECKSUM + chunk % PAGE_CHUNKS] += checksum;
        dirtyPages.add(chunk / PAGE_CHUNKS);
    }

    void clear(int start, int end) {
        for (int chunk = start; chunk < end; chunk++) {
            long byteCount = sumBytes(chunk, chunk + 1);
            if (byteCount != 0) {
                add(chunk, -byteCount, -sumChecksums(chunk, chunk + 1));
            }
        }
    }

    public ChunkSizes computeSizes() {
        TreeSet<ChunkSize> largest =
                new TreeSet<>(Comparator.comparingLong(ChunkSize::getByteCount).thenComparingInt(ChunkSize::getChunk));
        long maxOtherByteCount = 0;
        for (var page : pages.int2ObjectEntrySet()) {
            long[] digests = page.getValue();
            for (int slot = 0; slot < PAGE_CHUNKS; slot++) {
                if (digests[BYTE_COUNT + slot] > maxOtherByteCount) {
                    largest.add(ChunkSize.newBuilder()
                            .setChunk(page.getIntKey() * PAGE_CHUNKS + slot)
                            .setByteCount(digests[BYTE_COUNT + slot])
                            .build());
                    if (largest.size() > LARGEST_CHUNK_COUNT) {
                        maxOtherByteCount = largest.first().getByteCount();
                        largest.remove(largest.first());
                    }
                }
            }
        }
        return ChunkSizes.newBuilder()
                .addAllLargestChunks(largest)
                .setMaxOtherByteCount(maxOtherByteCount)
                .build();
    }

    void saveCheckpoint() {
        awaitPendingChanges(0, Integer.MAX_VALUE);
        ByteBuffer buffer = ByteBuffer.allocate(PAGE_CHUNKS * STORED_DIGEST_BYTES);
        while (!dirtyPages.isEmpty()) {
            int index = dirtyPages.removeFirstInt();
            byte[] key = StoreKeys.encodeIndex(StoreKeys.DIGEST_PAGE, index);
            byte[] value = encodePage(pages.get(index), buffer.clear());
            if (value.length == 0) {
                pages.remove(index);
                store.delete(key);
            } else {
                store.put(key, value);
            }
        }
    }

    private boolean hasPendingChanges(int start, int end) {
        if (end == start + 1) {
            return pendingChangeCounts.containsKey(start);
        }
        for (IntIterator chunks = pendingChangeCounts.keySet().iterator(); chunks.hasNext(); ) {
            int chunk = chunks.nextInt();
            if (start <= chunk && chunk < end) {
                return true;
            }
        }
        return false;
    }

    private long sumColumn(int start, int end, int column) {
        long total = 0;
        int chunk = start;
        while (chunk < end) {
            long[] page = pages.get(chunk / PAGE_CHUNKS);
            int pageEnd = Math.min(end, (chunk / PAGE_CHUNKS + 1) * PAGE_CHUNKS);
            for (; page != null && chunk < pageEnd; chunk++) {
                total += page[column + chunk % PAGE_CHUNKS];
            }
            chunk = pageEnd;
        }
        return total;
    }

    private static byte[] encodePage(long[] page, ByteBuffer buffer) {
        for (int slot = 0; slot < PAGE_CHUNKS; slot++) {
            if (page[BYTE_COUNT + slot] != 0) {
                buffer.put((byte) slot).putLong(page[BYTE_COUNT + slot]).putLong(page[CHECKSUM + slot]);
            }
        }
        byte[] value = new byte[buffer.position()];
        buffer.flip().get(value);
        return value;
    }

    private static long[] decodePage(byte[] value) {
        long[] page = new long[2 * PAGE_CHUNKS];
        ByteBuffer buffer = ByteBuffer.wrap(value);
        while (buffer.hasRemaining()) {
            int slot = buffer.get();
            page[BYTE_COUNT + slot] = buffer.getLong();
            page[CHECKSUM + slot] = buffer.getLong();
        }
        return page;
    }
}
