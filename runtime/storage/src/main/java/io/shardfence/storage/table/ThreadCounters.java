package io.shardfence.storage.table;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** What the kernel counts for the calling thread. Its files stay open, because opening them took 3% of a scan. */
public final class ThreadCounters {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<CounterFile> SCHEDULER_FILES =
            ThreadLocal.withInitial(() -> new CounterFile("/proc/thread-self/schedstat"));
    private static final ThreadLocal<CounterFile> IO_FILES =
            ThreadLocal.withInitial(() -> new CounterFile("/proc/thread-self/io"));

    private ThreadCounters() {}

    /**
     * Returns a clock that stands still while the thread computes or waits for a processor. Bulk threads have a low priority, so on a
     * busy machine the pacer would otherwise take those waits for a saturated disk. See journal/decisions/move-bottlenecks.md.
     */
    public static long readBlockedTimeNs() {
        CounterFile file = SCHEDULER_FILES.get();
        long runQueueNs = file.readSecondField();
        while (true) {
            long timeNs = System.nanoTime() - THREADS.getCurrentThreadCpuTime();
            long previousRunQueueNs = runQueueNs;
            runQueueNs = file.readSecondField();
            // They differ if the thread was preempted in between.
            if (runQueueNs == previousRunQueueNs) {
                return timeNs - Math.max(0, runQueueNs);
            }
        }
    }

    /** Returns the bytes that the thread has read, those of these counters included, or -1 if the kernel does not count them. */
    public static long readInputByteCount() {
        return IO_FILES.get().readSecondField();
    }

    /** Returns the body of a thread that runs {@code task}, and then closes the files of its counters. */
    public static Runnable wrapThreadBody(Runnable task) {
        return () -> {
            try {
                task.run();
            } finally {
                SCHEDULER_FILES.get().close();
                IO_FILES.get().close();
            }
        };
    }

    private static final class CounterFile {
        /** Enough for two numbers of 64 bits and their separators. */
        private final byte[] bytes = new byte[48];

        private final String path;
        private @Nullable RandomAccessFile file;

        CounterFile(String path) {
            this.path = path;
        }

        /** Returns the number after the file's first space, or -1 if the file cannot be read. */
        long readSecondField() {
            String text;
            try {
                file = file == null ? new RandomAccessFile(path, "r") : file;
                file.seek(0);
                text = new String(bytes, 0, Math.max(0, file.read(bytes)), StandardCharsets.US_ASCII);
            } catch (IOException e) {
                return -1;
            }
            int start = text.indexOf(' ') + 1;
            int end = text.replace('\n', ' ').indexOf(' ', start);
            return end <= start ? -1 : Long.parseLong(text, start, end, 10);
        }

        void close() {
            try {
                if (file != null) {
                    file.close();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
