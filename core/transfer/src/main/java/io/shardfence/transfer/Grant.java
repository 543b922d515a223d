package io.shardfence.transfer;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.TokenBucket;

/** A task that waits for its turn at a {@link TokenBucket}. */
final class Grant implements Scheduler.Cancellable, Runnable {
    private final Scheduler scheduler;
    private final TokenBucket bucket;
    private final long ticket;
    private final Runnable onGranted;
    private boolean cancelled;

    private Grant(Scheduler scheduler, TokenBucket bucket, long ticket, Runnable onGranted) {
        this.scheduler = scheduler;
        this.bucket = bucket;
        this.ticket = ticket;
        this.onGranted = onGranted;
    }

    /** Charges {@code byteCount}. {@code onGranted} runs on the thread of {@code scheduler}, never within the call. */
    static Grant request(Scheduler scheduler, TokenBucket bucket, long byteCount, Runnable onGranted) {
        Grant grant = new Grant(scheduler, bucket, bucket.charge(byteCount), onGranted);
        scheduler.defer(grant);
        return grant;
    }

    @Override
    public void run() {
        if (cancelled) {
            return;
        }
        long delayUs = bucket.getDelayUs(ticket);
        if (delayUs == 0) {
            onGranted.run();
        } else {
            scheduler.schedule((delayUs + 999) / 1000, this);
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
    }
}
