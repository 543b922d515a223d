package io.shardfence.fakes;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What outlives a process. To restart a node, crash its process and open a new {@link FakeLogStore} and {@link
 * FakeStateStore} on the same disk: a random prefix of the unsynced log writes survives, and so does one of the batches.
 */
public final class FakeDisk {
    private static final int MAX_RETAINED_ENTRY_COUNT = 8;
    private static final int SYNCS_PER_FLUSH = 8;
    private static final int SLOW_READ_ODDS = 50;
    private static final int SLOW_READ_FACTOR = 30;

    private final FakeScheduler scheduler;
    private final RandomGenerator random;
    private final ArrayDeque<Consumer<LogImage>> unsyncedLogWrites = new ArrayDeque<>();
    private final List<Runnable> stalledRequests = new ArrayList<>();
    private final List<Object> activeStalls = new ArrayList<>();
    private final TableImage tableImage = new TableImage();
    private final StateHistory stateHistory = new StateHistory();
    private LogImage durableLog = new LogImage();
    private @Nullable FakeProcess owner;
    private long minSyncDelayUs = 200;
    private long maxSyncDelayUs = 1_000;
    private boolean congested;
    private boolean writeStalled;
    private boolean full;
    private boolean corrupt;

    public FakeDisk(FakeScheduler scheduler) {
        this.scheduler = scheduler;
        random = scheduler.createRandom();
    }

    /** Returns a healthy disk with what a crash would leave now. Used later, it is an old disk. */
    public FakeDisk copy() {
        FakeDisk copy = new FakeDisk(scheduler);
        copy.durableLog = durableLog.copy();
        copy.unsyncedLogWrites.addAll(unsyncedLogWrites);
        copy.stateHistory.copyFrom(stateHistory);
        copy.tableImage.copyFrom(tableImage);
        copy.setSyncDelayUs(minSyncDelayUs, maxSyncDelayUs);
        return copy;
    }

    public void setSyncDelayUs(long minUs, long maxUs) {
        minSyncDelayUs = minUs;
        maxSyncDelayUs = maxUs;
    }

    /** Holds syncs, flushes and uncached reads for {@code durationMs}, or until the returned task runs. Stalls may overlap. */
    public Runnable stall(long durationMs) {
        Object stall = new Object();
        activeStalls.add(stall);
        Runnable endStall = () -> {
            activeStalls.remove(stall);
            List<Runnable> requests = List.copyOf(stalledRequests);
            stalledRequests.clear();
            requests.forEach(Runnable::run);
        };
        scheduler.schedule(durationMs, endStall);
        return endStall;
    }

    /** A nearly full disk, or background work that is behind: writes succeed, but the store reports congestion. */
    public void setCongested(boolean congested) {
        this.congested = congested;
    }

    /** Makes the state store report that its queue of committed batches is at its limit. */
    public void setWriteStalled(boolean writeStalled) {
        this.writeStalled = writeStalled;
    }

    /** While the disk is full, a sync or flush fails and crashes the process. */
    public void setFull(boolean full) {
        this.full = full;
    }

    /** Damages the contents for good. The next read crashes the process, and opening a store throws. */
    public void corrupt() {
        corrupt = true;
    }

    public boolean isCorrupt() {
        return corrupt;
    }

    boolean isCongested() {
        return congested || full;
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
        return full ? 0 : Long.MAX_VALUE;
    }

    /** Unlike a sync of the log, the operation does not crash the process on a full disk. */
    void scheduleTableOperation(FakeProcess process, Runnable operation) {
        if (activeStalls.isEmpty()) {
            process.scheduleUs(random.nextLong(minSyncDelayUs, maxSyncDelayUs + 1), operation);
        } else {
            stalledRequests.add(() -> scheduleTableOperation(process, operation));
        }
    }

    LogImage copyDurableLog() {
        return durableLog.copy();
    }

    StateHistory getStateHistory() {
        return stateHistory;
    }

    boolean isWriteStalled() {
        return writeStalled;
    }

    boolean drawCacheHit() {
        return random.nextBoolean();
    }

    /** Some reads are slow enough for a write to commit meanwhile. */
    void scheduleRead(FakeProcess process, Runnable completion) {
        if (activeStalls.isEmpty()) {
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
            persistLogWrites(writeCount);
            onDurable.run();
        });
    }

    void scheduleFlush(FakeProcess process, Runnable completion) {
        scheduleCompletion(process, SYNCS_PER_FLUSH, completion);
    }

    private void scheduleCompletion(FakeProcess process, int syncCount, Runnable completion) {
        if (!activeStalls.isEmpty()) {
            stalledRequests.add(() -> scheduleCompletion(process, syncCount, completion));
            return;
        }
        process.scheduleUs(syncCount * random.nextLong(minSyncDelayUs, maxSyncDelayUs + 1), () -> {
            if (full) {
                process.crash();
            } else {
                completion.run();
            }
        });
    }

    private void persistLogWrites(int count) {
        for (int index = 0; index < count; index++) {
            unsyncedLogWrites.remove().accept(durableLog);
        }
    }
}
