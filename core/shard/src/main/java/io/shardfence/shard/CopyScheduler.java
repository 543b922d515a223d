package io.shardfence.shard;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Scheduler;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;

/** Shares one server's window and throttle among its outgoing copies, in turn. */
final class CopyScheduler {
    private static final long MAX_MS_PER_TURN = 1;

    /** Without a coordinator no copy can end, so sending would only add load. Safety does not depend on this. */
    private static final long COORDINATOR_SILENCE_MS = 5_000;

    private static final int MAX_BYTES_PER_TURN = 256 << 10;
    /** A copy keeps its turn for this many bytes, so that small moves commit one by one and a stop discards few bytes. */
    private static final int UNINTERRUPTED_BYTES = 2 << 20;

    private final Scheduler scheduler;
    private final int maxBatchBytes;
    private final CopyWindow window = new CopyWindow();
    private final Throttle throttle = new Throttle();
    private final ObjectLinkedOpenHashSet<CopySender> queue = new ObjectLinkedOpenHashSet<>();
    private final ObjectLinkedOpenHashSet<CopySender> unadmitted = new ObjectLinkedOpenHashSet<>();
    private final CopyAdmission admission;
    private final DeferredTask sendTask;
    private long bytesPerSecond;
    private long inFlightBytes;
    private long sentByteCount;
    private long lastCoordinatorContactMs;

    CopyScheduler(Scheduler scheduler, int maxBatchBytes) {
        this.scheduler = scheduler;
        this.maxBatchBytes = maxBatchBytes;
        this.admission = new CopyAdmission(scheduler.getNowMs());
        this.sendTask = new DeferredTask(scheduler, this::sendBatches);
        this.lastCoordinatorContactMs = scheduler.getNowMs();
    }

    CopyWindow getWindow() {
        return window;
    }

    long getSentByteCount() {
        return sentByteCount;
    }

    int getMaxBatchBytes() {
        return maxBatchBytes;
    }

    void setBytesPerSecond(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    void onUserOperations(int operationCount) {
        window.onUserTraffic(scheduler.getNowMs());
        admission.recordOperations(operationCount);
    }

    void onCoordinatorContact() {
        lastCoordinatorContactMs = scheduler.getNowMs();
    }

    void enqueue(CopySender sender) {
        (sender.isAdmitted() ? queue : unadmitted).add(sender);
        sendTask.request();
    }

    void dequeue(CopySender sender) {
        unadmitted.remove(sender);
        queue.remove(sender);
    }

    CopyWindow.Transfer acquireCredit(int node, int byteCount) {
        CopyWindow.Transfer transfer = new CopyWindow.Transfer(node, byteCount, inFlightBytes, scheduler.getNowMs());
        inFlightBytes += byteCount;
        sentByteCount += byteCount;
        throttle.consumeBytes(byteCount);
        if (inFlightBytes >= window.getLimitBytes()) {
            window.onFull(scheduler.getNowMs());
        }
        return transfer;
    }

    void releaseCredit(long byteCount) {
        inFlightBytes -= byteCount;
        sendTask.request();
    }

    void sendBatches() {
        long nowMs = scheduler.getNowMs();
        for (int count = admission.admitCopies(unadmitted.size(), nowMs); count > 0; count--) {
            CopySender sender = unadmitted.removeFirst();
            sender.markAdmitted();
            queue.add(sender);
        }
        long turnLimitBytes = inFlightBytes + MAX_BYTES_PER_TURN;
        while (!queue.isEmpty()
                && inFlightBytes < window.getLimitBytes()
                && nowMs - lastCoordinatorContactMs < COORDINATOR_SILENCE_MS
                && throttle.isOpen(bytesPerSecond, nowMs)) {
            // Sparse ranges cost seeks and yield few bytes.
            if (inFlightBytes >= turnLimitBytes || scheduler.getNowMs() - nowMs >= MAX_MS_PER_TURN) {
                scheduler.schedule(0, sendTask::request);
                return;
            }
            CopySender sender = queue.removeFirst();
            sender.sendBatch(Math.min(maxBatchBytes, window.getBatchBytes()));
            if (sender.getSentByteCount() < UNINTERRUPTED_BYTES && queue.contains(sender)) {
                queue.addAndMoveToFirst(sender);
            }
        }
    }
}
