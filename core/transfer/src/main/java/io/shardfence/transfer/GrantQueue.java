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
    private long waitCount;

    GrantQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
        grantTask = new DeferredTask(scheduler, this::grantRequests);
        updateTimeMs = scheduler.getNowMs();
    }

    /** {@code bytesPerSecond} may be 0 or infinite. */
    void setRate(double bytesPerSecond) {
        payDebt();
        bytesPerMs = bytesPerSecond / 1000;
        if (!requests.isEmpty()) {
            grantTask.request();
        }
    }

    double getRate() {
        return bytesPerMs * 1000;
    }

    Scheduler.Cancellable acquire(long requestedBytes, Runnable onGranted) {
        Request request = new Request(requestedBytes, onGranted);
        requests.add(request);
        grantTask.request();
        return request;
    }

    void charge(long chargedBytes) {
        payDebt();
        debtBytes += chargedBytes;
        byteCount += chargedBytes;
    }

    /** Returns whether a request would be granted now. */
    boolean isOpen() {
        payDebt();
        return debtBytes <= 0 && bytesPerMs > 0;
    }

    boolean hasRequests() {
        return !requests.isEmpty();
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns a number that grows whenever the rate delays a request. */
    long getWaitCount() {
        return waitCount;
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
        while (!requests.isEmpty() && isOpen()) {
            Request request = requests.iterator().next();
            requests.remove(request);
            charge(request.requestedBytes);
            request.onGranted.run();
        }
        if (!requests.isEmpty() && bytesPerMs > 0) {
            waitCount++;
            timer = scheduler.schedule(Math.max(1, (long) Math.ceil(debtBytes / bytesPerMs)), this::grantRequests);
        }
    }

    private final class Request implements Scheduler.Cancellable {
        final long requestedBytes;
        final Runnable onGranted;

        Request(long requestedBytes, Runnable onGranted) {
            this.requestedBytes = requestedBytes;
            this.onGranted = onGranted;
        }

        @Override
        public void cancel() {
            requests.remove(this);
        }
    }
}
