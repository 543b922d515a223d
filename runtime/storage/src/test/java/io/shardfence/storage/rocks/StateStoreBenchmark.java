package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.KeyRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Measures the state store alone, on Linux. Arguments: a scenario, an empty directory, and MiB of rows. The scenarios are
 * the cases of {@link #runScenario}; {@code start} takes the directory that {@code load} left.
 */
final class StateStoreBenchmark {
    private static final int ROWS_PER_MIB = 1 << 10;
    private static final int CHUNK_ROW_COUNT = 64 * ROWS_PER_MIB;
    private static final long MEMORY_BUDGET_BYTES = 256 << 20;
    private static final long COMMIT_INTERVAL_NS = 100_000_000;
    private static final int COMMITS_PER_FLUSH = 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private final StoreDriver driver;
    private final RocksStateStore store;
    private final long rowCount;
    private long writesPerSecond;
    private boolean skewed = true;
    private long nextCommitTimeNs = System.nanoTime();
    private long commitCount;
    private long stalledCount;
    private long refusedCount;
    private long minFreeBytes = Long.MAX_VALUE;

    private StateStoreBenchmark(StoreDriver driver, long rowCount) {
        this.driver = driver;
        this.store = driver.store;
        this.rowCount = rowCount;
    }

    public static void main(String[] arguments) {
        ProcessCounters start = ProcessCounters.read();
        try (StoreDriver driver = new StoreDriver(
                Path.of(arguments[1]),
                (directory, executor) -> new RocksStateStore(
                        directory.resolve("state"), new StateStoreOptions(MEMORY_BUDGET_BYTES, true), executor))) {
            System.out.printf("open: %s, resident %d MiB%n", start.computeIncrease(), ProcessCounters.getResidentMib());
            new StateStoreBenchmark(driver, Long.parseLong(arguments[2]) * ROWS_PER_MIB).runScenario(arguments[0]);
            System.out.printf(
                    "end: %d table files, %d open files, peak resident %d MiB%n",
                    StoreDriver.listTableFiles(Path.of(arguments[1])).size(),
                    ProcessCounters.countOpenFiles(),
                    ProcessCounters.getPeakResidentMib());
        }
    }

    private void runScenario(String name) {
        switch (name) {
            case "load" -> loadAndOverwrite();
            case "start" -> measureReads("uniform reads", () -> {});
            case "move" -> measureMoves();
            case "reclaim" -> measureReclamation();
            case "tiny" -> measureTinyDeletions();
            case "fill" -> measureFullDisk();
            case "json" -> measureCompression();
            default -> throw new IllegalArgumentException("unknown scenario " + name);
        }
    }

    /** Fills the upper levels, as a store has them that has run for long. */
    private void loadAndOverwrite() {
        ProcessCounters start = ProcessCounters.read();
        driver.loadRows(0, rowCount);
        System.out.println("sequential load: " + start.computeIncrease());
        start = ProcessCounters.read();
        for (long index = 0; index < rowCount / 8; index++) {
            long row = random.nextLong(rowCount);
            driver.putRow(StoreDriver.createKey(0, row), StoreDriver.createValue(row));
        }
        driver.flush();
        driver.pollUntil(() -> store.getDiskUsage().compactionDebtBytes() == 0);
        System.out.printf("uniform overwrites of %d MiB: %s%n", rowCount / 8 / ROWS_PER_MIB, start.computeIncrease());
    }

    private void measureMoves() {
        loadAndOverwrite();
        writesPerSecond = 3_000;
        ProcessCounters start = ProcessCounters.read();
        runFor(20);
        System.out.println("writes alone: " + start.computeIncrease());
        start = ProcessCounters.read();
        double exportCpuSeconds = 0;
        for (long row = 0; row < rowCount; row += CHUNK_ROW_COUNT) {
            ProcessCounters exportStart = ProcessCounters.read();
            long tableId = driver.exportRows(StoreDriver.createRange(0, row, row + CHUNK_ROW_COUNT), 1)
                    .table()
                    .getId();
            exportCpuSeconds += exportStart.computeIncrease().cpuSeconds();
            store.ingestTable(tableId);
            store.flush(() -> store.getTableFiles().delete(tableId));
            runFor(0.4);
        }
        runFor(5);
        ProcessCounters used = start.computeIncrease();
        double movedGib = rowCount / 1024.0 / ROWS_PER_MIB;
        System.out.printf(
                "writes and moves: %s; %.2f device bytes for each moved byte; exports %.2f CPU-s/GiB%n",
                used, used.writtenBytes() / movedGib / (1 << 30), exportCpuSeconds / movedGib);
    }

    private void measureReclamation() {
        loadAndOverwrite();
        runFor(10);
        long first = rowCount / 3;
        measureDeletion(
                "one chunk", List.of(StoreDriver.createRange(0, first, first + CHUNK_ROW_COUNT)), CHUNK_ROW_COUNT);
        measureDeletion(
                "eight chunks",
                List.of(StoreDriver.createRange(0, 2 * first, 2 * first + 8 * CHUNK_ROW_COUNT)),
                8 * CHUNK_ROW_COUNT);
        List<KeyRange> ranges = LongStream.range(0, 2 * CHUNK_ROW_COUNT / 32)
                .mapToObj(index -> StoreDriver.createRange(0, 64 * index, 64 * index + 32))
                .toList();
        measureDeletion("every other 32 KiB", ranges, 2 * CHUNK_ROW_COUNT);
        measureDeletion("the rest", List.of(StoreDriver.createRange(0, 0, rowCount)), rowCount - 11 * CHUNK_ROW_COUNT);
    }

    private void measureDeletion(String name, List<KeyRange> ranges, long deletedRowCount) {
        long expectedBytes = driver.sumTableBytes() - (long) (0.9 * deletedRowCount * 1024);
        ProcessCounters start = ProcessCounters.read();
        ranges.forEach(driver::deleteRange);
        store.commit();
        driver.pollUntil(() -> driver.sumTableBytes() <= expectedBytes);
        System.out.printf("%s: 90%% back after %s", name, start.computeIncrease());
        runFor(8);
        System.out.printf("; 8 s later %s%n", start.computeIncrease());
    }

    private void measureTinyDeletions() {
        driver.loadRows(0, rowCount);
        driver.loadRows(1, 4 * CHUNK_ROW_COUNT);
        measureReads("warm-up", () -> {});
        measureReads("no deletions", () -> {});
        long startTimeNs = System.nanoTime();
        long[] deletionCount = {0};
        measureReads("10,000 range deletions a second", () -> {
            for (; deletionCount[0] < (System.nanoTime() - startTimeNs) / 100_000; deletionCount[0]++) {
                long row = random.nextLong(4 * CHUNK_ROW_COUNT);
                driver.deleteRange(StoreDriver.createRange(1, row, row + 1));
            }
        });
        System.out.printf("%d deletions, %d stalled commits%n", deletionCount[0], stalledCount);
    }

    private void measureReads(String name, Runnable betweenReads) {
        LongArrayList latenciesNs = new LongArrayList();
        for (long endTimeNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(10); System.nanoTime() < endTimeNs; ) {
            betweenReads.run();
            commitIfDue();
            long row = random.nextLong(rowCount);
            long startTimeNs = System.nanoTime();
            byte[] value = driver.readValue(StoreDriver.createKey(0, row));
            latenciesNs.add(System.nanoTime() - startTimeNs);
            if (!Arrays.equals(value, StoreDriver.createValue(row))) {
                throw new AssertionError("row " + row + " is wrong");
            }
        }
        latenciesNs.sort(null);
        System.out.printf(
                "%s: p50 %.1f us, p99 %.1f us%n",
                name,
                latenciesNs.getLong(latenciesNs.size() / 2) / 1e3,
                latenciesNs.getLong(latenciesNs.size() / 100 * 99) / 1e3);
    }

    /** The rows should take 80% of the directory's file system. */
    private void measureFullDisk() {
        driver.loadRows(0, rowCount);
        writesPerSecond = 20 * ROWS_PER_MIB;
        skewed = false;
        ProcessCounters start = ProcessCounters.read();
        runFor(90);
        DiskUsage usage = store.getDiskUsage();
        System.out.printf(
                "overwrites: %s; of %d commits, %d stalled and %d refused; least free %.1f%%; %s%n",
                start.computeIncrease(),
                commitCount,
                stalledCount,
                refusedCount,
                100.0 * minFreeBytes / usage.capacityBytes(),
                usage);
    }

    private void measureCompression() {
        long byteCount = 0;
        for (long index = 0; byteCount < rowCount * 1024; index++) {
            byte[] key = StoreDriver.createKey(0, random.nextLong(1L << 40));
            byte[] value = JsonRows.createPayment(random, index);
            byteCount += key.length + value.length;
            driver.putRow(key, value);
        }
        driver.flush();
        runFor(10);
        System.out.printf(
                "JSON: %.3f disk bytes for each byte%n",
                (double) store.getDiskUsage().liveTableBytes() / byteCount);
    }

    private void runFor(double seconds) {
        long endTimeNs = System.nanoTime() + (long) (seconds * 1e9);
        driver.pollUntil(() -> {
            commitIfDue();
            return System.nanoTime() >= endTimeNs;
        });
    }

    private void commitIfDue() {
        if (System.nanoTime() < nextCommitTimeNs) {
            return;
        }
        nextCommitTimeNs = Math.max(nextCommitTimeNs + COMMIT_INTERVAL_NS, System.nanoTime() - 10 * COMMIT_INTERVAL_NS);
        commitCount++;
        minFreeBytes = Math.min(minFreeBytes, store.getDiskUsage().freeBytes());
        if (store.isCongested() || store.isDiskNearlyFull()) {
            refusedCount++;
        } else if (store.isWriteStalled()) {
            stalledCount++;
        } else {
            for (long index = 0; index < writesPerSecond * COMMIT_INTERVAL_NS / 1_000_000_000; index++) {
                long row = skewed && random.nextBoolean() ? drawZipfRow(random, rowCount) : random.nextLong(rowCount);
                store.put(StoreDriver.createKey(0, row), StoreDriver.createValue(row));
            }
        }
        store.commit();
        if (commitCount % COMMITS_PER_FLUSH == 0) {
            store.flush(() -> {});
        }
    }

    /** The exponent is 1, and the ranks are scattered over the rows. */
    static long drawZipfRow(SplittableRandom random, long rowCount) {
        return new SplittableRandom((long) Math.pow((double) rowCount, random.nextDouble())).nextLong(rowCount);
    }
}
