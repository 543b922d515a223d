package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.DamagedKeysException;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.IngestionCapacity;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore.FailureRecord;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableOutput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link StateStore} on a {@link FakeDisk}. It throws where a caller breaks the interface's contract. */
public final class FakeStateStore implements StateStore {
    /** One of this many calls of {@link #readCached} is a miss. */
    private static final int UNCACHED_KEY_INTERVAL = 8;

    private static final long CHECKPOINT_DELETION_DELAY_MS = 100;
    private static final int STORE_FILE_REFUSAL_ODDS = 32;

    private final Map<ByteString, FakeDisk.Checkpoint> unflushedCheckpoints = new LinkedHashMap<>();
    private final FakeDisk disk;
    private final FakeProcess process;
    private final FakeTableFiles tableFiles;
    private final StateHistory history;
    private final ArrayDeque<Runnable> pendingFlushes = new ArrayDeque<>();
    private long flushCount;
    private final TreeSet<Long> pendingReadIds = new TreeSet<>();

    private final TreeMap<Long, Runnable> pendingIngestions = new TreeMap<>();
    private long ingestionSequence;
    private long readCount;
    private StateImage image;
    private @Nullable Consumer<KeyRange> corruptionListener;
    private @Nullable BinaryOperator<byte[]> readFault;
    private long uncommittedByteCount;
    private long backgroundBytesPerSecond;
    private int openSnapshotCount;
    private int runningScanCount;
    private boolean refusesStoreFiles;
    private long checkpointDelayMs;

    /** Recovers from {@code disk}, whose previous process must have crashed. */
    public FakeStateStore(FakeDisk disk, FakeProcess process) {
        this.disk = disk;
        this.process = process;
        disk.mount(process);
        tableFiles = new FakeTableFiles(process, disk);
        history = disk.getStateHistory();
        image = history.getDurableImage();
    }

    /** Returns an empty store on a disk of its own, for a test that never crashes it. */
    public static FakeStateStore createEmpty(FakeScheduler scheduler) {
        return new FakeStateStore(new FakeDisk(scheduler), scheduler.createProcess());
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        checkReadable(KeyRange.createClosed(key, key));
        return image.get(key);
    }

    @Override
    public void scan(byte[] start, byte[] end, Visitor visitor) {
        checkReadable(new KeyRange(start, end));
        runningScanCount++;
        try {
            image.scan(start, end, visitor);
        } finally {
            runningScanCount--;
        }
    }

    /** A read that misses the cache sees each key as of the call or as of the callback. */
    @Override
    public byte @Nullable [] readCached(byte[] key) {
        if (!disk.getCorruptRanges().isEmpty() || process.getRandom().nextInt(UNCACHED_KEY_INTERVAL) == 0) {
            return OMITTED_VALUE;
        }
        byte[] stored = image.get(key);
        return stored == null ? null : applyReadFault(key, stored);
    }

    @Override
    public void read(List<byte[]> keys, long maxBytes, Consumer<List<byte @Nullable []>> onValues) {
        disk.checkReadable(process);
        StateImage imageAtCall = image;
        Runnable completion = () -> {
            List<byte @Nullable []> values = new ArrayList<>();
            long byteCount = 0;
            for (byte[] key : keys) {
                byte[] stored = (process.getRandom().nextBoolean() ? imageAtCall : image).get(key);
                byte[] value = stored == null ? null : applyReadFault(key, stored);
                values.add(value == null || byteCount < maxBytes ? value : OMITTED_VALUE);
                byteCount += value == null ? 0 : value.length;
            }
            onValues.accept(values);
        };
        if (disk.getCorruptRanges().isEmpty() && disk.drawCacheHit()) {
            completion.run();
        } else {
            long readId = ++readCount;
            pendingReadIds.add(readId);
            scheduleRead(
                    keys.stream().map(key -> KeyRange.createClosed(key, key)).toList(),
                    damage -> pendingReadIds.remove(readId),
                    () -> {
                        pendingReadIds.remove(readId);
                        completion.run();
                    });
        }
    }

