package io.shardfence.transfer;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Scheduler;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A token bucket that grants requests in order. A request is granted once the bytes before it are paid for, so the total
 * exceeds the rate by at most one request. Each caller has few requests at a time, which bounds the queue.
 */
final class GrantQueue {
    /** Unused time is credited up to this much, so that a late timer costs no throughput. */
    private static final long MAX_CREDIT_MS = 4;

    private final Scheduler scheduler;
    private final DeferredTask grantTask;
    private final Set<Request> requests = new LinkedHashSet<>();
    private Scheduler.@Nullable Cancellable timer;
    private double bytesPerMs = Double.POSITIVE_INFINITY;
    private double debtBytes;
    private long updateTimeMs;
    private long byteCount;
    private long reportedByteCount;
    private boolean delayed;
    private boolean paused;

    GrantQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
        grantTask = new DeferredTask(scheduler, this::grantRequests);
        updateTimeMs = scheduler.getNowMs();
    }

    /** Since the last call: the bytes paid for, which spreads a large request over its time, and whether the rate delayed a request. */
    record Usage(long byteCount, boolean delayed) {}

    /** {@code bytesPerSecond} may be infinite. */
    void setRate(double bytesPerSecond, boolean newPaused) {
        payDebt();
        bytesPerMs = bytesPerSecond / 1000;
        paused = newPaused;
        if (!requests.isEmpty()) {
            grantTask.request();
        }
    }

    Scheduler.Cancellable acquire(long requestedBytes, boolean pausable, Runnable onGranted) {
        Request request = new Request(requestedBytes, pausable, onGranted);
        requests.add(request);
        grantTask.request();
        return request;
    }

    void charge(long chargedBytes) {
        payDebt();
        debtBytes += chargedBytes;
        byteCount += chargedBytes;
    }

    boolean isDelayingRequests() {
        payDebt();
        return !requests.isEmpty() && (debtBytes > 0 || findNextRequest() == null);
    }

    long getByteCount() {
        return byteCount;
    }

    Usage takeUsage() {
        payDebt();
        long paidByteCount = byteCount - (long) Math.max(0, debtBytes);
        Usage usage = new Usage(paidByteCount - reportedByteCount, delayed);
        reportedByteCount = paidByteCount;
        delayed = false;
        return usage;
    }

    private void payDebt() {
        long nowMs = scheduler.getNowMs();
        if (Double.isInfinite(bytesPerMs)) {
            debtBytes = 0;
        } else {
            debtBytes = Math.max(debtBytes - (nowMs - updateTimeMs) * bytesPerMs, -MAX_CREDIT_MS * bytesPerMs);
        }
        updateTimeMs = nowMs;
    }

    private void grantRequests() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        for (Request request; (request = findNextRequest()) != null; ) {
            payDebt();
            if (debtBytes > 0) {
                delayed = true;
                timer = scheduler.schedule((long) Math.ceil(debtBytes / bytesPerMs), this::grantRequests);
                return;
            }
            requests.remove(request);
            charge(request.requestedBytes);
            request.onGranted.run();
        }
    }

    private @Nullable Request findNextRequest() {
        for (Request request : requests) {
            if (!paused || !request.pausable) {
                return request;
            }
        }
        return null;
    }

    private final class Request implements Scheduler.Cancellable {
        final long requestedBytes;
        final boolean pausable;
        final Runnable onGranted;

        Request(long requestedBytes, boolean pausable, Runnable onGranted) {
            this.requestedBytes = requestedBytes;
            this.pausable = pausable;
            this.onGranted = onGranted;
        }

        @Override
        public void cancel() {
            requests.remove(this);
        }
    }
}
