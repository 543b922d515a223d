package io.shardfence.simulator.invariant;

import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyRecord;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Converts the wire forms of sets of chunks. */
public final class ChunkSets {
    private ChunkSets() {}

    public static RoaringBitmap fromRanges(List<ChunkRange> ranges) {
        RoaringBitmap chunks = new RoaringBitmap();
        ranges.forEach(range -> chunks.add((long) range.getStart(), range.getEnd()));
        return chunks;
    }

    /** Returns the same positions among {@code factor} times as many chunks. */
    static RoaringBitmap scaleChunks(RoaringBitmap chunks, int factor) {
        RoaringBitmap scaled = new RoaringBitmap();
        chunks.forEach((int chunk) -> scaled.add((long) chunk * factor, (chunk + 1L) * factor));
        return scaled;
    }

    public static RoaringBitmap fromMove(CopyRecord move) {
        RoaringBitmap chunks = new RoaringBitmap();
        for (int index = 0; index < move.getBoundsCount(); index += 2) {
            chunks.add((long) move.getBounds(index), move.getBounds(index + 1));
        }
        return chunks;
    }
}
