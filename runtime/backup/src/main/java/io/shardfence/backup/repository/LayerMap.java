package io.shardfence.backup.repository;

import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.PartSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Says which part of a layer has each chunk, in 8 bytes for each range of chunks. */
final class LayerMap {
    private final List<PartSummary> parts = new ArrayList<>();
    /** Ascending. The high half of each is the end of a range, and the low half the index of its part. */
    private final long[] ranges;

    LayerMap(BackupLayer layer) {
        LongStream.Builder unsorted = LongStream.builder();
        for (PartSummary part : layer.getPartsList()) {
            part.getChunksList().forEach(range -> unsorted.add(((long) range.getEnd() << Integer.SIZE) | parts.size()));
            parts.add(part.toBuilder().clearChunks().build());
        }
        ranges = unsorted.build().sorted().toArray();
    }

    List<PartSummary> getParts() {
        return parts;
    }

    PartSummary getPart(int chunk) {
        return parts.get((int) findRange(chunk));
    }

    /** Returns a chunk above {@code chunk}, up to which the part stays the same. */
    int getRangeEnd(int chunk) {
        return (int) (findRange(chunk) >>> Integer.SIZE);
    }

    private long findRange(int chunk) {
        int index = Arrays.binarySearch(ranges, (chunk + 1L) << Integer.SIZE);
        return ranges[index < 0 ? -1 - index : index];
    }
}
