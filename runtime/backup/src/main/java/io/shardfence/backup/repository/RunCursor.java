package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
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

/**
 * Iterates over the rows of one run between two positions, both inclusive. It reads only the blocks that overlap them, and adjacent ones
 * in one request, because a request to an object store takes as long as a megabyte.
 */
final class RunCursor implements Comparable<RunCursor> {
    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    private final Caches caches;
    private final boolean holdsDeletes;
    private final int rank;
    private final long lastPosition;
    private final int maxReadBytes;

    private final List<BlobSpan> files;

    private int fileIndex;
    private long firstPosition;
    /** Falls to one block whenever blocks are skipped, and doubles with each read up to {@code maxReadBytes}. */
    private long readAheadBytes;

    private List<BlobSpan> blocks = List.of();
    private int blockIndex;
    private byte[] readBytes = {};
    private long readOffset;
    private Iterator<Row> rows = Collections.emptyIterator();
    private String fileName = "";
    private Row row = Row.getDefaultInstance();
    private long position;

    record Caches(BlobCache indexes, BlockCache blocks) {}

    private interface KeyReader {
        ByteString readFirstKey(BlobSpan span) throws IOException;
    }

    RunCursor(Caches caches, BackupRun run, int rank, long firstPosition, long lastPosition, int maxReadBytes) {
        this.caches = caches;
        this.rank = rank;
        this.firstPosition = firstPosition;
        this.lastPosition = lastPosition;
        this.maxReadBytes = maxReadBytes;
        readAheadBytes = maxReadBytes;
        holdsDeletes = run.getDeleteVersion() != 0;
        files = selectOverlapping(run.getFilesList(), BlobSpan::getFirstPosition, BlobSpan::getLastPosition);
    }

    Row getRow() {
        return row;
    }

    long getPosition() {
        return position;
    }

    boolean holdsDeletes() {
        return holdsDeletes;
    }

    /** Row order. Of the cursors at one key, the one with the lowest rank has the newest state. */
    @Override
    public int compareTo(RunCursor other) {
        int keyOrder = compareKeys(other);
        return keyOrder != 0 ? keyOrder : Integer.compare(rank, other.rank);
    }

    int compareKeys(RunCursor other) {
        return position != other.position
                ? Long.compareUnsigned(position, other.position)
                : KEY_ORDER.compare(row.getKey(), other.row.getKey());
    }

    /** Makes the first read as small as one that follows skipped blocks. */
    void resetReadAhead() {
        readAheadBytes = 0;
    }

    /**
     * In place of the first {@link #advance}, leaves out the keys at the first position that precede {@code firstKey}. The indexes have only
     * positions, so it bisects the files and blocks of a tag by their first rows.
     */
    boolean seekKey(ByteString firstKey) throws IOException {
        if (!firstKey.isEmpty() && !files.isEmpty()) {
            fileIndex = findSpan(
                    files,
                    firstKey,
                    file -> readFirstKey(
                            file,
                            caches.indexes()
                                    .readBlob(file.getBlob(), BlockIndex.parser())
                                    .getBlocks(0)));
            BlobSpan file = files.get(fileIndex++);
            openFile(file);
            blocks = blocks.subList(findSpan(blocks, firstKey, block -> readFirstKey(file, block)), blocks.size());
        }
        boolean hasRow = advance();
        while (hasRow && position == firstPosition && KEY_ORDER.compare(row.getKey(), firstKey) < 0) {
            hasRow = advance();
        }
        return hasRow;
    }

