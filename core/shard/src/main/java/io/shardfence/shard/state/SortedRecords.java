package io.shardfence.shard.state;

import io.shardfence.protocol.wire.WriteRecord;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One session's write records by ascending sequence. They arrive nearly in order and leave from the front, so arrays
 * touch far fewer cache lines than a tree.
 */
final class SortedRecords {
    private static final int MIN_CAPACITY = 8;

    private long[] sequences = LongArrays.EMPTY_ARRAY;
    private WriteRecord[] records = {};
    private int start;
    private int end;

    @Nullable
    WriteRecord findRecord(long sequence) {
        int index = searchSequence(sequence);
        return index < 0 ? null : records[index];
    }

    /** Returns false if it replaced a record with the same sequence. */
    boolean putRecord(WriteRecord record) {
        if (end == sequences.length) {
            compactArrays();
        }
        int foundIndex = searchSequence(record.getSequence());
        int index = foundIndex < 0 ? -foundIndex - 1 : foundIndex;
        if (foundIndex < 0) {
            System.arraycopy(sequences, index, sequences, index + 1, end - index);
            System.arraycopy(records, index, records, index + 1, end - index);
            end++;
        }
        sequences[index] = record.getSequence();
        records[index] = record;
        return foundIndex < 0;
    }

    /** Removes and returns the first record if its sequence is below {@code floor}. */
    @Nullable
    WriteRecord pollBelow(long floor) {
        if (start == end || sequences[start] >= floor) {
            return null;
        }
        WriteRecord record = records[start++];
        if (sequences.length > MIN_CAPACITY && end - start < sequences.length / 8) {
            compactArrays();
        }
        return record;
    }

    /** Returns a view that is valid until the next change. A record that is set through it must keep its sequence. */
    List<WriteRecord> listRecords() {
        return Arrays.asList(records).subList(start, end);
    }

    private int searchSequence(long sequence) {
        return start == end || sequences[end - 1] < sequence
                ? -end - 1
                : Arrays.binarySearch(sequences, start, end, sequence);
    }

    private void compactArrays() {
        int capacity = Math.max(MIN_CAPACITY, 2 * (end - start));
        sequences = Arrays.copyOfRange(sequences, start, start + capacity);
        records = Arrays.copyOfRange(records, start, start + capacity);
        end -= start;
        start = 0;
    }
}
