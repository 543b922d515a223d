package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.HistoryStore;
import io.shardfence.protocol.env.IngestionCapacity;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.VolumeMarker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What outlives a process. To restart a node, crash its process and open a new {@link FakeLogStore} and {@link
 * FakeStateStore} on the same disk: a random prefix of the unsynced log writes survives, and so does one of the batches.
 */
public final class FakeDisk implements HistoryStore {
    private static final int MAX_RETAINED_ENTRY_COUNT = 8;
    private static final int SYNCS_PER_FLUSH = 8;
    private static final int SLOW_READ_ODDS = 50;
    private static final int SLOW_READ_FACTOR = 30;
    private static final long FLUSH_RETRY_INTERVAL_MS = 100;
    private static final long MAX_RECLAIM_DELAY_US = 2_000_000;

    final FakeVersionMarks versionMarks = new FakeVersionMarks();

    private final FakeScheduler scheduler;
    private final RandomGenerator random;
    private final ArrayDeque<Consumer<LogImage>> unsyncedLogWrites = new ArrayDeque<>();
    private final List<Runnable> stalledRequests = new ArrayList<>();
    private final List<Object> activeStalls = new ArrayList<>();
    private final List<Object> activeReadStalls = new ArrayList<>();
    private final TableImage tableImage = new TableImage();
    private final StateHistory stateHistory = new StateHistory();
    private final SpaceLedger space;
    private final List<KeyRange> corruptRanges = new ArrayList<>();
    private final Map<String, List<Row>> savedRows = new TreeMap<>();
    private final Set<String> archiveNames = new TreeSet<>();
    private final Map<ByteString, Checkpoint> checkpoints = new LinkedHashMap<>();
    private Consumer<DiskProbe> probeListener = probe -> {};
    private @Nullable VolumeMarker marker;
    private ClusterHistory history = ClusterHistory.getDefaultInstance();
    private LogImage durableLog = new LogImage();
    private @Nullable FakeProcess owner;
    private @Nullable FakeDisk keptDisk;
    private @Nullable FakeDisk archivedDisk;
    private boolean archivesKeptDisk;
    private boolean hasDiscardedStores;
    private boolean hasArchivedDiscardedStores;
    private long minSyncDelayUs = 200;
    private long maxSyncDelayUs = 1_000;
    private boolean congested;
    private boolean writeStalled;
    private IngestionCapacity ingestionCapacity = IngestionCapacity.UNLIMITED;
    private boolean flushHung;
    private boolean corrupt;
    private boolean logEndUnreadable;
    private boolean blockingReadsIgnoreDamage;

    public FakeDisk(FakeScheduler scheduler) {
        this.scheduler = scheduler;
        random = scheduler.createRandom();
        space = new SpaceLedger(scheduler, tableImage);
    }

    /** Returns a healthy disk with what a crash would leave now. Used later, it is an old disk. */
    public FakeDisk copy() {
        FakeDisk copy = createEmptyDisk();
        copy.history = history;
        copy.marker = marker;
        copy.durableLog = durableLog.copy();
        copy.unsyncedLogWrites.addAll(unsyncedLogWrites);
        copy.stateHistory.copyFrom(stateHistory);
        copy.tableImage.copyFrom(tableImage);
        copy.versionMarks.copyFrom(versionMarks);
        copy.checkpoints.putAll(checkpoints);
        if (keptDisk != null) {
            copy.keptDisk = keptDisk.copy();
            copy.keptDisk.corrupt = keptDisk.corrupt;
            copy.keptDisk.logEndUnreadable = keptDisk.logEndUnreadable;
            copy.archivesKeptDisk = archivesKeptDisk;
        }
        return copy;
    }

    /** Returns a disk with empty stores that keeps these, as a node's own replacement of its stores leaves it. */
    public FakeDisk moveStoresAside() {
        FakeDisk replacement = createEmptyDisk();
        replacement.history = history;
        replacement.marker = marker;
        replacement.keptDisk = this;
        return replacement;
    }

    @Override
    public ClusterHistory loadHistory() {
        return history;
    }

    @Override
    public void saveHistory(ClusterHistory newHistory) {
        history = newHistory;
    }

    public @Nullable VolumeMarker getMarker() {
        return marker;
    }

    public void setMarker(@Nullable VolumeMarker newMarker) {
        marker = newMarker;
    }

    public @Nullable FakeDisk getKeptDisk() {
        return keptDisk;
    }

    /** Returns the kept stores that were released without being deleted. */
    public @Nullable FakeDisk getArchivedDisk() {
        return archivedDisk;
    }

    /** Replaces the state store by that of {@code oldCopy}, and keeps the log. No process may run on this disk. */
    public void rollBackState(FakeDisk oldCopy) {
        stateHistory.copyFrom(oldCopy.stateHistory);
    }

