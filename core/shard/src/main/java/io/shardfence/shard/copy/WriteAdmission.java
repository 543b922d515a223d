package io.shardfence.shard.copy;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.shard.copy.CopyRequests.Sent;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.RecentChanges;
import io.shardfence.shard.state.RowFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Delays users' writes to the chunks of one copy while they outrun it. A write never waits for a faulty recipient. */
final class WriteAdmission {
    /** The backlog with which a copy may be frozen, in pages. */
    private static final int MAX_BACKLOG_PAGES = 2;

    /** Writes stay slowed this long without a working recipient. Otherwise each change of leader would admit all that wait. */
    private static final long RECIPIENT_GRACE_MS = 500;

    private final CopyContext server;
    private final Copy copy;
    private final Sender sender;
    private final WriteCredit writeCredit;
    private final ScanCredit scanCredit;
    private long recipientGraceEndMs = Long.MIN_VALUE;
    private boolean awaitsTakeoverCursor;
    private @Nullable Suspension suspension;

    /** The net balance of the credit, and the copy's count of changed bytes, when the copy ceased to send changes. */
    private record Suspension(long balanceBytes, long changeByteCount) {}

    /** The state of the copy's stream. */
    interface Sender {
        /** Returns whether the recipient has accepted the whole scan. */
        boolean isScanAccepted();

        boolean isRecipientWorking();

        boolean isThrottleOpen();

        /** Returns whether the batch that is in progress may be the last before the copy is frozen. */
        boolean mayFreezeSoon();

        /** The backlog has become too large for a freeze. */
        void onOverdraft();
    }

    WriteAdmission(CopyContext server, Copy copy, Sender sender) {
        this.server = server;
        this.copy = copy;
        this.sender = sender;
        writeCredit = new WriteCredit((long) MAX_BACKLOG_PAGES * server.rules().getMaxPageBytes());
        scanCredit = new ScanCredit(copy, server.getNowMs());
    }

    /** Returns by how much a write of {@code byteCount} bytes to {@code key} may increase the backlog. */
    int getWriteCost(ByteString key, int byteCount) {
        if (isScanOutrun()) {
            return byteCount + ScanCredit.ROW_OVERHEAD_BYTES;
        }
        RecentChanges recentChanges = copy.getRecentChanges();
        return recentChanges == null || !sender.isScanAccepted()
                ? 0
                : Math.max(0, byteCount - recentChanges.getListedBytes(key));
    }

    /** Returns false if a write of {@code key} must wait for the copy to catch up. */
    boolean admitWrite(ByteString key, int byteCount) {
        writeCredit.recordWriteSize(byteCount);
        int costBytes = getWriteCost(key, byteCount);
        if (awaitsTakeoverCursor) {
            return server.getNowMs() >= recipientGraceEndMs;
        }
        WriteCredit credit = getCredit();
        SharedCredit sharedCredit = server.copyScheduler().getSharedCredit();
        if (!credit.admitsWrite(costBytes) && isDelayingWrites()) {
            // Only its own credit bounds a copy that its job throttles, and the backlog of one that is about to be
            // frozen.
            return copy.getDirective().getBytesPerSecond() == 0
                    && !sender.mayFreezeSoon()
                    && sharedCredit.admitWrite(costBytes);
        }
        credit.chargeWrite(costBytes);
        sharedCredit.chargeWrite(costBytes);
        checkOverdraft();
        return true;
    }

    /** Charges what the write that was just applied has added to the backlog, beyond the {@code paidBytes} of its admission. */
    void settleWrite(int byteCount, int paidBytes) {
        RecentChanges recentChanges = copy.getRecentChanges();
        int addedBytes = recentChanges == null ? 0 : byteCount - recentChanges.takeSupersededBytes();
        if (addedBytes > paidBytes && sender.isScanAccepted()) {
            writeCredit.chargeAppliedWrite(addedBytes - paidBytes);
            checkOverdraft();
        }
    }

    /** Returns the cost of an admitted write that has changed no row. */
    void refundWrite(int costBytes) {
        getCredit().refundWrite(costBytes);
    }

    boolean isDelayingWrites() {
        return getCredit().isExhausted()
                && (sender.isRecipientWorking() || server.getNowMs() < recipientGraceEndMs)
                && server.copyScheduler().hasCoordinatorContact();
    }

    /** Returns whether writes have used the credit for changes. */
    boolean isExhausted() {
        return writeCredit.isExhausted();
    }

