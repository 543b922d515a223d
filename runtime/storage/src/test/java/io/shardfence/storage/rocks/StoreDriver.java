package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.storage.LocalTransfer;
import io.shardfence.storage.TaskQueue;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Drives a store as a shard does, for tests and benchmarks. A row's value follows from its position. */
public final class StoreDriver implements AutoCloseable {
    static final int VALUE_BYTES = 1_000;
    /** Positions are multiples of this, which leaves room for inserts. */
    static final long POSITION_STEP = 1 << 10;

    private static final int KEY_PREFIX_BYTES = 9;
    private static final int SCRATCH_STORAGE_ID = 99;
    private static final long COMMIT_BYTES = 1 << 20;

    public final TaskQueue tasks = new TaskQueue();
    public final RocksStateStore store;

    private final Path dataDirectory;

    public StoreDriver(Path dataDirectory, BiFunction<Path, Executor, RocksStateStore> opener) {
        this.dataDirectory = dataDirectory;
        store = opener.apply(dataDirectory, tasks);
    }

    /** As in a shard, these share a table prefix. Each small storage id has its own. */
    static int getCopyStorageId(int copyId) {
        return Integer.MIN_VALUE | copyId;
    }

    static byte[] createPrefix(int storageId) {
        return ByteBuffer.allocate(KEY_PREFIX_BYTES)
                .put(new byte[] {2, 0, 1, 0, 'r'})
                .putInt(storageId < 0 ? storageId : Integer.reverseBytes(storageId))
                .array();
    }

    public static byte[] createKey(int storageId, long row) {
        return ByteBuffer.allocate(KEY_PREFIX_BYTES + 2 * Long.BYTES)
                .put(createPrefix(storageId))
                .putLong(row * POSITION_STEP)
                .putLong(row * 0x9e3779b97f4a7c15L)
                .array();
    }

    public static KeyRange createRange(int storageId, long firstRow, long endRow) {
        return new KeyRange(createKey(storageId, firstRow), createKey(storageId, endRow));
    }

    /** The value is incompressible. */
    public static byte[] createValue(long row) {
        byte[] value = new byte[VALUE_BYTES];
        new SplittableRandom(row).nextBytes(value);
        return value;
    }

    void putRow(byte[] key, byte[] value) {
        store.put(key, value);
        if (store.getUncommittedByteCount() >= COMMIT_BYTES) {
            store.commit();
            pollUntil(() -> !store.isWriteStalled());
        }
    }

    /** Writes the rows from 0 to {@code rowCount} in order, and flushes. */
    public void loadRows(int storageId, long rowCount) {
        for (long row = 0; row < rowCount; row++) {
            putRow(createKey(storageId, row), createValue(row));
        }
        flush();
    }

    /** Leaves the rows in one file of the last level, if nothing overlaps them. */
    public void ingestRows(int storageId, long firstRow, long endRow) {
        for (long row = firstRow; row < endRow; row++) {
            store.put(createKey(SCRATCH_STORAGE_ID, row), createValue(row));
        }
        KeyRange scratchRange = createRange(SCRATCH_STORAGE_ID, firstRow, endRow);
        store.ingestTable(transferRows(scratchRange, storageId), null, succeeded -> {});
        deleteRange(scratchRange);
    }

    /** Exports {@code range} and ingests it under {@code storageId}. Returns the id of the table file. */
    public long copyRows(KeyRange range, int storageId) {
        long tableId = transferRows(range, storageId);
        store.ingestTable(tableId, null, succeeded -> {});
        return tableId;
    }

    public void deleteRange(KeyRange range) {
        store.deleteRange(range.start(), range.end());
    }

    public void flush() {
        tasks.waitForCallback(store::flush);
    }

    public byte @Nullable [] readValue(byte[] key) {
        List<byte[]> values = waitForResult(onValues -> store.read(List.of(key), Long.MAX_VALUE, onValues));
        return values.get(0);
    }

    public long countRows(KeyRange range) {
        long[] rowCount = {0};
        store.scan(range.start(), range.end(), (key, value) -> ++rowCount[0] > 0);
        return rowCount[0];
    }

    /** Returns the id of a file that the store may ingest. */
    public long transferRows(KeyRange range, int newStorageId) {
        return LocalTransfer.receiveExport(store, exportRows(range, newStorageId));
    }

    TableExport exportRows(KeyRange range, int newStorageId) {
        try (StoreSnapshot snapshot = store.openSnapshot(range)) {
            return waitForResult(onExport -> snapshot.exportTable(
                    List.of(range), KEY_PREFIX_BYTES, createPrefix(newStorageId), Integer.MAX_VALUE, onExport));
        }
    }

    public <T> T waitForResult(Consumer<Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        call.accept(results::add);
        tasks.waitUntil(() -> !results.isEmpty());
        return results.get(0);
    }

    /** For a condition that no callback announces. */
    public void pollUntil(BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(5);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new AssertionError("the condition did not hold within the timeout");
            }
            tasks.runNextTask(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    /** Includes the files that wait to be unlinked. */
    long sumTableBytes() {
        return listTableFiles(dataDirectory).stream().mapToLong(File::length).sum();
    }

    /** Returns what flushes and compactions have written. */
    long getBackgroundByteCount() {
        return store.getDatabase().rateLimiter.getTotalBytesThrough();
    }

    /** Does what later writes would cause in time. */
    public void compactAllLevels() {
        try {
            store.getDatabase().rocks.compactRange();
        } catch (RocksDBException e) {
            throw new AssertionError(e);
        }
    }

    List<File> listTableFiles() {
        return listTableFiles(dataDirectory);
    }

    public static List<File> listTableFiles(Path dataDirectory) {
        File[] files = dataDirectory.resolve("state").toFile().listFiles((parent, name) -> name.contains(".sst"));
        return files == null ? List.of() : Stream.of(files).sorted().toList();
    }

    @Override
    public void close() {
        store.close();
    }
}
