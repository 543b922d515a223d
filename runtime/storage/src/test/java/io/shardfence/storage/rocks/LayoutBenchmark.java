package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyRange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.WriteOptions;

/**
 * Compares where replicas live, with the store's options and one memory budget. Arguments: a layout ({@code shared},
 * {@code unpartitioned}, {@code families} or {@code databases}), an empty directory, and {@code large} or {@code small}.
 */
final class LayoutBenchmark {
    private final String layout;
    private final Path directory;
    private final int replicaCount;
    private final Options options;
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final List<RocksDB> databases = new ArrayList<>();
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);

    private LayoutBenchmark(String layout, Path directory, int replicaCount, Options options) {
        this.layout = layout;
        this.directory = directory;
        this.replicaCount = replicaCount;
        this.options = options;
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createDirectories(Path.of(arguments[1], "template"));
        StoreSizes sizes = new StoreSizes(256 << 20, 1L << 40);
        RocksInstance instance = new RocksInstance(directory, StateDatabase::createBaseOptions);
        StateDatabase template = new StateDatabase(
                directory,
                sizes,
                !arguments[0].equals("unpartitioned"),
                true,
                instance,
                new AbstractEventListener(new AbstractEventListener.EnabledEventCallback[0]) {});
        template.rateLimiter.setBytesPerSecond(4L << 30);
        template.fileManager.setDeleteRateBytesPerSecond(0);
        boolean large = arguments[2].equals("large");
        boolean shared = List.of("shared", "unpartitioned").contains(arguments[0]);
        int replicaCount = large ? 3 : 75;
        long memtableBytes = Math.max(1 << 20, sizes.getMemtableBytes() / (shared ? 1 : replicaCount));
        Options options = new Options(instance.getOptions())
                .setWriteBufferSize(memtableBytes)
                .setMaxBytesForLevelBase(4 * memtableBytes)
                .setMaxWriteBufferNumber(2)
                .setLevel0SlowdownWritesTrigger(20)
                .setLevel0StopWritesTrigger(20)
                .setCreateMissingColumnFamilies(true);
        LayoutBenchmark benchmark = new LayoutBenchmark(arguments[0], Path.of(arguments[1]), replicaCount, options);
        System.out.print(arguments[0] + " " + arguments[2] + ": ");
        benchmark.open();
        if (large) {
            benchmark.runLarge(template);
        } else {
            benchmark.runSmall();
        }
        System.out.printf(
                "%d fds, %d MiB RSS; ", ProcessCounters.countOpenFiles(), ProcessCounters.getPeakResidentMib());
        benchmark.close();
        ProcessCounters start = ProcessCounters.read();
        benchmark.open();
        System.out.printf("open %.3f s%n", start.computeIncrease().seconds());
        benchmark.close();
        instance.close();
    }

    private void runLarge(StateDatabase template) throws Exception {
        long rowCount = 2 << 20;
        for (int replica = 0; replica < replicaCount; replica++) {
            for (long row = 0; row < rowCount; row++) {
                put(replica, StoreDriver.createKey(0, row), StoreDriver.createValue(row));
            }
            flush();
        }
        awaitCompaction();
        ProcessCounters start = ProcessCounters.read();
        for (long index = 0; index < 3 << 19; index++) {
            long row = random.nextBoolean()
                    ? StateStoreBenchmark.drawZipfRow(random, rowCount)
                    : random.nextLong(rowCount);
            put(random.nextInt(replicaCount), StoreDriver.createKey(0, row), StoreDriver.createValue(row));
        }
        flush();
        awaitCompaction();
        System.out.printf(
                "overwrite %s; disk %.3f; ",
                start.computeIncrease(),
                (double) template.fileManager.getTotalSize() / (replicaCount * rowCount * 1025));
        start = ProcessCounters.read();
        for (int index = 0; index < 100_000; index++) {
            int replica = random.nextInt(replicaCount);
            Objects.requireNonNull(getDatabase(replica)
                    .get(getFamily(replica), addPrefix(replica, StoreDriver.createKey(0, random.nextLong(rowCount)))));
        }
        System.out.printf("get %.1f us; ", start.computeIncrease().seconds() * 10);
        if (layout.equals("shared")) {
            printEstimates(rowCount, 64 << 10);
            printEstimates(rowCount, 1 << 10);
            printEstimates(rowCount, 4);
        }
    }

    /** Prints the least, the median and the greatest ratio of RocksDB's estimate to the live bytes of a chunk. */
    private void printEstimates(long rowCount, int chunkRowCount) {
        double[] ratios = LongStream.range(0, Math.min(2_000, rowCount / chunkRowCount))
                .mapToDouble(chunk -> {
                    KeyRange range = StoreDriver.createRange(0, chunk * chunkRowCount, (chunk + 1) * chunkRowCount);
                    try (Slice first = new Slice(addPrefix(0, range.start()));
                            Slice end = new Slice(addPrefix(0, range.end()))) {
                        return getDatabase(0)
                                        .getApproximateSizes(
                                                List.of(new Range(first, end)), SizeApproximationFlag.INCLUDE_FILES)[0]
                                / (chunkRowCount * 1025.0);
                    }
                })
                .sorted()
                .toArray();
        System.out.printf(
                "est%d %.2f/%.2f/%.2f; ",
                chunkRowCount, ratios[0], ratios[ratios.length / 2], ratios[ratios.length - 1]);
    }

    /** 4,000 writes a second of 100 bytes, with a flush every second, for 30 seconds' worth. */
    private void runSmall() throws Exception {
        ProcessCounters start = ProcessCounters.read();
        double flushSeconds = 0;
        for (int second = 0; second < 30; second++) {
            for (int index = 0; index < 4_000; index++) {
                long row = StateStoreBenchmark.drawZipfRow(random, 1 << 20);
                put(
                        (int) (row % replicaCount),
                        StoreDriver.createKey(0, row),
                        Arrays.copyOf(StoreDriver.createValue(row), 100));
            }
            for (int replica = 0; replica < replicaCount; replica++) {
                put(replica, new byte[] {2, 0, 0, 0, 'n', 0, 0, 0, 0, 'm'}, new byte[100]);
                getDatabase(replica)
                        .put(getFamily(replica), writeOptions, new byte[] {1, 0, (byte) replica}, new byte[50]);
            }
            ProcessCounters flushStart = ProcessCounters.read();
            flush();
            flushSeconds += flushStart.computeIncrease().seconds();
            awaitCompaction();
        }
        System.out.printf("%s; flush %.1f ms; ", start.computeIncrease(), flushSeconds / 30 * 1e3);
    }

    private void put(int replica, byte[] key, byte[] value) throws RocksDBException {
        getDatabase(replica).put(getFamily(replica), writeOptions, addPrefix(replica, key), value);
    }

    private static byte[] addPrefix(int replica, byte[] key) {
        key[2] = (byte) replica;
        return key;
    }

    private RocksDB getDatabase(int replica) {
        return databases.get(replica % databases.size());
    }

    private ColumnFamilyHandle getFamily(int replica) {
        return families.get(replica % families.size());
    }

    private void flush() throws RocksDBException {
        for (boolean waits : List.of(false, true)) {
            try (FlushOptions flushOptions =
                    new FlushOptions().setWaitForFlush(waits).setAllowWriteStall(true)) {
                for (int index = 0; index < families.size(); index++) {
                    getDatabase(index).flush(flushOptions, families.get(index));
                }
            }
        }
    }

    private void awaitCompaction() throws Exception {
        for (int index = 0; index < families.size(); index++) {
            while (getDatabase(index).getLongProperty(families.get(index), "rocksdb.compaction-pending") > 0
                    || getDatabase(index).getLongProperty("rocksdb.num-running-compactions") > 0) {
                Thread.sleep(5);
            }
        }
    }

    private void open() throws RocksDBException {
        for (int index = 0; index < (layout.equals("databases") ? replicaCount : 1); index++) {
            List<ColumnFamilyDescriptor> descriptors = IntStream.range(0, layout.equals("families") ? replicaCount : 1)
                    .mapToObj(family -> new ColumnFamilyDescriptor(
                            family == 0 ? RocksDB.DEFAULT_COLUMN_FAMILY : new byte[] {(byte) family},
                            new ColumnFamilyOptions(options)))
                    .toList();
            List<ColumnFamilyHandle> handles = new ArrayList<>();
            databases.add(RocksDB.open(
                    new DBOptions(options), directory.resolve("db" + index).toString(), descriptors, handles));
            families.addAll(handles);
        }
    }

    private void close() {
        databases.forEach(RocksDB::close);
        databases.clear();
        families.clear();
    }
}
