package io.shardfence.transport;

import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the input and the replies that the connections of one process hold. An instance and its accounts are confined to one
 * event loop, and {@link #createShare} returns the instance of another.
 *
 * <p>A connection reserves bytes before it reads input or asks for a value. It may work ahead up to a share of the free
 * bytes, and waits in a FIFO queue for what it cannot do without. A reserve, of which an account gets only
 * a share, lets those that hold little pass those that hold much. While any connection waits, those whose clients have
 * stalled are closed, and others discard what they keep between commands. See journal/decisions/memory-budget.md.
 */
public final class MemoryBudget {
    /** What an account may always hold, so that small commands never wait. */
    public static final int GUARANTEED_BYTES = 32 << 10;

    static final long TICK_INTERVAL_MS = 100;
    /** The time that a client has to send one request, or to read one write of up to about 1 MiB, while others wait. */
    static final int MAX_STALL_TICK_COUNT = 20;
    /** The same for a client that has begun a request and sends nothing at all. */
    static final int MAX_SILENT_TICK_COUNT = 4;

    /** The time for which an account keeps discardable bytes while others wait. */
    static final int MAX_DISCARDABLE_TICK_COUNT = 4;

    private static final int FREE_SHARE_DIVISOR = 5;
    private static final int RESERVE_DIVISOR = 16;

    /** A share publishes its changes in steps of this fraction of the limit, so that the threads rarely write one cache line. */
    private static final int PUBLICATION_DIVISOR = 256;

    private final EventExecutor executor;
    private final Ledger ledger;
    private final long limitBytes;
    /** The rest of the limit is for replies that need no reservation. */
    private final long reservableBytes;

    private final Set<Account> accounts = new LinkedHashSet<>();
    private long unpublishedBytes;

    /** What the shares have in common. Its monitor guards {@link #waiters} and the grants to them. */
    private static final class Ledger {
        final Consumer<String> warningLog;
        final List<MemoryBudget> shares = new CopyOnWriteArrayList<>();
        final AtomicLong publishedBytes = new AtomicLong();
        final AtomicBoolean tickScheduled = new AtomicBoolean();
        final Set<Account> waiters = new LinkedHashSet<>();
        volatile boolean hasWaiters;

        /** One account may exceed the limit, so that requests which each hold a part of their bytes cannot deadlock. */
        volatile @Nullable Account overdraftHolder;

        /** What that account has gained since it became the holder. */
        volatile long overdraftBytes;

        Ledger(Consumer<String> warningLog) {
            this.warningLog = warningLog;
        }
    }

    /** What a connection waits for from its client. */
    public enum ClientWait {
        NONE,
        INPUT,
        OUTPUT
    }

    /** {@code warningLog} runs on {@code executor}. */
    public MemoryBudget(EventExecutor executor, long limitBytes, Consumer<String> warningLog) {
        this(executor, limitBytes, new Ledger(warning -> runOnLoop(executor, () -> warningLog.accept(warning))));
    }

    private MemoryBudget(EventExecutor executor, long limitBytes, Ledger ledger) {
        this.executor = executor;
        this.limitBytes = limitBytes;
        this.reservableBytes = limitBytes / 4 * 3;
        this.ledger = ledger;
        ledger.shares.add(this);
    }

    /** Returns the instance for the connections of {@code otherExecutor}, which has the same limit, queue and overdraft. */
    public MemoryBudget createShare(EventExecutor otherExecutor) {
        return new MemoryBudget(otherExecutor, limitBytes, ledger);
    }

    /** {@code onAvailable} must only schedule a turn. {@code onEviction} must close the connection. */
    public Account openAccount(Runnable onAvailable, Runnable onEviction) {
        Account account = new Account(onAvailable, onEviction);
        accounts.add(account);
        return account;
    }

    /** It is exact for this share, and lacks less than 1/256 of the limit for each other one. */
    public long getUsedBytes() {
        return ledger.publishedBytes.get() + unpublishedBytes;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    boolean isExhausted() {
        return getUsedBytes() >= limitBytes;
    }

    private static void runOnLoop(EventExecutor loop, Runnable task) {
        if (loop.inEventLoop()) {
            task.run();
        } else {
            loop.execute(task);
        }
    }

    private void addUsedBytes(long byteCount) {
        unpublishedBytes += byteCount;
        if (Math.abs(unpublishedBytes) >= limitBytes / PUBLICATION_DIVISOR || ledger.hasWaiters) {
            ledger.publishedBytes.addAndGet(unpublishedBytes);
            unpublishedBytes = 0;
        }
    }

    private boolean canGrant(Account account, long byteCount) {
        Account holder = ledger.overdraftHolder;
        return getUsedBytes() + byteCount <= reservableBytes || holder == null || holder == account;
    }

    /** Each grant lowers the share, so large accounts stop growing while the reserve still has room for any smaller one. */
    private boolean isWithinReserveShare(long accountBytes) {
        if (accountBytes <= GUARANTEED_BYTES) {
            return true;
        }
        long freeBytes =
                limitBytes / RESERVE_DIVISOR - Math.max(0, getUsedBytes() - ledger.overdraftBytes - reservableBytes);
        return accountBytes <= freeBytes / FREE_SHARE_DIVISOR;
    }

    private void wakeFirstWaiter() {
        if (ledger.hasWaiters) {
            synchronized (ledger) {
                Account first = ledger.waiters.isEmpty()
                        ? null
                        : ledger.waiters.iterator().next();
                if (first != null && canGrant(first, first.requestedBytes)) {
                    first.wakeConnection();
                }
            }
        }
    }

    private void scheduleTick() {
        if (!ledger.tickScheduled.get()
                && (ledger.hasWaiters || isExhausted())
                && ledger.tickScheduled.compareAndSet(false, true)) {
            var unused = executor.schedule(this::runTick, TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void runTick() {
        long missingBytes;
        synchronized (ledger) {
            missingBytes = getUsedBytes() - (ledger.waiters.isEmpty() ? limitBytes - 1 : reservableBytes);
            for (Account waiter : ledger.waiters) {
                missingBytes += waiter.requestedBytes;
                if (isWithinReserveShare(waiter.heldBytesAtRefusal + waiter.requestedBytes)) {
                    waiter.wakeConnection();
                }
            }
        }
        // Another share may have released its bytes just before it saw the waiter.
        wakeFirstWaiter();
        visitShare(0, missingBytes);
    }

    /** Lets each share in turn evict accounts, and then ends the tick. */
    private void visitShare(int index, long missingBytes) {
        if (index == ledger.shares.size()) {
            ledger.tickScheduled.set(false);
            scheduleTick();
            return;
        }
        MemoryBudget share = ledger.shares.get(index);
        runOnLoop(share.executor, () -> share.visitShare(index + 1, share.evictStalledAccounts(missingBytes)));
    }

    /** Returns the bytes that are still missing. Stalls are counted in ticks, so that a pause of this process counts against no client. */
    private long evictStalledAccounts(long missingBytes) {
        long remainingBytes = missingBytes;
        for (Account account : List.copyOf(accounts)) {
            if (remainingBytes > 0) {
                remainingBytes -= account.countDiscardableTick();
            }
            if (remainingBytes > 0 && account.countStallTick()) {
                remainingBytes -= account.heldBytes;
                ledger.warningLog.accept("closed a client connection that had stalled with " + account.heldBytes
                        + " bytes of input or unread replies, because the budget of " + limitBytes
                        + " bytes is used up");
                account.onEviction.run();
            }
        }
        return remainingBytes;
    }

    /** The bytes of one connection. */
    public final class Account {
        private final Runnable onAvailable;
        private final Runnable onEviction;
        private long heldBytes;
        private long overdraftBaseBytes;

        /** The ledger's monitor guards this field and the next. */
        private long requestedBytes;

        private long heldBytesAtRefusal;
        private boolean isWaiting;
        private boolean refusedInTurn;
        private ClientWait clientWait = ClientWait.NONE;
        private int stallTickCount;
        private int silentTickCount;
        private @Nullable Runnable discardTask;
        private int discardableTickCount;

        private Account(Runnable onAvailable, Runnable onEviction) {
            this.onAvailable = onAvailable;
            this.onEviction = onEviction;
        }

        /** Reserves bytes for working ahead. After a refusal, the caller tries again when its own work has progressed. */
        public boolean tryReserveBytes(long byteCount) {
            return tryReserveBytes(byteCount, 0);
        }

        /** As the overload, but {@code exemptBytes} of the held bytes do not count against the account's share of the free ones. */
        public boolean tryReserveBytes(long byteCount, long exemptBytes) {
            long newBytes = heldBytes + byteCount;
            boolean granted = isWithinReserveShare(newBytes)
                    || (!ledger.hasWaiters
                            && newBytes - exemptBytes <= (reservableBytes - getUsedBytes()) / FREE_SHARE_DIVISOR);
            if (granted) {
                addBytes(byteCount);
            }
            return granted;
        }

        /** Reserves bytes that the connection needs for any progress. After a refusal, {@code onAvailable} runs. */
        public boolean reserveBytes(long byteCount) {
            if (isWithinReserveShare(heldBytes + byteCount)) {
                addBytes(byteCount);
            } else if (!reserveInOrder(byteCount)) {
                return false;
            }
            leaveQueue();
            return true;
        }

        private boolean reserveInOrder(long byteCount) {
            synchronized (ledger) {
                boolean isNext = ledger.waiters.isEmpty()
                        || ledger.waiters.iterator().next() == this
                        || ledger.overdraftHolder == this;
                if (!isNext || !canGrant(this, byteCount)) {
                    requestedBytes = byteCount;
                    heldBytesAtRefusal = heldBytes;
                    refusedInTurn = true;
                    isWaiting = true;
                    ledger.waiters.add(this);
                    ledger.hasWaiters = true;
                    scheduleTick();
                    return false;
                }
                if (ledger.overdraftHolder == null && getUsedBytes() + byteCount > reservableBytes) {
                    overdraftBaseBytes = heldBytes;
                    ledger.overdraftHolder = this;
                }
                addBytes(byteCount);
                return true;
            }
        }

        /** Counts bytes that exist already, or releases some if {@code byteCount} is negative. */
        public void addBytes(long byteCount) {
            heldBytes += byteCount;
            addUsedBytes(byteCount);
            if (ledger.overdraftHolder == this) {
                boolean isRepaid = byteCount < 0 && heldBytes <= Math.max(overdraftBaseBytes, GUARANTEED_BYTES);
                ledger.overdraftBytes = isRepaid ? 0 : heldBytes - overdraftBaseBytes;
                ledger.overdraftHolder = isRepaid ? null : this;
            }
            if (byteCount >= 0) {
                scheduleTick();
            } else {
                wakeFirstWaiter();
            }
        }

        public long getHeldBytes() {
            return heldBytes;
        }

        /** Returns whether the account is in the queue. */
        public boolean isWaiting() {
            return isWaiting;
        }

        /**
         * Sets the task that releases the bytes which the connection would keep for as long as its client likes, or null if it has
         * none. The task runs at most once, and only while memory is short.
         */
        public void setDiscardTask(@Nullable Runnable task) {
            discardableTickCount = discardTask == null ? 0 : discardableTickCount;
            discardTask = task;
        }

        /** Returns whether input that arrived without a reservation is too much to keep. */
        public boolean isOverLimit() {
            return heldBytes > GUARANTEED_BYTES && getUsedBytes() > limitBytes + limitBytes / 2;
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
            if (isWaiting) {
                isWaiting = false;
                synchronized (ledger) {
                    ledger.waiters.remove(this);
                    ledger.hasWaiters = !ledger.waiters.isEmpty();
                }
                wakeFirstWaiter();
            }
        }

        private void wakeConnection() {
            runOnLoop(executor, onAvailable);
        }

        /** Returns the bytes that the discard task has released, if it was due. */
        private long countDiscardableTick() {
            Runnable task = discardTask;
            if (task == null || ++discardableTickCount <= MAX_DISCARDABLE_TICK_COUNT) {
                return 0;
            }
            long previousBytes = heldBytes;
            discardTask = null;
            task.run();
            return previousBytes - heldBytes;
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
