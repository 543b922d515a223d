package io.shardfence.storage.rocks.snapshot;

import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.view.RowCursor;
import io.shardfence.storage.table.DiskTableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import org.rocksdb.RocksDBException;

/** Passes the rows of a long scan to a visitor. It charges the pacer for the bytes that its thread reads, and blocks to keep the rate. */
final class BulkScan implements RowCursor.Visitor {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int BUFFER_BYTES = 64 << 10;
    private static final String READ_COUNTER_LABEL = "rchar: ";
    private static final int READ_COUNTER_LINE_BYTES = 32;

    /** RocksJava fills an array faster than a direct buffer, whose class it looks up twice in each call. */
    private final ByteBuffer valueBuffer = ByteBuffer.allocate(BUFFER_BYTES);

    private final BulkScan.Visitor visitor;
    private final DiskTableFiles tableFiles;
    private long pacedReadByteCount = readThreadByteCount();
    private long unpacedRowByteCount;
    private long pacedWaitNs = getWaitClockNs();

    /** {@code value} has an array, and is valid only during the call. */
    interface Visitor {
        boolean visitRow(byte[] key, ByteBuffer value) throws RocksDBException;
    }

    /** Must run on the thread that scans. */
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

    /** Such a read is paced by itself, so its wait does not count for RocksDB's reads. */
    void readFully(FileChannel channel, long offset, ByteBuffer target) throws IOException {
        long startWaitNs = getWaitClockNs();
        pacedReadByteCount += target.remaining();
        tableFiles.readFully(channel, offset, target);
        pacedWaitNs += getWaitClockNs() - startWaitNs;
    }

    void paceReads() {
        long readByteCount = readThreadByteCount();
        long byteCount = readByteCount < 0 ? unpacedRowByteCount : readByteCount - pacedReadByteCount;
        pacedReadByteCount = readByteCount + READ_COUNTER_LINE_BYTES;
        if (byteCount > 0) {
            tableFiles.paceRead(byteCount, Math.max(0, getWaitClockNs() - pacedWaitNs));
        }
        pacedWaitNs = getWaitClockNs();
        unpacedRowByteCount = 0;
    }

    private boolean passRow(byte[] key, ByteBuffer value) throws RocksDBException {
        unpacedRowByteCount += key.length + value.limit();
        if (unpacedRowByteCount >= StateDatabase.READAHEAD_BYTES) {
            paceReads();
        }
        return visitor.visitRow(key, value);
    }

    /** Returns the bytes that this thread has read, or -1 if the kernel does not count them. RocksDB's counter omits its readahead. */
    private static long readThreadByteCount() {
        byte[] bytes = new byte[READ_COUNTER_LINE_BYTES];
        try (RandomAccessFile file = new RandomAccessFile("/proc/thread-self/io", "r")) {
            file.readFully(bytes);
        } catch (IOException e) {
            return -1;
        }
        String text = new String(bytes, StandardCharsets.US_ASCII);
        return Long.parseLong(text, READ_COUNTER_LABEL.length(), text.indexOf('\n'), 10);
    }

    /** Stands still while the thread computes, so that the pacer does not take slow code or a slow visitor for a busy disk. */
    private static long getWaitClockNs() {
        return System.nanoTime() - THREADS.getCurrentThreadCpuTime();
    }
}