    @Override
    public void put(byte[] key, byte[] value) {
        recordWrite(key.length + value.length);
        image = image.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        recordWrite(key.length);
        image = image.delete(key);
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        recordWrite(start.length + end.length);
        KeyRange range = new KeyRange(start, end);
        image = image.deleteRange(range);
        disk.getCorruptRanges().removeIf(range::encloses);
    }

    /** It fails if a fault has damaged the file since it was verified. */
    @Override
    public void ingestTable(long tableId, @Nullable FailureRecord failureRecord, Consumer<Boolean> onEnd) {
        ingestRows(tableId, readTable(tableId), failureRecord, onEnd);
    }

    /** It also fails now and then, as it does during a compaction. */
    @Override
    public void ingestStoreFiles(List<Long> tableIds, Consumer<Boolean> onEnd) {
        ingestTables(
                tableIds,
                table -> !refusesStoreFiles
                        && !image.hasRows(table.getRange())
                        && process.getRandom().nextInt(STORE_FILE_REFUSAL_ODDS) != 0,
                onEnd);
    }

    @Override
    public void ingestTables(List<Long> tableIds, Consumer<Boolean> onEnd) {
        ingestTables(tableIds, table -> true, onEnd);
    }

    private void ingestTables(List<Long> tableIds, Predicate<StateImage> isAccepted, Consumer<Boolean> onEnd) {
        List<StateImage> tables = tableIds.stream()
                .map(this::readTable)
                .filter(Objects::nonNull)
                .filter(isAccepted)
                .toList();
        for (int index = 0; index < tableIds.size(); index++) {
            ingestRows(
                    tableIds.get(index),
                    tables.size() == tableIds.size() ? tables.get(index) : null,
                    null,
                    index == tableIds.size() - 1 ? onEnd : succeeded -> {});
        }
    }

    /** Delays the split keys of each later checkpoint, as a store with many files does. */
    public void setCheckpointDelayMs(long delayMs) {
        checkpointDelayMs = delayMs;
    }

    void awaitCheckpoint(Runnable task) {
        if (checkpointDelayMs == 0) {
            task.run();
        } else {
            process.schedule(checkpointDelayMs, task);
        }
    }

    /** As if the store could not remove the traces of deleted keys. */
    public void setRefusesStoreFiles(boolean refusesStoreFiles) {
        this.refusesStoreFiles = refusesStoreFiles;
    }

    private @Nullable StateImage readTable(long tableId) {
        ByteString bytes = tableFiles.readForIngestion(tableId);
        return bytes == null ? null : StateImage.decodeTable(bytes);
    }

    private void ingestRows(
            long tableId, @Nullable StateImage table, @Nullable FailureRecord failureRecord, Consumer<Boolean> onEnd) {
        recordWrite(Long.BYTES);
        if (table != null) {
            addTableRows(tableId, table);
        } else if (failureRecord != null) {
            put(failureRecord.key(), failureRecord.value());
        }
        long ingestionCount = history.getIngestionCount();
        long sequence = ++ingestionSequence;
        pendingIngestions.put(sequence, () -> {
            history.persistIngestions(ingestionCount);
            onEnd.accept(table != null);
        });
        disk.scheduleTableOperation(process, () -> endIngestionsThrough(sequence));
    }

    private void addTableRows(long tableId, StateImage table) {
        if (!process.isCrashed()) {
            history.addIngestion(table, !image.hasRows(table.getRange()));
        }
        image = image.putAll(table);
        if (!process.isCrashed()) {
            disk.getTableImage().ingestedIds.add(tableId);
            disk.getSpace().setStateByteCount(image.byteCount(), 0);
        }
    }

    private void endIngestionsThrough(long sequence) {
        while (pendingIngestions.floorKey(sequence) != null) {
            pendingIngestions.pollFirstEntry().getValue().run();
        }
    }

    @Override
    public StoreSnapshot openSnapshot(KeyRange range) {
        openSnapshotCount++;
        return new FakeSnapshot(this, range, image, () -> {});
    }

