package io.shardfence.transport;

import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the input and the replies that the connections of one process hold. It is confined to the event loop.
 *
 * <p>A connection reserves bytes before it reads input or asks for a value. It may work ahead up to a share of the free
 * bytes, and waits in a FIFO queue for what it cannot do without. A reserve, of which an account gets only
 * a share, lets those that hold little pass those that hold much. While any connection waits, those whose clients have
 * stalled are closed. See journal/decisions/memory-budget.md.
 */
public final class MemoryBudget {
    /** What an account may always hold, so that small commands never wait. */
    public static final int GUARANTEED_BYTES = 32 << 10;

    static final long TICK_INTERVAL_MS = 100;
    /** The time that a client has to send one request, or to read one write of up to about 1 MiB, while others wait. */
    static final int MAX_STALL_TICK_COUNT = 20;
    /** The same for a client that has begun a request and sends nothing at all. */
    static final int MAX_SILENT_TICK_COUNT = 4;

    private static final int FREE_SHARE_DIVISOR = 5;
    private static final int RESERVE_DIVISOR = 16;

    private final EventExecutor executor;
    private final Consumer<String> warningLog;
    private final long limitBytes;
    /** The rest of the limit is for replies that need no reservation. */
    private final long reservableBytes;

    private final Set<Account> accounts = new LinkedHashSet<>();
    private final Set<Account> waiters = new LinkedHashSet<>();
    /** One account may exceed the limit, so that requests which each hold a part of their bytes cannot deadlock. */
    private @Nullable Account overdraftHolder;

    private long overdraftBaseBytes;
    private long usedBytes;
    private boolean tickScheduled;

    /** What a connection waits for from its client. */
    public enum ClientWait {
        NONE,
        INPUT,
        OUTPUT
    }

    public MemoryBudget(EventExecutor executor, long limitBytes, Consumer<String> warningLog) {
        this.executor = executor;
        this.limitBytes = limitBytes;
        this.reservableBytes = limitBytes / 4 * 3;
        this.warningLog = warningLog;
    }

