package io.shardfence.shard.copy;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.shard.state.RecentChangesBudget;
import io.shardfence.transfer.BatchWindow;
import io.shardfence.transfer.Direction;
import io.shardfence.transfer.Pacer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a server's outgoing copies sends next. Of one recipient the oldest goes first, so that a few finish at a time. The
 * pacer sets the rate; the limits here bound memory, temporary files and the wait of a frozen chunk's last batch.
 */
public final class CopyScheduler {
    private static final long MAX_MS_PER_TURN = 1;
    private static final int MAX_BYTES_PER_GRANT = 64 << 10;

    /** Without a coordinator no copy can end, so sending would only add load. Safety does not depend on this. */
    private static final long COORDINATOR_SILENCE_MS = 5_000;

    /** Of the table files that may be in progress, one slow recipient leaves this many to the others. */
    private static final int SPARE_TABLE_COUNT = 2;

    private final Scheduler scheduler;
    private final Pacer pacer;
    private final int maxTableCount;
    private final EventLoopShare loopShare;
    private final TreeSet<CopySender> tableQueue = new TreeSet<>(Comparator.comparingLong(CopySender::getCopyId));
    private final TreeSet<CopySender> rowQueue = new TreeSet<>(Comparator.comparingLong(CopySender::getCopyId));
    /** Copies that have caught up never finish by themselves, so they alternate with the others, in order of arrival. */
    private final Set<CopySender> caughtUpQueue = new LinkedHashSet<>();
    /** Those of the {@link #tableQueue} whose later files wait for their next one. They go first, so that those free their slots. */
    private final Set<CopySender> blockedSenders = new LinkedHashSet<>();
    /** The recipient of each table file in progress. */
    private final List<Integer> tableRecipients = new ArrayList<>();

    private final DeferredTask sendTask;
    private final BatchWindow window = new BatchWindow();
    private final SharedCredit sharedCredit = new SharedCredit();
    private final UrgentReplies urgentReplies = new UrgentReplies();
    private final RecentChangesBudget recentChangesBudget = new RecentChangesBudget();
    private long inFlightBytes;
    private int followerExportCount;
    private boolean awaitsGrant;
    private boolean wasLastTurnCaughtUp;
    private long sentByteCount;
    private long lastCoordinatorContactMs;

    public CopyScheduler(Scheduler scheduler, Pacer pacer, int maxTableCount) {
        this.scheduler = scheduler;
        this.pacer = pacer;
        this.maxTableCount = maxTableCount;
        this.loopShare = new EventLoopShare(scheduler, pacer::getBudgetUs);
        this.sendTask = new DeferredTask(scheduler, this::sendBatches);
        this.lastCoordinatorContactMs = scheduler.getNowMs();
    }

    public RecentChangesBudget getRecentChangesBudget() {
        return recentChangesBudget;
    }

    SharedCredit getSharedCredit() {
        return sharedCredit;
    }

    UrgentReplies getUrgentReplies() {
        return urgentReplies;
    }

    public EventLoopShare getLoopShare() {
        return loopShare;
    }

    public long getSentByteCount() {
        return sentByteCount;
    }

    /** Returns the size of a batch of rows that leaves room for another in the window. */
    int getMaxBatchBytes() {
        return window.getByteCount() / 2;
    }

    public void onCoordinatorContact() {
        lastCoordinatorContactMs = scheduler.getNowMs();
    }

    boolean hasCoordinatorContact() {
        return scheduler.getNowMs() - lastCoordinatorContactMs < COORDINATOR_SILENCE_MS;
    }

    void enqueue(CopySender sender, boolean needsTable) {
        Set<CopySender> queue = needsTable ? tableQueue : sender.isCaughtUp() ? caughtUpQueue : rowQueue;
        boolean isNewlyBlocked = sender.hasBlockedExports() && blockedSenders.add(sender);
        if (queue.add(sender) || isNewlyBlocked) {
            sendTask.request();
        }
    }

    void dequeue(CopySender sender) {
        tableQueue.remove(sender);
        blockedSenders.remove(sender);
        rowQueue.remove(sender);
        caughtUpQueue.remove(sender);
    }

