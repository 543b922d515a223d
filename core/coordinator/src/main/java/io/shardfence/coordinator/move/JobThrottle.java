package io.shardfence.coordinator.move;

import io.shardfence.protocol.wire.CopyWaitReason;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Collection;

/**
 * Holds a job to its byte rate. Every copy gets the same limit, chosen so that the copies that can send use the rate
 * up. A small copy ends before its limit takes effect, so new moves also wait until the bytes copied so far are paid for.
 */
public final class JobThrottle {
    /** Few copies share a limited rate, so that each finishes soon and a burst of new ones stays small. */
    static final int MAX_THROTTLED_MOVE_COUNT = 16;

    private static final long SHARE_INTERVAL_MS = 250;
    /** A new limit costs each donor a log entry, so a smaller increase than this is not sent. */
    private static final double MIN_INCREASE = 1.1;

    private long bytesPerSecond;
    private long copyBytesPerSecond;
    private double excessBytes;
    private long maxCreditBytes;
    private int sharedSlotCount;
    private long sharedMs;

    public long getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** Returns the limit of each copy, or 0 for none. */
    long getCopyBytesPerSecond() {
        return copyBytesPerSecond;
    }

    public boolean isLimitExceeded() {
        return bytesPerSecond != 0 && excessBytes > 0;
    }

    /** Returns the copied bytes that the rate has not allowed yet. */
    public long getExcessBytes() {
        return (long) Math.max(0, excessBytes);
    }

    public void chargeBytes(long byteCount) {
        excessBytes += (double) byteCount;
    }

    /** Credit accrues only for the bytes that open moves have yet to send, so an idle job cannot save up for a burst. */
    public void addCredit(long elapsedMs) {
        excessBytes = bytesPerSecond == 0
                ? 0
                : Math.max((double) -maxCreditBytes, excessBytes)
                        - (double) bytesPerSecond * ((double) elapsedMs / 1000);
    }

    /** {@code slotCount} includes the job's proposed moves. Returns whether the limit of each copy changed. */
    public boolean shareRate(long newBytesPerSecond, Collection<TrackedCopy> copies, int slotCount, long nowMs) {
        boolean hasNewRate = newBytesPerSecond != bytesPerSecond;
        boolean isDue = slotCount != sharedSlotCount || nowMs - sharedMs >= SHARE_INTERVAL_MS;
        if (!hasNewRate && (bytesPerSecond == 0 || !isDue)) {
            return false;
        }
        bytesPerSecond = newBytesPerSecond;
        long share = bytesPerSecond == 0 ? 0 : computeShare(copies, slotCount, Math.max(1, nowMs - sharedMs));
        sharedSlotCount = slotCount;
        sharedMs = nowMs;
        if (!hasNewRate && share >= copyBytesPerSecond && (double) share < MIN_INCREASE * (double) copyBytesPerSecond) {
            return false;
        }
        copyBytesPerSecond = share;
        return true;
    }

    /** Max-min fairness: a caught-up copy needs only its recent rate, and one that is behind takes all that it gets. */
    private long computeShare(Collection<TrackedCopy> copies, int slotCount, long elapsedMs) {
        int senderCount = slotCount;
        DoubleArrayList tailRates = new DoubleArrayList();
        maxCreditBytes = 0;
        for (TrackedCopy tracked : copies) {
            long recentBytes = tracked.getTransferredByteCount() - tracked.sharedByteCount;
            tracked.sharedByteCount += recentBytes;
            boolean isSending = canSend(tracked);
            senderCount += (isSending ? 1 : 0) - (tracked.holdsSlot() ? 1 : 0);
            if (isSending) {
                maxCreditBytes += tracked.getRemainingByteCount();
            } else if (tracked.stage == MoveStage.CAUGHT_UP && recentBytes > 0) {
                tailRates.add(1000.0 * (double) recentBytes / (double) elapsedMs);
            }
        }
        tailRates.sort(null);
        double unusedRate = (double) bytesPerSecond;
        int claimCount = senderCount + tailRates.size();
        for (int index = 0; index < tailRates.size() && claimCount > 1; index++) {
            if (tailRates.getDouble(index) < unusedRate / claimCount) {
                unusedRate -= tailRates.getDouble(index);
                claimCount--;
            }
        }
        return Math.max(1, (long) (unusedRate / Math.max(1, claimCount)));
    }

    private static boolean canSend(TrackedCopy tracked) {
        CopyWaitReason reason = tracked.waitReason;
        return tracked.stage == MoveStage.COPYING
                && !(tracked.catchUpDeferred && tracked.copy.isScanned())
                && reason != CopyWaitReason.COPY_WAIT_REASON_QUEUED
                && reason != CopyWaitReason.COPY_WAIT_REASON_RECIPIENT_UNREACHABLE
                && reason != CopyWaitReason.COPY_WAIT_REASON_RECIPIENT_DISK_FULL;
    }
}
