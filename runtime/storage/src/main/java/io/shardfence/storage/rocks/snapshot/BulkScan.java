package io.shardfence.storage.rocks.snapshot;

import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.view.RowCursor;
import io.shardfence.storage.table.DiskTableFiles;
import io.shardfence.storage.table.ThreadCounters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Passes the rows of a long scan to a visitor. It charges the pacer for the bytes that its thread reads, and blocks to keep the rate. */
final class BulkScan implements RowCursor.Visitor {
    private static final int BUFFER_BYTES = 64 << 10;

    /** A seek makes many small reads. Each further one may take this long before their sum counts as one late read. */
    private static final long NS_PER_FURTHER_READ = TimeUnit.MILLISECONDS.toNanos(1);

    /** RocksJava fills an array faster than a direct buffer, whose class it looks up twice in each call. */
    private final ByteBuffer valueBuffer = ByteBuffer.allocate(BUFFER_BYTES);

    private final BulkScan.Visitor visitor;
    private final DiskTableFiles tableFiles;
    private ThreadCounters.@Nullable Reads pacedReads = ThreadCounters.countReads();
    private long separatelyPacedByteCount;
    private long unpacedRowByteCount;
    private long pacedWaitNs = ThreadCounters.readBlockedTimeNs();

    /** {@code value} has an array, and is valid only during the call. */
    interface Visitor {
        boolean visitRow(byte[] key, ByteBuffer value) throws RocksDBException;
    }

    /** Must run on the thread that scans, once that waits for nothing but the disk. */
    BulkScan(BulkScan.Visitor visitor, DiskTableFiles tableFiles) {
        this.visitor = visitor;
        this.tableFiles = tableFiles;
    }

    @Override
    public boolean visit(byte[] key, RowCursor cursor) throws RocksDBException {
        int valueLength = cursor.copyValue(valueBuffer);
        return passRow(key, valueLength <= BUFFER_BYTES ? valueBuffer : ByteBuffer.wrap(cursor.getValue()));
    }

    /** For a row of a {@link BlockScan}, whose value lies between the position and the limit of {@code value}. */
    boolean visitBlockRow(byte[] key, ByteBuffer value) throws RocksDBException {
        ByteBuffer copy =
                value.remaining() <= BUFFER_BYTES ? valueBuffer.clear() : ByteBuffer.allocate(value.remaining());
        return passRow(key, copy.put(value).flip());
    }

    FileChannel openFile(Path path) throws IOException {
        return tableFiles.openStoreFile(path);
    }

    /** Such a read is paced by itself, so its wait does not count for RocksDB's reads. */
    void readFully(FileChannel channel, long offset, ByteBuffer target) throws IOException {
        long startWaitNs = ThreadCounters.readBlockedTimeNs();
        separatelyPacedByteCount += target.remaining();
        tableFiles.readFully(channel, offset, target);
        pacedWaitNs += ThreadCounters.readBlockedTimeNs() - startWaitNs;
    }

    /** Asks the kernel, because RocksDB's own counter omits its readahead. */
    void paceReads() {
        ThreadCounters.Reads totalReads = ThreadCounters.countReads();
        ThreadCounters.Reads reads = totalReads == null || pacedReads == null
                ? new ThreadCounters.Reads(separatelyPacedByteCount + unpacedRowByteCount, 1)
                : totalReads.addReads(pacedReads, -1);
        if (reads.byteCount() > separatelyPacedByteCount) {
            long waitNs = ThreadCounters.readBlockedTimeNs() - pacedWaitNs;
            tableFiles.paceRead(
                    reads.byteCount() - separatelyPacedByteCount,
                    Math.max(0, waitNs - (reads.callCount() - 1) * NS_PER_FURTHER_READ));
        }
        pacedReads = totalReads;
        separatelyPacedByteCount = 0;
        pacedWaitNs = ThreadCounters.readBlockedTimeNs();
        unpacedRowByteCount = 0;
    }

    private boolean passRow(byte[] key, ByteBuffer value) throws RocksDBException {
        unpacedRowByteCount += key.length + value.limit();
        if (unpacedRowByteCount >= StateDatabase.READAHEAD_BYTES) {
            paceReads();
        }
        return visitor.visitRow(key, value);
    }
}
