package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.StateStoreOptions;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Measures the state store alone, on Linux. Arguments: a scenario, an empty directory, and MiB of rows. The scenarios are
 * the cases of {@link #runScenario}; {@code start} takes the directory that {@code load} left.
 */
final class StateStoreBenchmark {
    private static final int ROWS_PER_MIB = 1 << 10;
    private static final int CHUNK_ROW_COUNT = 64 * ROWS_PER_MIB;
    private static final int TABLE_ROW_COUNT = 16 * ROWS_PER_MIB;
    private static final double MOVED_ROWS_PER_SECOND = 100 * ROWS_PER_MIB;
    private static final long MEMORY_BUDGET_BYTES = 256 << 20;
    private static final long COMMIT_INTERVAL_NS = 100_000_000;
    private static final int COMMITS_PER_FLUSH = 20;

    /** Makes each flushed file span the copies, as on a server with several replicas. */
    private static final byte[] LATER_REPLICA_KEY = {2, 0, 2};

    private final SplittableRandom random = new SplittableRandom(1);
    private final StoreDriver driver;
    private final RocksStateStore store;
    private final long rowCount;
    private final List<Long> unflushedTableIds = new ArrayList<>();
    private long firstOwnedRow;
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
            case "copies" -> measureSmallCopies(true);
            case "direct" -> measureSmallCopies(false);
            case "delete" -> measurePointDeletions();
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
        waitForStableFiles();
        // As a node does while users write.
        store.setBackgroundRate(0);
        System.out.printf("uniform overwrites of %d MiB: %s%n", rowCount / 8 / ROWS_PER_MIB, start.computeIncrease());
    }

    /** Receives a copy of all rows, aborts it, and gives half of the rows away, each at 100 MiB/s beside writes. */
    private void measureMoves() {
        loadAndOverwrite();
        writesPerSecond = 1_500;
        measurePhase("writes alone", () -> runFor(rowCount / MOVED_ROWS_PER_SECOND));
        measurePhase("recipient", () -> {
            // Four copies advance in turns.
            for (long row = 0; row < rowCount; row += TABLE_ROW_COUNT) {
                long startTimeNs = System.nanoTime();
                copyRows(row, TABLE_ROW_COUNT, (int) (row / TABLE_ROW_COUNT % 4), 5);
                runFor(TABLE_ROW_COUNT / MOVED_ROWS_PER_SECOND - (System.nanoTime() - startTimeNs) / 1e9);
            }
            releaseTables();
        });
        measureDeletion(
                "abort",
                IntStream.range(0, 4)
                        .mapToObj(copyId -> StoreDriver.createRange(StoreDriver.getCopyStorageId(copyId), 0, rowCount))
                        .toList(),
                rowCount);
        long expectedBytes = driver.sumTableBytes() - (long) (0.9 * rowCount / 2 * 1024);
        measurePhase("donor", () -> {
            for (long row = 0; row < rowCount / 2; row += CHUNK_ROW_COUNT) {
                runFor(CHUNK_ROW_COUNT / MOVED_ROWS_PER_SECOND);
                driver.deleteRange(StoreDriver.createRange(0, row, row + CHUNK_ROW_COUNT));
                firstOwnedRow = row + CHUNK_ROW_COUNT;
            }
        });
        measurePhase("until 90% is back", () -> runUntilTableBytes(expectedBytes));
        System.out.printf("%d stalled and %d refused commits%n", stalledCount, refusedCount);
    }

    /** Stores the rows as copies of 1 MiB, or writes them directly, and then overwrites a twentieth of them. */
    private void measureSmallCopies(boolean copies) {
        int copyCount = (int) (rowCount / ROWS_PER_MIB);
        driver.loadRows(0, copies ? ROWS_PER_MIB : rowCount);
        for (int copyId = 0; copies && copyId < copyCount; copyId++) {
            copyRows(0, ROWS_PER_MIB, copyId, 64);
        }
        releaseTables();
        store.setBackgroundRate(1L << 32);
        LongFunction<byte[]> createKey = row -> copies
                ? StoreDriver.createKey(StoreDriver.getCopyStorageId((int) (row / ROWS_PER_MIB)), row % ROWS_PER_MIB)
                : StoreDriver.createKey(0, row);
        measurePhase("idle", () -> {
            // Merges begin after a minute.
            runFor(65);
            waitForStableFiles();
        });
        measurePhase("overwrites", () -> {
            for (long index = 0; index < rowCount / 20; index++) {
                driver.putRow(createKey.apply(random.nextLong(rowCount)), StoreDriver.createValue(index));
            }
            driver.flush();
            waitForStableFiles();
        });
        measurePhase(
                "100,000 reads",
                () -> random.longs(100_000, 0, rowCount)
                        .forEach(row -> Objects.requireNonNull(driver.readValue(createKey.apply(row)))));
    }

    private void measurePointDeletions() {
        loadAndOverwrite();
        long expectedBytes = driver.sumTableBytes() - (long) (0.9 * 0.75 * rowCount * 1024);
        measurePhase(
                "three quarters deleted, until 90% is back",
                () -> {
                    for (long row = 0; row < rowCount; row++) {
                        if (row % 4 != 0) {
                            store.delete(StoreDriver.createKey(0, row));
                            commitIfDue();
                        }
                    }
                    runUntilTableBytes(expectedBytes);
                });
    }

    private void copyRows(long firstRow, int copiedRowCount, int copyId, int tablesPerFlush) {
        unflushedTableIds.add(driver.copyRows(
                StoreDriver.createRange(0, firstRow, firstRow + copiedRowCount), StoreDriver.getCopyStorageId(copyId)));
        if (unflushedTableIds.size() >= tablesPerFlush) {
            releaseTables();
        }
    }

    private void releaseTables() {
        List<Long> tableIds = List.copyOf(unflushedTableIds);
        unflushedTableIds.clear();
        store.flush(() -> tableIds.forEach(store.getTableFiles()::delete));
    }

    private void waitForStableFiles() {
        List<File> files;
        do {
            files = driver.listTableFiles();
            runFor(4);
        } while (!files.equals(driver.listTableFiles()));
    }

    private void measurePhase(String name, Runnable phase) {
        ProcessCounters start = ProcessCounters.read();
        long startBytes = driver.getBackgroundByteCount();
        phase.run();
        System.out.printf(
                "%s: %s, %d MiB flushed and compacted, %d table files%n",
                name,
                start.computeIncrease(),
                (driver.getBackgroundByteCount() - startBytes) >> 20,
                driver.listTableFiles().size());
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
        ranges.forEach(driver::deleteRange);
        measurePhase(name + ", until 90% is back", () -> runUntilTableBytes(expectedBytes));
        measurePhase("the next 8 s", () -> runFor(8));
    }

    private void runUntilTableBytes(long expectedBytes) {
        driver.pollUntil(() -> {
            commitIfDue();
            return driver.sumTableBytes() <= expectedBytes;
        });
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
        measurePhase("90 s", () -> runFor(90));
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
                long ownedRowCount = rowCount - firstOwnedRow;
                long row = firstOwnedRow
                        + (skewed && random.nextBoolean()
                                ? drawZipfRow(random, ownedRowCount)
                                : random.nextLong(ownedRowCount));
                store.put(StoreDriver.createKey(0, row), StoreDriver.createValue(row));
            }
        }
        if (writesPerSecond > 0) {
            store.put(LATER_REPLICA_KEY, LATER_REPLICA_KEY);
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
