package io.shardfence.storage.table;

import com.sun.nio.file.ExtendedOpenOption;
import io.shardfence.protocol.env.DiskPacer;
import io.shardfence.protocol.env.TokenBucket;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Paced reads and writes on threads of low priority. They bypass the page cache, so they leave no dirty pages for the
 * log's fsync to wait behind. The transfers' windows bound the queue.
 *
 * <p>The JDK aligns direct I/O to the file system's block. If that does not divide {@link #BLOCK_BYTES}, as with ZFS records of 1 MiB,
 * the files use the page cache instead: buffers of such a size, for each thread and each transfer, would have no bound.
 */
final class BulkIo {
    /** The size of one read or write. */
    static final int BLOCK_BYTES = 512 << 10;

    private static final int THREADS_PER_POOL = DiskPacer.MAX_QUEUE_DEPTH / 2;
    private static final long TIMEOUT_S = 60;

    /** Null in a process that is not a node. */
    volatile @Nullable DiskPacer pacer;

    private final boolean usesDirectIo;
    private final int alignment;
    private final LongSupplier storeWriteCounter;
    private long storeWrittenByteCount;
    private final ThreadLocal<ByteBuffer> readBuffers;
    private final IoSlots slots = new IoSlots();
    private final ExecutorService blockThreads = createPool();

    /** A paced verification holds its thread for long. */
    private final ExecutorService fileThreads = createPool();

    @SuppressWarnings("ThreadLocalUsage") // The alignment depends on the file system.
    BulkIo(long fileSystemBlockBytes, LongSupplier storeWriteCounter) {
        this.storeWriteCounter = storeWriteCounter;
        usesDirectIo = BLOCK_BYTES % fileSystemBlockBytes == 0;
        alignment = usesDirectIo ? (int) fileSystemBlockBytes : 1;
        readBuffers = ThreadLocal.withInitial(this::allocateBlock);
    }

    FileChannel openFile(Path path, OpenOption... options) throws IOException {
        Set<OpenOption> allOptions = new HashSet<>(List.of(options));
        if (usesDirectIo) {
            allOptions.add(ExtendedOpenOption.DIRECT);
        }
        return FileChannel.open(path, allOptions);
    }

    ByteBuffer allocateBlock() {
        return ByteBuffer.allocateDirect(BLOCK_BYTES + alignment - 1).alignedSlice(alignment);
    }

    /** Runs a task that has at most one read or write. */
    void submit(Task task) {
        submitTo(blockThreads, task);
    }

    void submitLongTask(Task task) {
        submitTo(fileThreads, task);
    }

