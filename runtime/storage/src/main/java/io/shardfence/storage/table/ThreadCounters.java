package io.shardfence.storage.table;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.jspecify.annotations.Nullable;

/** What the kernel counts for the calling thread. Its files stay open, because opening them took 3% of a scan. */
public final class ThreadCounters {
    private static final int RUN_QUEUE_TIME_INDEX = 1;
    private static final int READ_CALL_COUNT_INDEX = 2;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<CounterFile> SCHEDULER_FILES =
            ThreadLocal.withInitial(() -> new CounterFile("/proc/thread-self/schedstat"));
    private static final ThreadLocal<CounterFile> IO_FILES =
            ThreadLocal.withInitial(() -> new CounterFile("/proc/thread-self/io"));

    /** {@code callCount} counts system calls. */
    public record Reads(long byteCount, long callCount) {
        public Reads addReads(Reads other, int factor) {
            return new Reads(byteCount + factor * other.byteCount, callCount + factor * other.callCount);
        }
    }

    private ThreadCounters() {}

    /**
     * Returns a clock that stands still while the thread computes or waits for a processor. Bulk threads have a low priority, so on a
     * busy machine the pacer would otherwise take those waits for a saturated disk. See journal/decisions/move-bottlenecks.md.
     */
    public static long readBlockedTimeNs() {
        long runQueueNs = readRunQueueTimeNs();
        while (true) {
            long timeNs = System.nanoTime() - THREADS.getCurrentThreadCpuTime();
            long previousRunQueueNs = runQueueNs;
            runQueueNs = readRunQueueTimeNs();
            // They differ if the thread was preempted in between.
            if (runQueueNs == previousRunQueueNs) {
                return timeNs - runQueueNs;
            }
        }
    }

    /** Returns the thread's reads so far, without those of these counters, or null if the kernel does not count them. */
    public static @Nullable Reads countReads() {
        CounterFile file = IO_FILES.get();
        Reads ownReads = file.ownReads.addReads(SCHEDULER_FILES.get().ownReads, 1);
        long[] numbers = file.readNumbers(READ_CALL_COUNT_INDEX + 1);
        return numbers == null ? null : new Reads(numbers[0], numbers[READ_CALL_COUNT_INDEX]).addReads(ownReads, -1);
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

    /** Returns 0 if the kernel does not count that time. */
    private static long readRunQueueTimeNs() {
        long[] numbers = SCHEDULER_FILES.get().readNumbers(RUN_QUEUE_TIME_INDEX + 1);
        return numbers == null ? 0 : numbers[RUN_QUEUE_TIME_INDEX];
    }

    private static final class CounterFile {
        Reads ownReads = new Reads(0, 0);

        /** Enough for three numbers of 64 bits and their labels. */
        private final byte[] bytes = new byte[96];

        private final String path;
        private @Nullable RandomAccessFile file;

        CounterFile(String path) {
            this.path = path;
        }

        /** Returns the first {@code count} decimal numbers of the file, or null if it has fewer or cannot be read. */
        long @Nullable [] readNumbers(int count) {
            int byteCount;
            try {
                file = file == null ? new RandomAccessFile(path, "r") : file;
                file.seek(0);
                byteCount = Math.max(0, file.read(bytes));
            } catch (IOException e) {
                return null;
            }
            ownReads = ownReads.addReads(new Reads(byteCount, 1), 1);
            long[] numbers = new long[count];
            int numberIndex = 0;
            for (int index = 0; index < byteCount && numberIndex < count; index++) {
                if (Character.isDigit(bytes[index])) {
                    numbers[numberIndex] = 10 * numbers[numberIndex] + bytes[index] - '0';
                } else if (index > 0 && Character.isDigit(bytes[index - 1])) {
                    numberIndex++;
                }
            }
            return numberIndex == count ? numbers : null;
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