    /** Returns the task that releases the reservation. */
    Runnable reserveTable(int recipient) {
        tableRecipients.add(recipient);
        return () -> {
            tableRecipients.remove(Integer.valueOf(recipient));
            sendTask.request();
        };
    }

    /** Returns false if the server holds as many exports for other leaders as it may hold for itself. */
    boolean reserveFollowerExport() {
        boolean hasRoom = followerExportCount < maxTableCount;
        followerExportCount += hasRoom ? 1 : 0;
        return hasRoom;
    }

    void releaseFollowerExport() {
        followerExportCount--;
    }

    /** Returns the task that releases the reservation. */
    Runnable reserveWindow(long byteCount) {
        inFlightBytes += byteCount;
        return () -> {
            inFlightBytes -= byteCount;
            sendTask.request();
        };
    }

    /** The pacer is charged for {@code messageBytes}. It learns of a table file's bytes when they are fetched. */
    void onRequestSent(int messageBytes, long rowByteCount) {
        sentByteCount += rowByteCount;
        pacer.charge(Direction.OUTBOUND, messageBytes);
    }

    /** The budget applies neither to a scan, which {@link EventLoopShare} limits, nor to a batch for which users wait. */
    void onBatchEnded(int messageBytes, long durationMs, boolean obeysBudget) {
        long budgetUs = obeysBudget ? pacer.getBudgetUs() : Pacer.UNLIMITED_BUDGET_US;
        window.recordBatch(messageBytes, durationMs, budgetUs, hasQueuedRows(), scheduler.getNowMs());
    }

    public void sendBatches() {
        if (!hasCoordinatorContact()) {
            return;
        }
        for (CopySender next; (next = findNextTableSender()) != null; ) {
            tableQueue.remove(next);
            blockedSenders.remove(next);
            next.takeTurn();
        }
        if (!awaitsGrant && canSendRows()) {
            awaitsGrant = true;
            pacer.acquire(Direction.OUTBOUND, 0, this::sendRows);
        }
    }

    /** The recipient with the fewest files in progress goes first, or slow ones would come to hold them all. */
    private @Nullable CopySender findNextTableSender() {
        if (!blockedSenders.isEmpty() && tableRecipients.size() < maxTableCount) {
            return blockedSenders.iterator().next();
        }
        CopySender next = null;
        int minTableCount = tableRecipients.size() < maxTableCount ? maxTableCount - SPARE_TABLE_COUNT : 0;
        for (Iterator<CopySender> senders = tableQueue.iterator(); minTableCount > 0 && senders.hasNext(); ) {
            CopySender sender = senders.next();
            int tableCount = Collections.frequency(tableRecipients, sender.getRecipient());
            if (tableCount < minTableCount) {
                next = sender;
                minTableCount = tableCount;
            }
        }
        return next;
    }

    private boolean hasQueuedRows() {
        return !rowQueue.isEmpty() || !caughtUpQueue.isEmpty();
    }

    private CopySender takeNextRowSender() {
        wasLastTurnCaughtUp = rowQueue.isEmpty() || (!wasLastTurnCaughtUp && !caughtUpQueue.isEmpty());
        Iterator<CopySender> senders = (wasLastTurnCaughtUp ? caughtUpQueue : rowQueue).iterator();
        CopySender next = senders.next();
        senders.remove();
        return next;
    }

    private boolean canSendRows() {
        return hasQueuedRows() && inFlightBytes < window.getByteCount();
    }

    private void sendRows() {
        long delayMs = loopShare.requestDelayMs();
        if (delayMs > 0) {
            scheduler.schedule(delayMs, this::sendRows);
            return;
        }
        awaitsGrant = false;
        long startMs = scheduler.getNowMs();
        long limitBytes = inFlightBytes + MAX_BYTES_PER_GRANT;
        while (canSendRows() && inFlightBytes < limitBytes && scheduler.getNowMs() - startMs < MAX_MS_PER_TURN) {
            takeNextRowSender().takeTurn();
        }
        // A timer, unlike a deferred task, is certain to let new input in first.
        scheduler.schedule(0, sendTask::request);
    }
}
