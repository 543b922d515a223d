package io.shardfence.backup.load;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.protocol.env.LoadWorkers;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.Row;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Estimates the disk space of one replica of a backup's rows. The size of its files does not tell: later layers overwrite and delete rows,
 * and a store compresses far smaller blocks. So this compresses samples of the merged rows as the store does.
 */
public final class TableSizeEstimator implements LoadWorkers.RowVisitor {
    private static final int SAMPLE_COUNT = 16;
    /** Of the backup's files, for each sample. */
    private static final long SAMPLE_BYTES = 64 << 10;
    /** A sample ends here, because it has met a tag with many rows, or rows that compress unusually well. */
    private static final long MAX_SAMPLE_ROW_BYTES = 16 << 20;

    private static final int STORE_BLOCK_BYTES = 16 << 10;
    private static final int STORE_ZSTD_LEVEL = -1;
    /** A row's position and checksum, which do not compress, and its share of the compressed lengths, trailer and index. */
    private static final int ROW_OVERHEAD_BYTES = 20;

    private ByteString block = ByteString.EMPTY;
    private long rowByteCount;
    private long tableByteCount;

    private TableSizeEstimator() {}

    public static long estimateBytes(BackupReader reader, BackupManifest manifest)
            throws IOException, InterruptedException {
        long stride = Long.divideUnsigned(-1, SAMPLE_COUNT) + 1;
        double share = Math.min(1, (double) SAMPLE_COUNT * SAMPLE_BYTES / Math.max(1, manifest.getTotalByteCount()));
        List<Long> estimates =
                ParallelTasks.runTasks(IntStream.range(0, SAMPLE_COUNT).boxed().toList(), index -> {
                    TableSizeEstimator sample = new TableSizeEstimator();
                    reader.createRowReader()
                            .readRows(index * stride, index * stride + (long) (share * stride) - 1, sample);
                    sample.finishBlock();
                    return sample.tableByteCount;
                });
        // One large tag would be counted once for every sample that it could have fallen into, so the largest sample
        // counts only once.
        long largest = Collections.max(estimates);
        long otherSum = estimates.stream().mapToLong(Long::longValue).sum() - largest;
        long estimate = largest + otherSum + (long) ((1 / share - 1) * otherSum * SAMPLE_COUNT / (SAMPLE_COUNT - 1));
        // The samples may also miss the large tags. A backup of one layer has no overwritten rows, but an import may
        // repeat keys.
        boolean isFullBackup =
                manifest.getLayersCount() == 1 && !manifest.getBackupId().isEmpty();
        return Math.max(estimate, isFullBackup ? manifest.getTotalByteCount() : 0);
    }

    @Override
    public boolean visitRow(long position, Row row) {
        block = block.concat(row.getKey()).concat(row.getValue());
        rowByteCount +=
                ROW_OVERHEAD_BYTES + row.getKey().size() + row.getValue().size();
        tableByteCount += ROW_OVERHEAD_BYTES;
        if (block.size() >= STORE_BLOCK_BYTES) {
            finishBlock();
        }
        return rowByteCount < MAX_SAMPLE_ROW_BYTES;
    }

    private void finishBlock() {
        if (!block.isEmpty()) {
            tableByteCount += Math.min(block.size(), Zstd.compress(block.toByteArray(), STORE_ZSTD_LEVEL).length);
            block = ByteString.EMPTY;
        }
    }
}
