package io.shardfence.checker;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The owner of every position, with a digest of each shard's positions. */
final class OwnershipMap {
    private static final int NO_OWNER = -1;

    /** Maps the first position of each maximal run of one owner to that owner. */
    private final TreeMap<Long, Integer> runs = new TreeMap<>(Long::compareUnsigned);

    private final Int2LongOpenHashMap digests = new Int2LongOpenHashMap();

    OwnershipMap() {
        runs.put(0L, NO_OWNER);
    }

    boolean isOwnedBy(PositionRange range, int shard) {
        Long nextRun = runs.higherKey(range.start());
        return getOwner(range.start()) == shard && (nextRun == null || !range.contains(nextRun));
    }

    int getOwner(long position) {
        return Objects.requireNonNull(runs.floorEntry(position)).getValue();
    }

    /** Gives {@code range} to {@code owner}. The digests remain right if {@code previousOwner} owned all of it. */
    void transferRange(PositionRange range, int previousOwner, int owner) {
        digests.addTo(previousOwner, -range.computeDigest());
        digests.addTo(owner, range.computeDigest());
        if (range.end() != -1) {
            int nextOwner = getOwner(range.end() + 1);
            if (nextOwner == owner) {
                runs.remove(range.end() + 1);
            } else {
                runs.put(range.end() + 1, nextOwner);
            }
        }
        runs.subMap(range.start(), true, range.end(), true).clear();
        if (range.start() == 0 || getOwner(range.start() - 1) != owner) {
            runs.put(range.start(), owner);
        }
    }

    void assignRange(OwnedRange owned) {
        transferRange(owned.range(), NO_OWNER, owned.owner());
    }

    Int2LongMap copyDigests() {
        return digests.clone();
    }

    /** Returns a description of the first gap or overlap among {@code ranges}, or null if they partition all positions. */
    static @Nullable String findPartitionError(List<OwnedRange> ranges) {
        List<OwnedRange> sorted = new ArrayList<>(ranges);
        sorted.sort(Comparator.comparing(owned -> owned.range().start(), Long::compareUnsigned));
        OwnedRange previous = null;
        for (OwnedRange owned : sorted) {
            if (previous != null && previous.range().contains(owned.range().start())) {
                return previous + " overlaps " + owned;
            }
            if (owned.range().start()
                    != (previous == null ? 0 : previous.range().end() + 1)) {
                return "no shard claims the position before " + owned;
            }
            previous = owned;
        }
        return previous != null && previous.range().end() == -1 ? null : "no shard claims the last position";
    }
}
