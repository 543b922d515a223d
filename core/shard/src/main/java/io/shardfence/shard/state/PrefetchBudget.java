package io.shardfence.shard.state;

import java.util.ArrayDeque;

/**
 * Bounds the values that all replicas of one server hold for the entries that they are about to apply. Requests are granted in order
 * while less than {@link #MAX_RESERVED_BYTES} are reserved, so the total exceeds that limit by at most one entry, and every entry fits.
 * A replica holds nothing while it waits, so replicas cannot deadlock.
 */
public final class PrefetchBudget {
    public static final long MAX_RESERVED_BYTES = 32 << 20;

    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private long reservedBytes;
    private boolean isGranting;

    private record Request(Reservation reservation, long byteCount, Runnable onGranted) {}

    /** The share of one entry. */
    final class Reservation {
        private long heldBytes;

        /** Gives up the bytes held so far, and runs {@code onGranted}, possibly within the call, once it holds {@code byteCount}. */
        void requestBytes(long byteCount, Runnable onGranted) {
            waiting.add(new Request(this, byteCount, onGranted));
            setHeldBytes(0);
        }

        void setHeldBytes(long byteCount) {
            reservedBytes += byteCount - heldBytes;
            heldBytes = byteCount;
            grantRequests();
        }

        /** Also cancels a request that waits. */
        void release() {
            if (heldBytes > 0) {
                setHeldBytes(0);
            } else if (!waiting.isEmpty()) {
                waiting.removeIf(request -> request.reservation() == this);
            }
        }
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    Reservation createReservation() {
        return new Reservation();
    }

    private void grantRequests() {
        // A cached read completes within onGranted, and recursion would then be as deep as the queue is long.
        if (isGranting) {
            return;
        }
        isGranting = true;
        try {
            while (reservedBytes < MAX_RESERVED_BYTES && !waiting.isEmpty()) {
                Request request = waiting.remove();
                request.reservation().setHeldBytes(request.byteCount());
                request.onGranted().run();
            }
        } finally {
            isGranting = false;
        }
    }
}
