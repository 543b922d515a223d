package io.shardfence.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadCountersTest {
    private static final long MILLISECOND_NS = TimeUnit.MILLISECONDS.toNanos(1);

    @Test
    void blockedTimeIncludesASleep() throws Exception {
        long blockedNs = callOnNewThread(() -> {
            long startNs = ThreadCounters.readBlockedTimeNs();
            Thread.sleep(100);
            return ThreadCounters.readBlockedTimeNs() - startNs;
        });

        assertThat(blockedNs).isGreaterThan(90 * MILLISECOND_NS);
    }

    /** Four threads for each processor must wait for each other. */
    @Test
    void blockedTimeExcludesComputingAndTheWaitsForAProcessor() throws Exception {
        List<FutureTask<Long>> tasks = new ArrayList<>();
        for (int index = 0; index < 4 * Runtime.getRuntime().availableProcessors(); index++) {
            tasks.add(startThread(ThreadCountersTest::measureExcessOfBlockedTimeNs));
        }

        for (FutureTask<Long> task : tasks) {
            assertThat(task.get()).isLessThan(MILLISECOND_NS);
        }
    }

    @Test
    void readsAreThoseOfTheCallingThreadWithoutTheCountersOwn(@TempDir Path directory) throws Exception {
        Path path = Files.write(directory.resolve("file"), new byte[3_000]);
        Callable<ThreadCounters.Reads> countTwoReads = () -> {
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
                ThreadCounters.Reads startReads = Objects.requireNonNull(ThreadCounters.countReads());
                file.readFully(new byte[1_000]);
                ThreadCounters.readBlockedTimeNs();
                callOnNewThread(() -> Files.readAllBytes(path));
                file.readFully(new byte[500]);
                return Objects.requireNonNull(ThreadCounters.countReads()).addReads(startReads, -1);
            }
        };
        // Loading a class reads too.
        callOnNewThread(countTwoReads);

        assertThat(callOnNewThread(countTwoReads)).isEqualTo(new ThreadCounters.Reads(1_500, 2));
    }

    @Test
    void endedThreadHasClosedItsFiles() throws Exception {
        FutureTask<Path> task = new FutureTask<>(() -> {
            ThreadCounters.readBlockedTimeNs();
            ThreadCounters.countReads();
            Path directory = Path.of("/proc/thread-self").toRealPath();
            assertThat(countOpenFiles(directory)).isEqualTo(2);
            return directory;
        });
        Thread thread = new Thread(ThreadCounters.wrapThreadBody(task));
        thread.start();
        thread.join();

        assertThat(countOpenFiles(task.get())).isZero();
    }

    /** Computes until the thread has waited for a processor. Returns the blocked time beyond what neither of the two explains. */
    private static long measureExcessOfBlockedTimeNs() throws IOException {
        long startNs = System.nanoTime();
        long startBlockedNs = ThreadCounters.readBlockedTimeNs();
        long startCpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long startRunQueueNs = readRunQueueTimeNs();
        long runQueueNs;
        long cpuNs;
        do {
            runQueueNs = readRunQueueTimeNs() - startRunQueueNs;
            cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNs;
        } while (cpuNs < (runQueueNs > 5 * MILLISECOND_NS ? 5 : 200) * MILLISECOND_NS);
        long blockedNs = ThreadCounters.readBlockedTimeNs() - startBlockedNs;
        return blockedNs - (System.nanoTime() - startNs - cpuNs - runQueueNs);
    }

    private static long readRunQueueTimeNs() throws IOException {
        try (Scanner fields = new Scanner(Path.of("/proc/thread-self/schedstat"), StandardCharsets.US_ASCII)) {
            fields.next();
            return Long.parseLong(fields.next());
        }
    }

    private static long countOpenFiles(Path directory) throws IOException {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            return descriptors.filter(link -> linksInto(link, directory)).count();
        }
    }

    private static boolean linksInto(Path link, Path directory) {
        try {
            return Files.readSymbolicLink(link).startsWith(directory);
        } catch (IOException e) {
            // Another thread has closed the descriptor.
            return false;
        }
    }

    private static <T> T callOnNewThread(Callable<T> call) throws Exception {
        return startThread(call).get();
    }

    private static <T> FutureTask<T> startThread(Callable<T> call) {
        FutureTask<T> task = new FutureTask<>(call);
        new Thread(ThreadCounters.wrapThreadBody(task)).start();
        return task;
    }
}
