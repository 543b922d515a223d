package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.BlobSpan;
import io.shardfence.protocol.wire.BlockIndex;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowList;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Iterates over the rows of one run between two positions, both inclusive. It reads only the blocks that overlap them. */
final class RunCursor {
    /** Row order. Of the cursors at one key, the one with the lowest rank has the newest state. */
    static final Comparator<RunCursor> ORDER = ((Comparator<RunCursor>)
                    (first, second) -> Long.compareUnsigned(first.position, second.position))
            .thenComparing(cursor -> cursor.row.getKey(), ByteString.unsignedLexicographicalComparator())
            .thenComparingInt(cursor -> cursor.rank);

    private final BlobCache cache;
    private final boolean holdsDeletes;
    private final int rank;
    private final long firstPosition;
    private final long lastPosition;
    private final Iterator<BlobSpan> files;
    private Iterator<BlobSpan> blocks = Collections.emptyIterator();
    private Iterator<Row> rows = Collections.emptyIterator();
    private String fileName = "";
    private Row row = Row.getDefaultInstance();
    private long position;

    RunCursor(BlobCache cache, BackupRun run, int rank, long firstPosition, long lastPosition) {
        this.cache = cache;
        this.rank = rank;
        this.firstPosition = firstPosition;
        this.lastPosition = lastPosition;
        holdsDeletes = run.getDeleteVersion() != 0;
        files = selectOverlapping(run.getFilesList(), BlobSpan::getFirstPosition, BlobSpan::getLastPosition);
    }

    Row getRow() {
        return row;
    }

    boolean holdsDeletes() {
        return holdsDeletes;
    }

    /** Returns false at the end. */
    boolean advance() throws IOException {
        while (!rows.hasNext()) {
            if (blocks.hasNext()) {
                BlobReference block =
                        blocks.next().getBlob().toBuilder().setFile(fileName).build();
                rows = selectOverlapping(
                        cache.readBlob(block, RowList.parser()).getRowsList(),
                        RunCursor::getPosition,
                        RunCursor::getPosition);
            } else if (files.hasNext()) {
                BlobReference index = files.next().getBlob();
                fileName = index.getFile();
                blocks = selectOverlapping(
                        cache.readBlob(index, BlockIndex.parser()).getBlocksList(),
                        BlobSpan::getFirstPosition,
                        BlobSpan::getLastPosition);
            } else {
                return false;
            }
        }
        row = rows.next();
        position = getPosition(row);
        if (!RowChecksums.isIntact(row)) {
            throw Repository.createDamage(
                    fileName,
                    "has a row at position " + Positions.formatHex(position) + " that does not match its checksum");
        }
        return true;
    }

    private static long getPosition(Row row) {
        return Positions.hashKey(row.getKey());
    }

    private <T> Iterator<T> selectOverlapping(
            List<T> ascending, ToLongFunction<T> getFirst, ToLongFunction<T> getLast) {
        int start =
                findFirstMatch(ascending, item -> Long.compareUnsigned(getLast.applyAsLong(item), firstPosition) >= 0);
        int end = findFirstMatch(ascending, item -> Long.compareUnsigned(getFirst.applyAsLong(item), lastPosition) > 0);
        return ascending.subList(start, end).iterator();
    }

    /** {@code condition} holds for a suffix of {@code items}. */
    private static <T> int findFirstMatch(List<T> items, Predicate<T> condition) {
        return items.isEmpty()
                ? 0
                : -1 - Collections.binarySearch(items, items.get(0), (item, unused) -> condition.test(item) ? 1 : -1);
    }
}