    /** {@code onAvailable} must only schedule a turn. {@code onEviction} must close the connection. */
    public Account openAccount(Runnable onAvailable, Runnable onEviction) {
        Account account = new Account(onAvailable, onEviction);
        accounts.add(account);
        return account;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    boolean isExhausted() {
        return usedBytes >= limitBytes;
    }

    private boolean canGrant(Account account, long byteCount) {
        return usedBytes + byteCount <= reservableBytes || overdraftHolder == null || overdraftHolder == account;
    }

    /** Each grant lowers the share, so large accounts stop growing while the reserve still has room for any smaller one. */
    private boolean isWithinReserveShare(long accountBytes) {
        long overdraftBytes = overdraftHolder == null ? 0 : overdraftHolder.heldBytes - overdraftBaseBytes;
        long freeBytes = limitBytes / RESERVE_DIVISOR - Math.max(0, usedBytes - overdraftBytes - reservableBytes);
        return accountBytes <= Math.max(GUARANTEED_BYTES, freeBytes / FREE_SHARE_DIVISOR);
    }

    private void wakeFirstWaiter() {
        if (!waiters.isEmpty()) {
            Account first = waiters.iterator().next();
            if (canGrant(first, first.requestedBytes)) {
                first.onAvailable.run();
            }
        }
    }

    private void scheduleTick() {
        if (!tickScheduled && (!waiters.isEmpty() || isExhausted())) {
            tickScheduled = true;
            var unused = executor.schedule(this::evictStalledAccounts, TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
    }

    /** Stalls are counted in ticks, so that a pause of this process counts against no client. */
    private void evictStalledAccounts() {
        long missingBytes = usedBytes - (waiters.isEmpty() ? limitBytes - 1 : reservableBytes);
        for (Account waiter : waiters) {
            missingBytes += waiter.requestedBytes;
            if (isWithinReserveShare(waiter.heldBytes + waiter.requestedBytes)) {
                waiter.onAvailable.run();
            }
        }
        for (Account account : List.copyOf(accounts)) {
            if (missingBytes > 0 && account.countStallTick()) {
                missingBytes -= account.heldBytes;
                warningLog.accept("closed a client connection that had stalled with " + account.heldBytes
                        + " bytes of input or unread replies, because the budget of " + limitBytes
                        + " bytes is used up");
                account.onEviction.run();
            }
        }
        tickScheduled = false;
        scheduleTick();
    }

    /** The bytes of one connection. */
    public final class Account {
        private final Runnable onAvailable;
        private final Runnable onEviction;
        private long heldBytes;
        private long requestedBytes;
        private boolean refusedInTurn;
        private ClientWait clientWait = ClientWait.NONE;
        private int stallTickCount;
        private int silentTickCount;

        private Account(Runnable onAvailable, Runnable onEviction) {
            this.onAvailable = onAvailable;
            this.onEviction = onEviction;
        }

        /** Reserves bytes for working ahead. After a refusal, the caller tries again when its own work has progressed. */
        public boolean tryReserveBytes(long byteCount) {
            long newBytes = heldBytes + byteCount;
            boolean granted = isWithinReserveShare(newBytes)
                    || (waiters.isEmpty() && newBytes <= (reservableBytes - usedBytes) / FREE_SHARE_DIVISOR);
            if (granted) {
                addBytes(byteCount);
            }
            return granted;
        }

        /** Reserves bytes that the connection needs for any progress. After a refusal, {@code onAvailable} runs. */
        public boolean reserveBytes(long byteCount) {
            if (!isWithinReserveShare(heldBytes + byteCount)) {
                boolean isNext = waiters.isEmpty() || waiters.iterator().next() == this || overdraftHolder == this;
                if (!isNext || !canGrant(this, byteCount)) {
                    requestedBytes = byteCount;
                    refusedInTurn = true;
                    waiters.add(this);
                    scheduleTick();
                    return false;
                }
                if (overdraftHolder == null && usedBytes + byteCount > reservableBytes) {
                    overdraftHolder = this;
                    overdraftBaseBytes = heldBytes;
                }
            }
            addBytes(byteCount);
            leaveQueue();
            return true;
        }

        /** Counts bytes that exist already, or releases some if {@code byteCount} is negative. */
        public void addBytes(long byteCount) {
            heldBytes += byteCount;
            usedBytes += byteCount;
            if (byteCount >= 0) {
                scheduleTick();
                return;
            }
            if (overdraftHolder == this && heldBytes <= Math.max(overdraftBaseBytes, GUARANTEED_BYTES)) {
                overdraftHolder = null;
            }
            wakeFirstWaiter();
        }

        public long getHeldBytes() {
            return heldBytes;
        }

        /** Returns whether input that arrived without a reservation is too much to keep. */
        public boolean isOverLimit() {
            return heldBytes > GUARANTEED_BYTES && usedBytes > limitBytes + limitBytes / 2;
        }

        /** Ends a turn of the connection. It keeps its position in the queue only if the turn asked in vain. */
        public void finishTurn() {
            if (!refusedInTurn) {
                leaveQueue();
            }
            refusedInTurn = false;
        }

        public void setClientWait(ClientWait wait) {
            if (wait != clientWait) {
                clientWait = wait;
                recordProgress(wait);
            }
        }

        public void recordInput() {
            silentTickCount = 0;
        }

        /** Records that the client has completed a request, or has read a write. */
        public void recordProgress(ClientWait direction) {
            if (direction == clientWait) {
                stallTickCount = 0;
                silentTickCount = 0;
            }
        }

        /** The caller still releases its bytes, and may do so later. */
        public void close() {
            accounts.remove(this);
            leaveQueue();
        }

        private void leaveQueue() {
            if (!waiters.isEmpty() && waiters.remove(this)) {
                wakeFirstWaiter();
            }
        }

        /** Returns whether the client has stalled for too long. */
        private boolean countStallTick() {
            return clientWait != ClientWait.NONE
                    && heldBytes > GUARANTEED_BYTES
                    && (++stallTickCount > MAX_STALL_TICK_COUNT
                            || (clientWait == ClientWait.INPUT && ++silentTickCount > MAX_SILENT_TICK_COUNT));
        }
    }
}
