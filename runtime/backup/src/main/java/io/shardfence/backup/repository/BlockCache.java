package io.shardfence.backup.repository;

import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.RowList;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** For one thread's recently read data files, the block in which the last range ended. Ranges ascend, so the next one may begin there. */
final class BlockCache {
    /** Beyond one file for each run of a merge, for the runs of other shards and for the files that runs have left. */
    private static final int SPARE_FILE_COUNT = 16;

    /** Least recently used first. */
    private final Object2ObjectLinkedOpenHashMap<String, Block> blocksByFile = new Object2ObjectLinkedOpenHashMap<>();

    private int maxFileCount = SPARE_FILE_COUNT;

    private record Block(BlobReference reference, RowList rows) {}

    /** Each range visits the runs in the same order, so every lookup would miss in a cache for fewer than {@code runCount}. */
    void reserveRuns(int runCount) {
        maxFileCount = Math.max(maxFileCount, runCount + SPARE_FILE_COUNT);
    }

    @Nullable
    RowList findRows(BlobReference reference) {
        Block block = blocksByFile.getAndMoveToLast(reference.getFile());
        return block != null && block.reference().equals(reference) ? block.rows() : null;
    }

    void addRows(BlobReference reference, RowList rows) {
        blocksByFile.putAndMoveToLast(reference.getFile(), new Block(reference, rows));
        if (blocksByFile.size() > maxFileCount) {
            blocksByFile.removeFirst();
        }
    }
}
