package io.shardfence.backup.load;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.backup.repository.BlockSampler;
import io.shardfence.protocol.wire.Row;
import java.io.IOException;
import java.util.List;

/**
 * Estimates the disk space of one replica of a backup's rows. The size of its files does not tell: later layers overwrite and delete rows,
 * and a store compresses far smaller blocks. So this compresses samples of the current rows as the store does.
 */
public final class TableSizeEstimator {
    private static final int STORE_BLOCK_BYTES = 16 << 10;
    private static final int STORE_ZSTD_LEVEL = -1;
    /** A row's position and checksum, which do not compress, and its share of the compressed lengths, trailer and index. */
    private static final int ROW_OVERHEAD_BYTES = 20;

    private TableSizeEstimator() {}

    public static long estimateBytes(BackupReader reader) throws IOException, InterruptedException {
        return new BlockSampler(reader, TableSizeEstimator::measureTableBytes).estimateSum();
    }

    private static long measureTableBytes(List<Row> rows) {
        long byteCount = (long) ROW_OVERHEAD_BYTES * rows.size();
        ByteString block = ByteString.EMPTY;
        for (Row row : rows) {
            block = block.concat(row.getKey()).concat(row.getValue());
            if (block.size() >= STORE_BLOCK_BYTES) {
                byteCount += measureBlockBytes(block);
                block = ByteString.EMPTY;
            }
        }
        return byteCount + measureBlockBytes(block);
    }

    private static int measureBlockBytes(ByteString block) {
        return block.isEmpty()
                ? 0
                : Math.min(block.size(), Zstd.compress(block.toByteArray(), STORE_ZSTD_LEVEL).length);
    }
}
