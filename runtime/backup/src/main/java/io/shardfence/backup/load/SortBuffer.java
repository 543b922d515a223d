package io.shardfence.backup.load;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.backup.repository.RunWriter;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.Row;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;

/** The rows of one run, in a few reusable arrays. As objects, they were copied by the garbage collector and sorted through pointers. */
final class SortBuffer {
    /** The heap that a row takes beyond its bytes, with the spare capacity of the lists and the arrays of the sort. */
    private static final int ROW_OVERHEAD_BYTES = 48;

    private static final int GROWTH_FACTOR = 8;

    private final long maxHeapBytes;
    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList checksums = new IntArrayList();
    /** Row {@code i} has its key from {@code offsets[2i]} on, and its value from {@code offsets[2i + 1]} to {@code offsets[2i + 2]}. */
    private final IntArrayList offsets = IntArrayList.of(0);

    private byte[] bytes = {};

    SortBuffer(long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
    }

    boolean isEmpty() {
        return positions.isEmpty();
    }

    boolean isFull() {
        return getByteCount() + (long) ROW_OVERHEAD_BYTES * positions.size() >= maxHeapBytes;
    }

    void addRow(ByteString key, ByteString value) {
        long position = Positions.hashKey(key);
        positions.add(position);
        checksums.add(RowChecksums.computeChecksum(position, key, value));
        appendBytes(key);
        appendBytes(value);
    }

    /** Writes each key once, in row order, and empties this buffer. Of the rows of one key, the first or the last one added prevails. */
    BackupRun writeRun(RunWriter run, boolean lastRowPrevails) throws IOException {
        int[] order = sortRows();
        for (int index = 0; index < order.length; index++) {
            int row = order[index];
            int rivalIndex = lastRowPrevails ? index + 1 : index - 1;
            if (rivalIndex < 0 || rivalIndex == order.length || compareRows(row, order[rivalIndex]) != 0) {
                run.addRow(
                        positions.getLong(row),
                        Row.newBuilder()
                                .setKey(getField(2 * row))
                                .setValue(getField(2 * row + 1))
                                .setChecksum(checksums.getInt(row))
                                .build());
            }
        }
        // The rows share this buffer's array until the run is finished.
        BackupRun finished = run.finishRun();
        positions.clear();
        checksums.clear();
        offsets.size(1);
        return finished;
    }

    /** Returns the indexes of the rows in row order. The rows of one key keep their order. */
    private int[] sortRows() {
        int[] order = new int[positions.size()];
        long[] prefixes = new long[order.length];
        // The high half of the position, made signed, and the index fit into one primitive.
        Arrays.setAll(prefixes, row -> ((positions.getLong(row) ^ Long.MIN_VALUE) & (-1L << Integer.SIZE)) | row);
        Arrays.sort(prefixes);
        Arrays.setAll(order, index -> (int) prefixes[index]);
        int start = 0;
        for (int end = 1; end <= order.length; end++) {
            if (end == order.length || (prefixes[end] ^ prefixes[start]) >>> Integer.SIZE != 0) {
                if (end - start > 1) {
                    int[] equalPrefixes = Arrays.copyOfRange(order, start, end);
                    IntArrays.mergeSort(equalPrefixes, this::compareRows);
                    System.arraycopy(equalPrefixes, 0, order, start, end - start);
                }
                start = end;
            }
        }
        return order;
    }

    private int compareRows(int row, int otherRow) {
        int positionOrder = Long.compareUnsigned(positions.getLong(row), positions.getLong(otherRow));
        return positionOrder != 0
                ? positionOrder
                : Arrays.compareUnsigned(
                        bytes,
                        offsets.getInt(2 * row),
                        offsets.getInt(2 * row + 1),
                        bytes,
                        offsets.getInt(2 * otherRow),
                        offsets.getInt(2 * otherRow + 1));
    }

    private ByteString getField(int index) {
        int start = offsets.getInt(index);
        return UnsafeByteOperations.unsafeWrap(bytes, start, offsets.getInt(index + 1) - start);
    }

    private void appendBytes(ByteString field) {
        int start = getByteCount();
        int end = start + field.size();
        if (end > bytes.length) {
            // Only the row that fills the buffer can exceed maxHeapBytes.
            long capacity = Math.max(end, maxHeapBytes);
            while (capacity / GROWTH_FACTOR >= end) {
                capacity /= GROWTH_FACTOR;
            }
            bytes = Arrays.copyOf(bytes, (int) capacity);
        }
        field.copyTo(bytes, start);
        offsets.add(end);
    }

    private int getByteCount() {
        return offsets.getInt(offsets.size() - 1);
    }
}