    @Override
    public void markVersion(KeyRange range, int version) {
        if (!process.isCrashed()) {
            getVersionMarks().markVersion(range, version, image);
        }
    }

    @Override
    public void unmarkVersions(KeyRange range, int lastKeptVersion, int currentVersion) {
        if (!process.isCrashed()) {
            getVersionMarks().unmarkVersions(range, lastKeptVersion, currentVersion);
        }
    }

    FakeVersionMarks getVersionMarks() {
        return disk.versionMarks;
    }

    /** It becomes durable with the next flush. */
    @Override
    public StoreSnapshot openCheckpoint(KeyRange range, ByteString label) {
        if (uncommittedByteCount > 0) {
            throw new IllegalStateException("a checkpoint follows " + uncommittedByteCount + " uncommitted bytes");
        }
        FakeDisk.Checkpoint checkpoint = new FakeDisk.Checkpoint(range, image);
        unflushedCheckpoints.put(label, checkpoint);
        return openCheckpointSnapshot(label, checkpoint);
    }

    @Override
    public void archiveRange(KeyRange range, String name) {
        requireCommitBeforeArchive();
        disk.getArchiveNames().add(name);
    }

    @Override
    public void retainRange(KeyRange range, String name) {
        requireCommitBeforeArchive();
        disk.setHasDiscardedStores(true);
    }

    private void requireCommitBeforeArchive() {
        if (uncommittedByteCount > 0) {
            throw new IllegalStateException("an archive follows " + uncommittedByteCount + " uncommitted bytes");
        }
    }

    @Override
    public Map<ByteString, StoreSnapshot> recoverCheckpoints() {
        Map<ByteString, StoreSnapshot> snapshots = new LinkedHashMap<>();
        disk.getCheckpoints().forEach((label, checkpoint) -> {
            FakeSnapshot snapshot = openCheckpointSnapshot(label, checkpoint);
            snapshot.markRecovered(() -> !disk.getCheckpoints().containsKey(label));
            snapshots.put(label, snapshot);
        });
        return snapshots;
    }

    private FakeSnapshot openCheckpointSnapshot(ByteString label, FakeDisk.Checkpoint checkpoint) {
        openSnapshotCount++;
        return new FakeSnapshot(this, checkpoint.range(), checkpoint.image(), () -> deleteCheckpoint(label))
                .addFiles(process.getRandom());
    }

    /** The committed batches become durable with it, and the open one does not. Returns the task that deletes it. */
    Runnable saveCheckpoint(ByteString label, FakeDisk.Checkpoint checkpoint) {
        unflushedCheckpoints.put(label, checkpoint);
        flushCommittedBatches(() -> {});
        return () -> deleteCheckpoint(label);
    }

    private void deleteCheckpoint(ByteString label) {
        unflushedCheckpoints.remove(label);
        process.schedule(
                CHECKPOINT_DELETION_DELAY_MS, () -> disk.getCheckpoints().remove(label));
    }

    @Override
    public void commit() {
        if (uncommittedByteCount > 0 && !process.isCrashed()) {
            disk.commitState(image);
        }
        uncommittedByteCount = 0;
    }

    /** The image has no bytes of deleted values. */
    @Override
    public void compactAllFiles() {}

    /** Delays overlap, but whichever ends first completes the oldest flush. */
    @Override
    public void flush(Runnable onDurable) {
        flushCount++;
        commit();
        flushCommittedBatches(onDurable);
    }

    public long getFlushCount() {
        return flushCount;
    }

    private void flushCommittedBatches(Runnable onDurable) {
        long batchNumber = history.getLastBatchNumber();
        long lastIngestionSequence = ingestionSequence;
        List<ByteString> labels = List.copyOf(unflushedCheckpoints.keySet());
        pendingFlushes.add(() -> {
            endIngestionsThrough(lastIngestionSequence);
            history.persistBatches(batchNumber);
            labels.stream()
                    .filter(unflushedCheckpoints::containsKey)
                    .forEach(label -> disk.getCheckpoints().put(label, unflushedCheckpoints.remove(label)));
            onDurable.run();
        });
        disk.scheduleFlush(process, () -> pendingFlushes.remove().run());
    }

