package io.shardfence.storage;

import com.google.protobuf.ByteString;
import io.shardfence.storage.segment.SegmentedLogStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;

/**
 * Measures one process's log store; journal/decisions/log-store.md runs several at once. Arguments: a
 * directory, entry bytes, entries per second (0 keeps 8 in flight), seconds. The first third is warm-up.
 */
final class LogStoreBenchmark {
    private static final int GROUP_COUNT = 75;
    private static final long COMPACTION_INTERVAL_BYTES = 32 << 20;
    private static final long TURN_NS = 500_000;

    private final TaskQueue tasks = new TaskQueue();
    private final long[] lastIndexes = new long[GROUP_COUNT];
    private final LongArrayList latenciesNs = new LongArrayList();
    private final SegmentedLogStore store;
    private final ByteString payload;
    private final long entriesPerSecond;
    private long appendedCount;
    private long durableCount;

    private LogStoreBenchmark(String[] arguments) {
        store = new SegmentedLogStore(Path.of(arguments[0]), tasks);
        byte[] bytes = new byte[Integer.parseInt(arguments[1])];
        new Random(1).nextBytes(bytes);
        payload = ByteString.copyFrom(bytes);
        entriesPerSecond = Long.parseLong(arguments[2]);
    }

    public static void main(String[] arguments) throws IOException {
        LogStoreBenchmark benchmark = new LogStoreBenchmark(arguments);
        long thirdNs = Long.parseLong(arguments[3]) * 1_000_000_000 / 3;
        benchmark.runLoad(thirdNs);
        benchmark.latenciesNs.clear();
        long startCount = benchmark.durableCount;
        long[] startUsage = measureUsage();
        benchmark.runLoad(2 * thirdNs);
        long[] endUsage = measureUsage();
        double seconds = 2 * thirdNs / 1e9;
        long[] latencies = benchmark.latenciesNs.longStream().sorted().toArray();
        System.out.print(String.format(
                "MB/s %.1f p50_ms %.2f p99_ms %.2f max_ms %.1f logic_cpu %.3f process_cpu %.3f disk_MB/s %.1f%n",
                (benchmark.durableCount - startCount) * benchmark.payload.size() / seconds / 1e6,
                latencies[latencies.length / 2] / 1e6,
                latencies[latencies.length * 99 / 100] / 1e6,
                latencies[latencies.length - 1] / 1e6,
                (endUsage[0] - startUsage[0]) / 1e9 / seconds,
                (endUsage[1] - startUsage[1]) / 1e9 / seconds,
                (endUsage[2] - startUsage[2]) / 1e6 / seconds));
    }

    /** Returns this thread's CPU time, the process's CPU time, and the bytes that Linux accounts as written. */
    private static long[] measureUsage() throws IOException {
        String line = Files.readAllLines(Path.of("/proc/self/io")).get(5);
        return new long[] {
            ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
            ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
            Long.parseLong(line.substring(line.indexOf(' ') + 1))
        };
    }

    /** An open-loop turn is timed from its scheduled start. */
    private void runLoad(long durationNs) {
        long startNs = System.nanoTime();
        for (long turnNs = startNs; turnNs - startNs < durationNs; ) {
            if (entriesPerSecond == 0) {
                tasks.waitUntil(() -> appendedCount - durableCount < 8);
                turnNs = System.nanoTime();
                appendAndSync(1, turnNs);
            } else if (System.nanoTime() >= turnNs) {
                appendAndSync(entriesPerSecond * TURN_NS / 1_000_000_000, turnNs);
                turnNs += TURN_NS;
            } else {
                tasks.runNextTask(turnNs - System.nanoTime());
            }
        }
    }

    private void appendAndSync(long entryCount, long startNs) {
        for (int i = 0; i < entryCount; i++) {
            int group = (int) (appendedCount++ % GROUP_COUNT);
            store.append(group, ++lastIndexes[group], 1, payload);
            if (appendedCount % (COMPACTION_INTERVAL_BYTES / payload.size()) == 0) {
                for (int id = 0; id < GROUP_COUNT; id++) {
                    store.compact(id, lastIndexes[id] + 1);
                }
            }
        }
        store.sync(() -> {
            durableCount += entryCount;
            latenciesNs.add(System.nanoTime() - startNs);
        });
    }
}
