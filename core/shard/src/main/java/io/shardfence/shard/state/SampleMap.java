package io.shardfence.shard.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The samples by chunk, in pages that know their total size. The sum or removal of a range visits single chunks only at its ends. */
final class SampleMap {
    private static final int CHUNKS_PER_PAGE = 1 << 10;

    private final Int2ObjectLinkedOpenHashMap<Page> pages = new Int2ObjectLinkedOpenHashMap<>();
    private final RoaringBitmap occupiedChunks = new RoaringBitmap();
    private int sampleCount;

    private static final class Page {
        final Int2ObjectLinkedOpenHashMap<ByteSample> samples = new Int2ObjectLinkedOpenHashMap<>(2);
        long byteCount;
    }

    int size() {
        return sampleCount;
    }

    @Nullable
    ByteSample find(int chunk) {
        Page page = pages.get(chunk / CHUNKS_PER_PAGE);
        return page == null ? null : page.samples.get(chunk);
    }

    /** {@code chunk} must have a sample. */
    ByteSample get(int chunk) {
        return pages.get(chunk / CHUNKS_PER_PAGE).samples.get(chunk);
    }

    int[] listChunks() {
        return occupiedChunks.toArray();
    }

    /** Returns the first chunk from {@code start} that has a sample, or {@link Integer#MAX_VALUE}. */
    int findOccupied(int start) {
        long chunk = occupiedChunks.nextValue(start);
        return chunk < 0 ? Integer.MAX_VALUE : (int) chunk;
    }

    void put(int chunk, ByteSample sample) {
        Page page = pages.computeIfAbsent(chunk / CHUNKS_PER_PAGE, unused -> new Page());
        ByteSample previous = page.samples.put(chunk, sample);
        page.byteCount += sample.getByteCount() - (previous == null ? 0 : previous.getByteCount());
        sampleCount += previous == null ? 1 : 0;
        occupiedChunks.add(chunk);
    }

    /** Must follow each change of the size of {@code chunk}'s sample. */
    void recordGrowth(int chunk, long growthBytes) {
        pages.get(chunk / CHUNKS_PER_PAGE).byteCount += growthBytes;
    }

    long sumBytes(int start, int end) {
        long total = 0;
        for (int chunk = findOccupied(start); chunk < end; ) {
            boolean isWholePage = containsPage(start, end, chunk);
            total += isWholePage
                    ? pages.get(chunk / CHUNKS_PER_PAGE).byteCount
                    : get(chunk).getByteCount();
            chunk = findOccupied(isWholePage ? getPageEnd(chunk) : chunk + 1);
        }
        return total;
    }

    /** Returns the removed chunks. */
    RoaringBitmap removeRange(int start, int end) {
        RoaringBitmap removed = occupiedChunks.selectRange(start, end);
        for (int chunk = findOccupied(start); chunk < end; ) {
            Page page = pages.get(chunk / CHUNKS_PER_PAGE);
            boolean removesPage = containsPage(start, end, chunk) || page.samples.size() == 1;
            if (removesPage) {
                pages.remove(chunk / CHUNKS_PER_PAGE);
            } else {
                page.byteCount -= page.samples.remove(chunk).getByteCount();
            }
            chunk = findOccupied(removesPage ? getPageEnd(chunk) : chunk + 1);
        }
        occupiedChunks.remove((long) start, end);
        sampleCount -= removed.getCardinality();
        return removed;
    }

    private static boolean containsPage(int start, int end, int chunk) {
        return start <= getPageEnd(chunk) - CHUNKS_PER_PAGE && getPageEnd(chunk) <= end;
    }

    private static int getPageEnd(int chunk) {
        return (chunk / CHUNKS_PER_PAGE + 1) * CHUNKS_PER_PAGE;
    }
}
