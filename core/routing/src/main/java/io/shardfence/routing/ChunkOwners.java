package io.shardfence.routing;

import static io.shardfence.routing.RouteTable.NO_SHARD;

import io.shardfence.protocol.ChunkSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * A shard, or {@link RouteTable#NO_SHARD}, for each chunk. It stores runs, because each router thread has its own copy of a map of
 * millions of chunks. Only the page that was last changed is expanded, so changes in ascending order encode each page once.
 */
final class ChunkOwners {
    private static final int PAGE_CHUNK_COUNT = 4_096;

    /** The runs of each page, ascending. A run has its offset in the upper 16 bits, and its owner in the lower. No array is modified. */
    private final int[][] pages;

    private final int chunkCount;
    private final short[] expandedOwners = new short[PAGE_CHUNK_COUNT];

    /** The page for which {@link #expandedOwners} replaces {@link #pages}, or -1. */
    private int expandedIndex = -1;

    ChunkOwners(int chunkCount) {
        this.chunkCount = chunkCount;
        pages = new int[(chunkCount + PAGE_CHUNK_COUNT - 1) / PAGE_CHUNK_COUNT][];
        Arrays.fill(pages, new int[] {encodeRun(0, NO_SHARD)});
    }

    int getOwner(int chunk) {
        int offset = chunk % PAGE_CHUNK_COUNT;
        if (chunk / PAGE_CHUNK_COUNT == expandedIndex) {
            return expandedOwners[offset];
        }
        int[] runs = pages[chunk / PAGE_CHUNK_COUNT];
        return (short) runs[findRun(runs, offset)];
    }

    /** Returns the first chunk after {@code chunk} that has another owner, or the chunk count. */
    int findRunEnd(int chunk) {
        encodeExpandedPage();
        int owner = getOwner(chunk);
        int end = chunk;
        while (end < chunkCount && getOwner(end) == owner) {
            int[] runs = pages[end / PAGE_CHUNK_COUNT];
            int offset = end % PAGE_CHUNK_COUNT;
            end += getOffset(runs, findRun(runs, offset) + 1) - offset;
        }
        return Math.min(end, chunkCount);
    }

    /** Sets the owner of the chunks from {@code start} to {@code end} (exclusive). */
    void setOwner(int start, int end, int owner) {
        for (int from = start; from < end; ) {
            int index = from / PAGE_CHUNK_COUNT;
            int pageStart = index * PAGE_CHUNK_COUNT;
            int to = Math.min(end, pageStart + PAGE_CHUNK_COUNT);
            if (to - from == PAGE_CHUNK_COUNT && index != expandedIndex) {
                pages[index] = new int[] {encodeRun(0, owner)};
            } else {
                expandPage(index);
                Arrays.fill(expandedOwners, from - pageStart, to - pageStart, (short) owner);
            }
            from = to;
        }
    }

    /** Returns a copy in which each chunk has become {@code factor} chunks. */
    ChunkOwners splitChunks(int factor) {
        encodeExpandedPage();
        ChunkOwners children = new ChunkOwners(chunkCount * factor);
        for (int index = 0; index < pages.length; index++) {
            int pageStart = index * PAGE_CHUNK_COUNT;
            int[] runs = pages[index];
            for (int run = 0; run < runs.length; run++) {
                int end = Math.min(chunkCount, pageStart + getOffset(runs, run + 1));
                children.setOwner((pageStart + getOffset(runs, run)) * factor, end * factor, (short) runs[run]);
            }
        }
        return children;
    }

    private void expandPage(int index) {
        if (index != expandedIndex) {
            encodeExpandedPage();
            expandedIndex = index;
            int[] runs = pages[index];
            for (int run = 0; run < runs.length; run++) {
                Arrays.fill(expandedOwners, getOffset(runs, run), getOffset(runs, run + 1), (short) runs[run]);
            }
        }
    }

    private void encodeExpandedPage() {
        if (expandedIndex >= 0) {
            IntArrayList runs = new IntArrayList();
            for (int start = 0;
                    start < PAGE_CHUNK_COUNT;
                    start = ChunkSpace.findRunEnd(expandedOwners, start, PAGE_CHUNK_COUNT)) {
                runs.add(encodeRun(start, expandedOwners[start]));
            }
            pages[expandedIndex] = runs.toIntArray();
            expandedIndex = -1;
        }
    }

    private static int findRun(int[] runs, int offset) {
        // The lower 16 bits of NO_SHARD are all set, so no run that begins at the offset sorts after this key.
        int index = Arrays.binarySearch(runs, encodeRun(offset, NO_SHARD));
        return index >= 0 ? index : -index - 2;
    }

    private static int encodeRun(int offset, int owner) {
        return (offset << Short.SIZE) | (owner & 0xffff);
    }

    /** The offset after the last run is the size of a page. */
    private static int getOffset(int[] runs, int run) {
        return run < runs.length ? runs[run] >> Short.SIZE : PAGE_CHUNK_COUNT;
    }
}