    /** Returns the index of the last of {@code spans} that does not begin after {@code key} at the first position, or 0. */
    private int findSpan(List<BlobSpan> spans, ByteString key, KeyReader keys) throws IOException {
        int low = 0;
        int high = findFirstMatch(spans, span -> Long.compareUnsigned(span.getFirstPosition(), firstPosition) > 0) - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (KEY_ORDER.compare(keys.readFirstKey(spans.get(middle)), key) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private ByteString readFirstKey(BlobSpan file, BlobSpan block) throws IOException {
        BlobReference reference =
                block.getBlob().toBuilder().setFile(file.getBlob().getFile()).build();
        return caches.indexes()
                .reader
                .readBlob(reference, RowList.parser())
                .getRows(0)
                .getKey();
    }

    /** As {@link #advance}, and leaves out the files and blocks that end before {@code minPosition}. It may stop before that position. */
    boolean advanceTo(long minPosition) throws IOException {
        firstPosition = minPosition;
        if (blockIndex > 0 && endsBeforeFirstPosition(blocks.get(blockIndex - 1))) {
            rows = Collections.emptyIterator();
        }
        for (; blockIndex < blocks.size() && endsBeforeFirstPosition(blocks.get(blockIndex)); blockIndex++) {
            resetReadAhead();
        }
        return advance();
    }

    private boolean endsBeforeFirstPosition(BlobSpan span) {
        return Long.compareUnsigned(span.getLastPosition(), firstPosition) < 0;
    }

    /** Returns false at the end. */
    boolean advance() throws IOException {
        while (!rows.hasNext()) {
            if (blockIndex < blocks.size()) {
                rows = selectOverlapping(readBlock().getRowsList(), RunCursor::hashKey, RunCursor::hashKey)
                        .iterator();
                blockIndex++;
            } else if (fileIndex < files.size()) {
                BlobSpan file = files.get(fileIndex++);
                if (!endsBeforeFirstPosition(file)) {
                    openFile(file);
                }
            } else {
                return false;
            }
        }
        row = rows.next();
        position = hashKey(row);
        caches.indexes().reader.checkRow(fileName, position, row);
        return true;
    }

    private void openFile(BlobSpan file) throws IOException {
        fileName = file.getBlob().getFile();
        blocks = selectOverlapping(
                readIndex(file).getBlocksList(), BlobSpan::getFirstPosition, BlobSpan::getLastPosition);
        blockIndex = 0;
    }

    /** The blocks of a small file that lies within the positions are read in the same request. */
    private BlockIndex readIndex(BlobSpan file) throws IOException {
        BlobReference index = file.getBlob();
        readOffset = 0;
        if (FileBuffer.getFileSize(index) <= readAheadBytes
                && Long.compareUnsigned(firstPosition, file.getFirstPosition()) <= 0
                && Long.compareUnsigned(file.getLastPosition(), lastPosition) <= 0) {
            readBytes = caches.indexes().reader.readBytes(fileName, 0, (int) FileBuffer.getFileSize(index));
            return caches.indexes().reader.decodeBlob(index, readBytes, 0, BlockIndex.parser());
        }
        readBytes = new byte[0];
        return caches.indexes().readBlob(index, BlockIndex.parser());
    }

    private RowList readBlock() throws IOException {
        BlobReference block =
                blocks.get(blockIndex).getBlob().toBuilder().setFile(fileName).build();
        RowList cached = blockIndex == 0 ? caches.blocks().findRows(block) : null;
        if (cached != null) {
            return cached;
        }
        BlobReader reader = caches.indexes().reader;
        if (block.getOffset() < readOffset || FileBuffer.getFileSize(block) > readOffset + readBytes.length) {
            readOffset = block.getOffset();
            long endOffset = FileBuffer.getFileSize(block);
            for (BlobSpan next : blocks.subList(blockIndex + 1, blocks.size())) {
                if (next.getBlob().getOffset() != endOffset
                        || FileBuffer.getFileSize(next.getBlob()) - readOffset > readAheadBytes) {
                    break;
                }
                endOffset = FileBuffer.getFileSize(next.getBlob());
            }
            readBytes = reader.readBytes(fileName, readOffset, (int) (endOffset - readOffset));
            readAheadBytes = Math.min(maxReadBytes, 2 * (readAheadBytes + block.getLength()));
        }
        RowList decoded = reader.decodeBlob(block, readBytes, readOffset, RowList.parser());
        if (blockIndex == blocks.size() - 1) {
            caches.blocks().addRows(block, decoded);
        }
        return decoded;
    }

    private static long hashKey(Row row) {
        return Positions.hashKey(row.getKey());
    }

    private <T> List<T> selectOverlapping(List<T> ascending, ToLongFunction<T> getFirst, ToLongFunction<T> getLast) {
        int start =
                findFirstMatch(ascending, item -> Long.compareUnsigned(getLast.applyAsLong(item), firstPosition) >= 0);
        int end = findFirstMatch(ascending, item -> Long.compareUnsigned(getFirst.applyAsLong(item), lastPosition) > 0);
        return ascending.subList(start, end);
    }

    /** {@code condition} holds for a suffix of {@code items}. */
    private static <T> int findFirstMatch(List<T> items, Predicate<T> condition) {
        return items.isEmpty()
                ? 0
                : -1 - Collections.binarySearch(items, items.get(0), (item, unused) -> condition.test(item) ? 1 : -1);
    }
}