    void resetCredit() {
        writeCredit.resetBalance();
    }

    /** Admits all writes while the copy sends no changes, as during a hold, because no batch would earn them credit. */
    void suspendCredit() {
        if (suspension == null) {
            suspension = new Suspension(writeCredit.getNetBalance(), copy.getChangeByteCount());
        }
        writeCredit.resetBalance();
    }

    boolean isSuspended() {
        return suspension != null;
    }

    /**
     * If writes were outrunning the copy before its suspension, they keep their balance, and owe what they have added since, up to
     * {@code backlogBytes}. With a new credit after each of many short holds, the backlog would never shrink.
     */
    void resumeCredit(long backlogBytes) {
        Suspension ended = Objects.requireNonNull(suspension);
        suspension = null;
        if (ended.balanceBytes() < writeCredit.getInitialBytes() / 2 && backlogBytes > writeCredit.getInitialBytes()) {
            long addedBytes = copy.getChangeByteCount() - ended.changeByteCount();
            writeCredit.setBalanceAfterHold(Math.max(-backlogBytes, ended.balanceBytes() - addedBytes));
        }
    }

    /** See {@link WriteCredit#chargeRelistedKeys}. */
    void chargeRelistedKeys(CopyBatch batch, RowFormat rowFormat, long unlistedBytes) {
        writeCredit.chargeRelistedKeys(batch, rowFormat, unlistedBytes);
    }

    void onAcceptance(Sent sent, RowFormat rowFormat) {
        CopyBatch batch = sent.request().getBatch();
        SharedCredit sharedCredit = server.copyScheduler().getSharedCredit();
        if (batch.getFrom().getScanComplete()) {
            long changeBytes = WriteCredit.countChangeBytes(batch, rowFormat);
            writeCredit.onChangesAccepted(changeBytes);
            sharedCredit.onBatchAccepted(changeBytes);
        } else {
            sharedCredit.onBatchAccepted(sent.getRowByteCount());
            scanCredit.onBatchAccepted(sent.getRowByteCount(), server.getNowMs());
        }
    }

    /** Keeps writes slowed for a while, although the recipient may not be working. */
    void beginGracePeriod() {
        recipientGraceEndMs = server.getNowMs() + RECIPIENT_GRACE_MS;
    }

    /** Makes writes to a copy with a large backlog wait for {@link #restoreCredit}, instead of granting them a new credit. */
    void onTakeover() {
        if (copy.getChangeByteCount() > writeCredit.getInitialBytes()) {
            awaitsTakeoverCursor = true;
            beginGracePeriod();
        }
    }

    /**
     * After a takeover, derives the earlier leader's balance from the backlog. Its last write overdrew the credit by an unknown part of a
     * row, so a random part keeps the mean rate of writes right even if a term sends only one row. {@code onCaughtUp} runs if the backlog
     * is small enough for a freeze.
     */
    void restoreCredit(CopySource source, CopyCursor cursor, Runnable onCaughtUp) {
        if (!awaitsTakeoverCursor) {
            return;
        }
        awaitsTakeoverCursor = false;
        long debtBytes = server.env().random().nextLong(1 + copy.getMeanChangeBytes());
        if (!cursor.getScanComplete()) {
            scanCredit.releaseCredit(server.getNowMs()).setBalance(-debtBytes);
            return;
        }
        long unusedBytes = writeCredit.getInitialBytes() - source.estimateChangeBytes(cursor);
        if (source.hasCachedChanges(cursor) && unusedBytes >= -writeCredit.getInitialBytes()) {
            onCaughtUp.run();
        }
        // A pass that skips most of its keys earns too little to begin without credit.
        boolean keepsCredit = source.hasCachedChanges(cursor) || source.isPassSparse(cursor);
        writeCredit.setBalance(keepsCredit ? Math.max(unusedBytes, -debtBytes) : -debtBytes);
    }

    private void checkOverdraft() {
        if (writeCredit.isOverdrawn()) {
            sender.onOverdraft();
        }
    }

    private boolean isScanOutrun() {
        return CopySender.isActive(copy)
                && !sender.isScanAccepted()
                && scanCredit.hasDoubled()
                && (!scanCredit.isIdle(server.getNowMs()) || !sender.isThrottleOpen());
    }

    private WriteCredit getCredit() {
        return isScanOutrun() ? scanCredit.releaseCredit(server.getNowMs()) : writeCredit;
    }
}
