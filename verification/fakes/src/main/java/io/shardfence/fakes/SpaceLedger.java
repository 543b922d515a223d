package io.shardfence.fakes;

import io.shardfence.protocol.env.DiskUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** The capacity of a {@link FakeDisk}, which the log, the state and the table files share. */
final class SpaceLedger {
    static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

    private static final int RESERVE_DIVISOR = 20;
    private static final int TABLE_MARGIN_DIVISOR = 8;

    private final FakeScheduler scheduler;
    private final TableImage tableImage;
    private final List<Garbage> garbage = new ArrayList<>();
    private LongSupplier logByteCount = () -> 0;
    private long capacityBytes = DEFAULT_CAPACITY_BYTES;
    private long stateByteCount;

    SpaceLedger(FakeScheduler scheduler, TableImage tableImage) {
        this.scheduler = scheduler;
        this.tableImage = tableImage;
    }

    void setCapacity(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    void setLogByteCount(LongSupplier logByteCount) {
        this.logByteCount = logByteCount;
    }

    /** If the state has shrunk, the difference stays in use for {@code reclaimDelayUs}. */
    void setStateByteCount(long byteCount, long reclaimDelayUs) {
        removeReclaimedGarbage();
        if (byteCount < stateByteCount) {
            garbage.add(new Garbage(stateByteCount - byteCount, scheduler.getNowUs() + reclaimDelayUs));
        }
        stateByteCount = byteCount;
    }

    long getGarbageByteCount() {
        removeReclaimedGarbage();
        return garbage.stream().mapToLong(Garbage::byteCount).sum();
    }

    long getUsedByteCount() {
        return logByteCount.getAsLong() + stateByteCount + getGarbageByteCount() + tableImage.getByteCount();
    }

    DiskUsage getUsage() {
        long freeBytes = Math.max(0, capacityBytes - getUsedByteCount());
        return new DiskUsage(
                capacityBytes,
                freeBytes,
                stateByteCount + getGarbageByteCount(),
                0,
                capacityBytes / RESERVE_DIVISOR,
                0);
    }

    boolean isFull() {
        return hasLessFreeThan(1);
    }

    boolean isNearlyFull() {
        return hasLessFreeThan(capacityBytes / RESERVE_DIVISOR + 1);
    }

    long getAvailableTableByteCount() {
        return Math.max(0, capacityBytes - capacityBytes / TABLE_MARGIN_DIVISOR - getUsedByteCount());
    }

    /** Summing the log is slow, and no run fills the default capacity. */
    private boolean hasLessFreeThan(long byteCount) {
        return capacityBytes < DEFAULT_CAPACITY_BYTES && capacityBytes - getUsedByteCount() < byteCount;
    }

    private void removeReclaimedGarbage() {
        garbage.removeIf(entry -> entry.reclaimTimeUs() <= scheduler.getNowUs());
    }

    private record Garbage(long byteCount, long reclaimTimeUs) {}
}