    @Override
    public long getUncommittedByteCount() {
        return uncommittedByteCount;
    }

    @Override
    public boolean isWriteStalled() {
        return disk.isWriteStalled();
    }

    @Override
    public boolean isDiskNearlyFull() {
        return disk.isNearlyFull();
    }

    @Override
    public IngestionCapacity requestIngestionCapacity() {
        return disk.getIngestionCapacity();
    }

    @Override
    public boolean isCongested() {
        return disk.isCongested();
    }

    @Override
    public long getOldestReadId() {
        return pendingReadIds.isEmpty() ? 0 : pendingReadIds.first();
    }

    @Override
    public DiskUsage getDiskUsage() {
        return disk.getSpace().getUsage();
    }

    @Override
    public void estimateStoredBytes(KeyRange range, LongConsumer onEstimate) {
        long[] byteCount = {0};
        image.scan(range.start(), range.end(), (key, value) -> {
            byteCount[0] += key.length + value.length;
            return true;
        });
        onEstimate.accept(byteCount[0]);
    }

    /** This store frees space at once. */
    @Override
    public void recordMoveActivity() {}

    @Override
    public void setBackgroundRate(long bytesPerSecond) {
        backgroundBytesPerSecond = bytesPerSecond;
    }

    @Override
    public void setCorruptionListener(Consumer<KeyRange> listener) {
        corruptionListener = listener;
    }

    /** {@code fault} maps a key and its value to the value that asynchronous reads and exports get. Blocking reads stay right. */
    public void setReadFault(@Nullable BinaryOperator<byte[]> fault) {
        readFault = fault;
    }

    public boolean hasReadFault() {
        return readFault != null;
    }

    byte[] applyReadFault(byte[] key, byte[] value) {
        return readFault == null ? value : readFault.apply(key, value);
    }

    @Override
    public TableOutput openTableOutput() {
        return new FakeTableOutput(getTableFiles());
    }

    @Override
    public FakeTableFiles getTableFiles() {
        return tableFiles;
    }

    /** Returns the last rate that was set, or 0. */
    public long getBackgroundRate() {
        return backgroundBytesPerSecond;
    }

    public int getOpenSnapshotCount() {
        return openSnapshotCount;
    }

    public int getKeyCount() {
        return image.entries().size();
    }

    void releaseSnapshot() {
        openSnapshotCount--;
    }

    void scheduleRead(List<KeyRange> ranges, Consumer<KeyRange> onDamage, Runnable completion) {
        disk.scheduleRead(process, () -> {
            KeyRange corruptRange = findCorruptRange(ranges);
            if (corruptRange == null) {
                completion.run();
            } else if (corruptionListener != null) {
                corruptionListener.accept(corruptRange);
                onDamage.accept(corruptRange);
            } else {
                process.crash();
            }
        });
    }

    private @Nullable KeyRange findCorruptRange(List<KeyRange> ranges) {
        return disk.getCorruptRanges().stream()
                .filter(corruptRange -> ranges.stream().anyMatch(corruptRange::overlaps))
                .min(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned))
                .orElse(null);
    }

    private void checkReadable(KeyRange range) {
        disk.checkReadable(process);
        KeyRange corruptRange = disk.doBlockingReadsIgnoreDamage() ? null : findCorruptRange(List.of(range));
        Consumer<KeyRange> listener = corruptionListener;
        if (corruptRange != null && listener != null) {
            process.schedule(0, () -> listener.accept(corruptRange));
            throw new DamagedKeysException("checksum mismatch in " + range);
        } else if (corruptRange != null) {
            process.crash();
            throw new DiskFailureException("checksum mismatch in " + range);
        }
    }

    private void recordWrite(int byteCount) {
        if (runningScanCount > 0) {
            throw new IllegalStateException("a scan's visitor wrote to the store");
        }
        uncommittedByteCount += Math.max(1, byteCount);
        process.recordStoreWrite();
    }
}