    FakeDisk createEmptyDisk() {
        FakeDisk empty = new FakeDisk(scheduler);
        empty.setSyncDelayUs(minSyncDelayUs, maxSyncDelayUs);
        empty.savedRows.putAll(savedRows);
        return empty;
    }

    /** Returns whether replaced stores wait for their deletion. They take no space here. */
    public boolean hasDiscardedStores() {
        return hasDiscardedStores;
    }

    void setHasDiscardedStores(boolean hasStores) {
        hasDiscardedStores = hasStores;
    }

    public boolean hasArchivedDiscardedStores() {
        return hasArchivedDiscardedStores;
    }

    void archiveDiscardedStores() {
        hasArchivedDiscardedStores |= hasDiscardedStores;
        hasDiscardedStores = false;
    }

    void preventDeletionOfKeptDisk() {
        archivesKeptDisk = true;
    }

    public void releaseKeptDisk() {
        archivedDisk = archivesKeptDisk ? keptDisk : null;
        keptDisk = null;
    }

    public void setSyncDelayUs(long minUs, long maxUs) {
        minSyncDelayUs = minUs;
        maxSyncDelayUs = maxUs;
    }

    /** Holds syncs, flushes and uncached reads for {@code durationMs}, or until the returned task runs. Stalls may overlap. */
    public Runnable stall(long durationMs) {
        return addStall(activeStalls, durationMs);
    }

    /** As {@link #stall}, for uncached reads alone. */
    public Runnable stallReads(long durationMs) {
        return addStall(activeReadStalls, durationMs);
    }

    /** Holds the state store's flushes, while the log's syncs go on. */
    public void setFlushHung(boolean flushHung) {
        this.flushHung = flushHung;
    }

    private Runnable addStall(List<Object> stalls, long durationMs) {
        Object stall = new Object();
        stalls.add(stall);
        Runnable endStall = () -> {
            stalls.remove(stall);
            List<Runnable> requests = List.copyOf(stalledRequests);
            stalledRequests.clear();
            requests.forEach(Runnable::run);
        };
        scheduler.schedule(durationMs, endStall);
        return endStall;
    }

    /** Writes succeed, but the store reports both congestion and a nearly full disk, whatever the capacity. */
    public void setCongested(boolean congested) {
        this.congested = congested;
    }

    public void setIngestionCapacity(IngestionCapacity ingestionCapacity) {
        this.ingestionCapacity = ingestionCapacity;
    }

    /** Makes the state store report that its queue of committed batches is at its limit. */
    public void setWriteStalled(boolean writeStalled) {
        this.writeStalled = writeStalled;
    }

    /**
     * Limits the bytes of the log, the state and the table files together. As the disk fills, it refuses table files,
     * then reports that it is nearly full, and at last stalls flushes and crashes the process at a sync of the log.
     */
    public void setCapacity(long capacityBytes) {
        space.setCapacity(capacityBytes);
    }

    public void resetCapacity() {
        space.setCapacity(SpaceLedger.DEFAULT_CAPACITY_BYTES);
    }

    /** Includes the deleted rows whose space is not back yet. */
    public long getUsedByteCount() {
        return space.getUsedByteCount();
    }

    public void setProbeListener(Consumer<DiskProbe> listener) {
        probeListener = listener;
    }

    /** Damages the state in {@code range}, until a range deletion that encloses it. */
    public void corruptRange(KeyRange range) {
        corruptRanges.add(range);
    }

    /** As {@link #corruptRange}, but blocking reads still succeed, so that a harness can inspect the rows. */
    public void corruptRangeForAsynchronousReads(KeyRange range) {
        corruptRange(range);
        blockingReadsIgnoreDamage = true;
    }

    public boolean hasCorruptRange() {
        return !corruptRanges.isEmpty();
    }

    boolean doBlockingReadsIgnoreDamage() {
        return blockingReadsIgnoreDamage;
    }

    /** Damages the contents for good. The next read crashes the process, and opening a store throws. */
    public void corrupt() {
        corrupt = true;
    }

    /** As {@link #corrupt}, and the damage hides where each group's log ends. */
    public void corruptLogEnd() {
        corrupt();
        logEndUnreadable = true;
    }

    boolean isLogEndUnreadable() {
        return corrupt && logEndUnreadable;
    }

    /** Returns the names that {@link FakeStateStore#archiveRange} was given. */
    public Set<String> getArchiveNames() {
        return archiveNames;
    }

    /** Ends {@link #corrupt}, which then stood for a transient read error. */
    public void clearCorruption() {
        corrupt = false;
    }

    /** Returns the finished files of {@link FakeSavedRows} by name. An operator may delete them. */
    public Map<String, List<Row>> getSavedRows() {
        return savedRows;
    }

    public boolean isCorrupt() {
        return corrupt;
    }

    IngestionCapacity getIngestionCapacity() {
        return ingestionCapacity;
    }

    boolean isCongested() {
        return congested || space.isFull();
    }

