package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.StoreRecord;
import io.shardfence.storage.rocks.overlay.RangeMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The table files of a checkpoint that overlap its range. A <i>base</i> is one with no file below it, so all other entries of its keys are later. */
final class CheckpointLayout {
    /**
     * Except in level 0, the earlier versions of a key come first. A compaction can end a file between two versions of a key, and the next
     * file of that level then has the earlier one, so it counts as below.
     */
    private static final Comparator<LiveTable> LOWEST_FIRST = Comparator.comparingInt(LiveTable::level)
            .thenComparing(table -> table.range().start(), Arrays::compareUnsigned)
            .thenComparing(table -> table.range().end(), Arrays::compareUnsigned)
            .reversed()
            .thenComparingLong(LiveTable::minSequence);

    private final KeyRange range;
    private final long minBaseBytes;
    private final List<LiveTable> tables;
    private final List<KeyRange> deletedRanges;
    /** Ascending and disjoint. */
    private final List<LiveTable> bases = new ArrayList<>();

    private CheckpointLayout(KeyRange range, long minBaseBytes, List<LiveTable> tables, List<KeyRange> deletedRanges) {
        this.range = range;
        this.minBaseBytes = minBaseBytes;
        this.tables = tables;
        this.deletedRanges = deletedRanges;
        RangeMap<Boolean> lowerRanges = new RangeMap<>();
        // The files of level 0 hold the keys of all groups, and their level does not order them.
        for (LiveTable table : tables) {
            if (table.level() > 0
                    && range.encloses(table.range())
                    && lowerRanges.listOverlapping(table.range()).isEmpty()) {
                bases.add(table);
            }
            lowerRanges.put(table.range(), true);
        }
        bases.sort(Comparator.comparing(table -> table.range().start(), Arrays::compareUnsigned));
    }

    /** A base below {@code minBaseBytes} is not worth its own ingestion. */
    static CheckpointLayout readLayout(Path directory, Options options, KeyRange range, long minBaseBytes)
            throws RocksDBException {
        try (RocksDB checkpoint = RocksDB.openReadOnly(options, directory.toString())) {
            List<LiveTable> tables = checkpoint.getLiveFilesMetaData().stream()
                    .map(LiveTable::new)
                    .filter(table -> table.range().overlaps(range))
                    .sorted(LOWEST_FIRST)
                    .toList();
            return new CheckpointLayout(
                    range, minBaseBytes, tables, StoreRecord.decode(checkpoint.get(StoreRecord.KEY), directory));
        }
    }

    /** Each large base ends a part, which begins where the previous one ended, unless small bases or other table prefixes lie in between. */
    List<byte[]> listSplitKeys() {
        List<byte[]> keys = new ArrayList<>();
        byte[] lastKey = range.start();
        long smallBaseBytes = 0;
        for (LiveTable base : bases) {
            boolean isLarge = base.byteCount() >= minBaseBytes;
            if (isLarge
                    && (smallBaseBytes > 0
                            || !StoreSnapshot.haveSameTablePrefix(
                                    lastKey, base.range().start()))) {
                keys.add(base.range().start());
            }
            smallBaseBytes += base.byteCount();
            if (isLarge || smallBaseBytes >= 4 * minBaseBytes) {
                lastKey = base.range().end();
                keys.add(lastKey);
                smallBaseBytes = 0;
            }
        }
        return keys;
    }

    /** Returns nothing if {@code part} has no large base, or has rows that only the store's {@code DeletedRanges} hide. */
    Optional<LiveTable> findBase(KeyRange part) {
        return deletedRanges.stream().anyMatch(part::overlaps)
                ? Optional.empty()
                : bases.stream()
                        .filter(base -> base.byteCount() >= minBaseBytes && part.encloses(base.range()))
                        .findFirst();
    }

    List<LiveTable> listOverlappingTables(KeyRange part) {
        return tables.stream().filter(table -> table.range().overlaps(part)).toList();
    }
}