    /** A failure is only logged, because nothing relies on a file before it is verified. */
    private static void submitTo(ExecutorService executor, Task task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (IOException e) {
                LoggerFactory.getLogger(DiskTableFiles.class).warn("cannot access a table file: {}", e.toString());
            }
        });
    }

    /** Records a read of the state store, and blocks until the disk can spare the next. */
    void paceRead(long byteCount, long durationNs) {
        recordDuration(DiskPacer::reads, durationNs);
        awaitTurn(DiskPacer::reads, byteCount);
    }

    /** The store's writes have their own deadlines. They slow the others, but never stop them. */
    private void chargeWrites(long byteCount) {
        DiskPacer current = pacer;
        if (current != null) {
            current.writes().bucket().charge(Math.min(byteCount, 4L * BLOCK_BYTES));
        }
    }

    /** Writes the first {@code byteCount} bytes of {@code block}, padded to the alignment. */
    void writeBlock(FileChannel channel, ByteBuffer block, int byteCount, long offset) throws IOException {
        ByteBuffer bytes = block.slice(0, roundUp(byteCount));
        chargeWrites(takeStoreWrittenBytes());
        runPaced(true, byteCount, () -> {
            while (bytes.hasRemaining()) {
                channel.write(bytes, offset + bytes.position());
            }
        });
    }

    /** Returns the thread's buffer with the bytes, or with fewer at the file's end. With their padding they fit one block. */
    ByteBuffer readBytes(FileChannel channel, long offset, int byteCount) throws IOException {
        int skippedBytes = (int) (offset % alignment);
        ByteBuffer buffer = readBuffers.get().clear().limit(roundUp(skippedBytes + byteCount));
        runPaced(false, byteCount, () -> channel.read(buffer, offset - skippedBytes));
        int end = Math.min(buffer.position(), skippedBytes + byteCount);
        return buffer.limit(end).position(Math.min(skippedBytes, end));
    }

    /** Fills the remainder of {@code target} with the bytes from {@code offset}. */
    void readFully(FileChannel channel, long offset, ByteBuffer target) throws IOException {
        for (long nextOffset = offset; target.hasRemaining(); ) {
            int byteCount = Math.min(target.remaining(), BLOCK_BYTES - (int) (nextOffset % alignment));
            ByteBuffer bytes = readBytes(channel, nextOffset, byteCount);
            if (bytes.remaining() < byteCount) {
                throw new EOFException("the file ends before offset " + (nextOffset + byteCount));
            }
            target.put(bytes);
            nextOffset += byteCount;
        }
    }

    /** Waits for the tasks that were submitted. */
    void close() {
        try {
            for (ExecutorService executor : List.of(blockThreads, fileThreads)) {
                executor.shutdown();
                executor.awaitTermination(TIMEOUT_S, TimeUnit.SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runPaced(boolean isWrite, int byteCount, Task operation) throws IOException {
        Function<DiskPacer, DiskPacer.Rate> kind = isWrite ? DiskPacer::writes : DiskPacer::reads;
        awaitTurn(kind, byteCount);
        slots.acquireUninterruptibly();
        long startNs = ThreadCounters.readBlockedTimeNs();
        try {
            operation.run();
        } finally {
            slots.release();
        }
        long durationNs = Math.max(0, ThreadCounters.readBlockedTimeNs() - startNs);
        recordDuration(kind, durationNs);
        DiskPacer current = pacer;
        if (current != null && byteCount == BLOCK_BYTES) {
            slots.setSlotCount(current.queueDepth().recordBlock(isWrite, TimeUnit.NANOSECONDS.toMicros(durationNs)));
        }
    }

    private void awaitTurn(Function<DiskPacer, DiskPacer.Rate> kind, long byteCount) {
        DiskPacer current = pacer;
        if (current == null) {
            return;
        }
        TokenBucket bucket = kind.apply(current).bucket();
        long ticket = bucket.charge(byteCount);
        for (long delayUs; (delayUs = bucket.getDelayUs(ticket)) > 0; ) {
            LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(delayUs));
        }
    }

    private void recordDuration(Function<DiskPacer, DiskPacer.Rate> kind, long durationNs) {
        DiskPacer current = pacer;
        if (current != null) {
            kind.apply(current).durationListener().accept(TimeUnit.NANOSECONDS.toMicros(durationNs));
        }
    }

    private synchronized long takeStoreWrittenBytes() {
        long previousByteCount = storeWrittenByteCount;
        storeWrittenByteCount = storeWriteCounter.getAsLong();
        return storeWrittenByteCount - previousByteCount;
    }

    private int roundUp(int byteCount) {
        return (byteCount + alignment - 1) / alignment * alignment;
    }

    private static ExecutorService createPool() {
        return new ThreadPoolExecutor(
                THREADS_PER_POOL,
                THREADS_PER_POOL,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                BulkIo::createThread,
                new ThreadPoolExecutor.DiscardPolicy());
    }

    @SuppressWarnings("ThreadPriorityCheck") // node-jvm.options maps the priority to a nice value.
    private static Thread createThread(Runnable task) {
        Thread thread = new Thread(ThreadCounters.wrapThreadBody(task), "table-io");
        thread.setDaemon(true);
        thread.setPriority(Thread.MIN_PRIORITY);
        return thread;
    }

    interface Task {
        void run() throws IOException;
    }
}