    boolean isNearlyFull() {
        boolean nearlyFull = space.isNearlyFull();
        if (nearlyFull) {
            probeListener.accept(
                    space.getGarbageByteCount() > 0 ? DiskProbe.SPACE_NOT_YET_RECLAIMED : DiskProbe.RESERVE_REACHED);
        }
        return congested || nearlyFull;
    }

    /** As the real store does when it needs their space. */
    public void deleteCheckpoints() {
        checkpoints.clear();
    }

    public int getCheckpointCount() {
        return checkpoints.size();
    }

    Map<ByteString, Checkpoint> getCheckpoints() {
        return checkpoints;
    }

    record Checkpoint(KeyRange range, StateImage image) {}

    SpaceLedger getSpace() {
        return space;
    }

    List<KeyRange> getCorruptRanges() {
        return corruptRanges;
    }

    void commitState(StateImage image) {
        stateHistory.addBatch(image);
        space.setStateByteCount(image.byteCount(), random.nextLong(MAX_RECLAIM_DELAY_US));
    }

    @SuppressWarnings("ReferenceEquality")
    void mount(FakeProcess process) {
        checkReadable(process);
        if (owner == process) {
            return;
        }
        if (owner != null && !owner.isCrashed()) {
            throw new IllegalStateException("the disk is still in use by a process that has not crashed");
        }
        owner = process;
        persistLogWrites(random.nextBoolean() ? 0 : random.nextInt(unsyncedLogWrites.size() + 1));
        unsyncedLogWrites.clear();
        stateHistory.recover(random);
        if (space.isNearlyFull()) {
            deleteCheckpoints();
        }
        space.setStateByteCount(stateHistory.getDurableImage().byteCount(), MAX_RECLAIM_DELAY_US);
    }

    void checkReadable(FakeProcess process) {
        if (corrupt) {
            process.crash();
            throw new DiskFailureException("checksum mismatch on a corrupt disk");
        }
    }

    TableImage getTableImage() {
        return tableImage;
    }

    long getAvailableTableByteCount() {
        return space.getAvailableTableByteCount();
    }

    void scheduleTableOperation(FakeProcess process, Runnable operation) {
        scheduleCompletion(process, 1, operation);
    }

    LogImage copyDurableLog() {
        return durableLog.copy();
    }

    StateHistory getStateHistory() {
        return stateHistory;
    }

    boolean isWriteStalled() {
        return writeStalled || space.isFull();
    }

    boolean drawCacheHit() {
        return random.nextBoolean();
    }

    /** Some reads are slow enough for a write to commit meanwhile. */
    void scheduleRead(FakeProcess process, Runnable completion) {
        if (activeStalls.isEmpty() && activeReadStalls.isEmpty()) {
            int factor = random.nextInt(SLOW_READ_ODDS) == 0 ? SLOW_READ_FACTOR : 1;
            process.scheduleUs(factor * random.nextLong(maxSyncDelayUs + 1), completion);
        } else {
            stalledRequests.add(() -> scheduleRead(process, completion));
        }
    }

    /** Returns how many compacted entries a crash would bring back. */
    int drawRetainedEntryCount() {
        return random.nextBoolean() ? 0 : random.nextInt(MAX_RETAINED_ENTRY_COUNT + 1);
    }

    void bufferLogWrite(FakeProcess process, Consumer<LogImage> write) {
        if (!process.isCrashed()) {
            unsyncedLogWrites.add(write);
        }
    }

    /** Makes the writes buffered so far durable. One runs at a time. */
    void syncLog(FakeProcess process, Runnable onDurable) {
        int writeCount = unsyncedLogWrites.size();
        scheduleCompletion(process, 1, () -> {
            if (space.isFull()) {
                probeListener.accept(DiskProbe.LOG_SYNC_WITHOUT_SPACE);
                process.crash();
            } else {
                persistLogWrites(writeCount);
                onDurable.run();
            }
        });
    }

    void scheduleFlush(FakeProcess process, Runnable completion) {
        scheduleCompletion(process, SYNCS_PER_FLUSH, () -> {
            if (space.isFull()) {
                probeListener.accept(DiskProbe.FLUSH_WITHOUT_SPACE);
            }
            if (space.isFull() || flushHung) {
                process.schedule(FLUSH_RETRY_INTERVAL_MS, () -> scheduleFlush(process, completion));
            } else {
                completion.run();
            }
        });
    }

    private void scheduleCompletion(FakeProcess process, int syncCount, Runnable completion) {
        if (activeStalls.isEmpty()) {
            process.scheduleUs(syncCount * random.nextLong(minSyncDelayUs, maxSyncDelayUs + 1), completion);
        } else {
            stalledRequests.add(() -> scheduleCompletion(process, syncCount, completion));
        }
    }

    private void persistLogWrites(int count) {
        for (int index = 0; index < count; index++) {
            unsyncedLogWrites.remove().accept(durableLog);
        }
    }
}
